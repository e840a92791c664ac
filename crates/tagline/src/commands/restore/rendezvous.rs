//! How the machines of one restore agree on the new cluster's id and time.
//!
//! Neither may follow from the command line, or running it again would make the same cluster twice.
//! So the machine of the lowest node listens at that node's address until all the others have called.
//! It then draws the id, reads its clock, and tells each of them once.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagline_controller::InitialNode;
use tagline_log::NodeId;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// For how long a caller that says nothing can keep the others waiting.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_MESSAGE_BYTES: u64 = 1024;
const TOO_LATE: &str = "If the other machines have got past this step already, stop this command, \
                        and start this node on an empty folder";

/// What no two restores may share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Birth {
    pub id: u128,
    pub time_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Call {
    node: NodeId,
    /// A hash of the backup and of the options, which must be the same on all machines.
    plan: u64,
}

/// Waits for the restores of all `nodes`. `draw` is called on only one of their machines.
pub fn agree(
    me: NodeId,
    nodes: &[InitialNode],
    plan: u64,
    draw: impl FnOnce() -> anyhow::Result<Birth>,
) -> anyhow::Result<Birth> {
    let first = nodes.iter().min_by_key(|it| it.id).context("--create lists no node")?;
    if first.id != me {
        return call(first, &Call { node: me, plan });
    }
    if nodes.len() > 1 {
        eprintln!("this machine gathers the restores of all nodes. {TOO_LATE}");
    }
    let callers = gather(first, nodes, plan).with_context(|| {
        format!("listening on {} for the other machines; no node may run there", first.address)
    })?;
    let birth = draw()?;
    // A machine that has gone meanwhile can start its node on an empty directory.
    callers.iter().for_each(|caller| drop(send(caller, &Some(birth))));
    Ok(birth)
}

fn gather(me: &InitialNode, nodes: &[InitialNode], plan: u64) -> io::Result<Vec<TcpStream>> {
    let others = nodes.iter().filter(|it| it.id != me.id);
    let mut callers = BTreeMap::from_iter(others.map(|it| (it.id, None::<TcpStream>)));
    let (listener, mut announced) = (listen(&me.address)?, 0);
    loop {
        callers.values_mut().for_each(|caller| drop(caller.take_if(|it| has_hung_up(it))));
        let missing = callers.iter().filter(|(_, caller)| caller.is_none());
        let missing = Vec::from_iter(missing.map(|(node, _)| node.to_string()));
        if missing.is_empty() {
            return Ok(callers.into_values().flatten().collect());
        } else if std::mem::replace(&mut announced, missing.len()) != missing.len() {
            eprintln!("waiting for `tagline restore` to run for node {}", missing.join(", "));
        }
        let (socket, _) = listener.accept()?;
        socket.set_read_timeout(Some(CALL_TIMEOUT))?;
        let Ok(call) = receive::<Call>(&socket) else { continue };
        match callers.get_mut(&call.node).filter(|_| call.plan == plan) {
            Some(caller) => *caller = Some(socket),
            None => drop(send(&socket, &None::<Birth>)),
        }
    }
}

/// A caller says nothing more while it waits. One that was interrupted must call again.
fn has_hung_up(socket: &TcpStream) -> bool {
    let peeked = socket.set_nonblocking(true).and_then(|()| socket.peek(&mut [0]));
    let is_waiting = peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    socket.set_nonblocking(false).is_err() || !is_waiting
}

/// A machine behind address translation does not have its own address, and listens on the port.
fn listen(address: &str) -> io::Result<TcpListener> {
    TcpListener::bind(address).or_else(|error| match address.to_socket_addrs()?.next() {
        Some(it) if error.kind() == ErrorKind::AddrNotAvailable => {
            TcpListener::bind((Ipv4Addr::UNSPECIFIED, it.port()))
        }
        _ => Err(error),
    })
}

fn call(InitialNode { id, address, .. }: &InitialNode, call: &Call) -> anyhow::Result<Birth> {
    eprintln!(
        "waiting for `tagline restore` to run for all nodes; node {id} at {address} has the list. {TOO_LATE}"
    );
    loop {
        let answer = TcpStream::connect(address)
            .and_then(|socket| send(&socket, call).and_then(|()| receive(&socket)));
        match answer {
            Ok(Some(birth)) => return Ok(birth),
            Ok(None) => {
                bail!("node {id} is being restored from another backup or with other options")
            }
            Err(_) => std::thread::sleep(RETRY_PAUSE),
        }
    }
}

fn send(mut socket: &TcpStream, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(format!("{}\n", serde_json::to_string(message)?).as_bytes())
}

fn receive<T: DeserializeOwned>(socket: &TcpStream) -> io::Result<T> {
    let mut line = String::new();
    BufReader::new(socket.take(MAX_MESSAGE_BYTES)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_was_interrupted_while_it_waited_is_waited_for_again() {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let nodes = [1, 2, 3].map(|id| format!("{id}={address}").parse::<InitialNode>().unwrap());
        let first = std::thread::spawn(move || {
            agree(NodeId(1), &nodes, 7, || Ok(Birth { id: 9, time_ms: 0 }))
        });
        let call_as = |node| {
            let attempt = |_| {
                TcpStream::connect(address).inspect_err(|_| std::thread::sleep(RETRY_PAUSE)).ok()
            };
            let socket = (0..100).find_map(attempt).expect("the first machine listens");
            send(&socket, &Call { node: NodeId(node), plan: 7 }).unwrap();
            socket
        };
        call_as(2).shutdown(std::net::Shutdown::Both).unwrap();
        for socket in [call_as(3), call_as(2)] {
            assert_eq!(receive::<Option<Birth>>(&socket).unwrap().unwrap().id, 9);
        }
        first.join().unwrap().unwrap();
    }
}
