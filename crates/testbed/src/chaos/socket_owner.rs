//! Which process is at the other end of a loopback connection.
//!
//! The kernel is asked about that one socket, as `ss` would ask (see `sock_diag(7)`). Reading all
//! of `/proc/net/tcp` would do too, but takes longer than an election when connections are
//! churning.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

use crate::cluster::Process;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const IS_REQUEST: u16 = 1;
const REQUEST_BYTES: u32 = 72;
const INET_AND_TCP: [u8; 4] = [2, 6, 0, 0];
/// Where an answer has its type, and the socket's inode.
const TYPE_AT: usize = 4;
const INODE_AT: usize = 84;

/// The far end of a connection.
#[derive(Clone)]
pub(super) struct FarEnd {
    /// As it appears among its holder's open files.
    name: String,
}

impl FarEnd {
    /// The socket at `far` that is connected to `near`.
    pub fn of(far: SocketAddr, near: SocketAddr) -> Result<Self> {
        let address = [Ipv4Addr::LOCALHOST.octets(), [0; 4], [0; 4], [0; 4]].concat();
        let (every_state, no_cookie, any_interface) = ([0xff; 4], [0xff; 8], [0; 4]);
        let request = [
            &REQUEST_BYTES.to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &IS_REQUEST.to_ne_bytes(),
            &[0; 8],
            &INET_AND_TCP,
            &every_state,
            &far.port().to_be_bytes(),
            &near.port().to_be_bytes(),
            &address,
            &address,
            &any_interface,
            &no_cookie,
        ];
        let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
        send(&kernel, &request.concat(), SendFlags::empty())?;
        let mut answer = [0; 512];
        recv(&kernel, &mut answer, RecvFlags::empty())?;
        let is_found = answer[TYPE_AT..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
        ensure!(is_found, "the kernel does not say who holds a socket");
        let inode = u32::from_ne_bytes(answer[INODE_AT..INODE_AT + 4].try_into()?);
        Ok(Self { name: format!("socket:[{inode}]") })
    }

    pub fn is_held_by(&self, process: Process) -> bool {
        let files = fs::read_dir(format!("/proc/{}/fd", process.pid())).into_iter().flatten();
        files.flatten().any(|file| fs::read_link(file.path()).is_ok_and(|it| it == *self.name))
    }
}
