//! What the kernel knows of one TCP connection: its `struct tcp_info`, as `ss -i` would ask for it.
//!
//! The question names the connection by its addresses (see `sock_diag(7)`), so it needs neither the
//! socket, which some task owns, nor unsafe code.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use tokio::net::TcpStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const IS_REQUEST: u16 = 1;
const REQUEST_BYTES: u32 = 72;
const IPPROTO_TCP: u8 = 6;
/// The attribute that holds `struct tcp_info`.
const INET_DIAG_INFO: u16 = 2;
/// Where an answer has its type, and its first attribute.
const TYPE_AT: usize = 4;
const ATTRIBUTES_AT: usize = 88;
/// Where `struct tcp_info` has these fields. The last came with Linux 4.19.
const RETRANSMITS_AT: usize = 2;
const TOTAL_RETRANS_AT: usize = 100;
const DATA_SEGS_IN_AT: usize = 152;
const DATA_SEGS_OUT_AT: usize = 156;
const DSACK_DUPS_AT: usize = 216;

/// The two addresses that name a connection on this machine.
#[derive(Clone, Copy, Debug)]
pub struct Endpoints {
    local: SocketAddr,
    remote: SocketAddr,
}

impl Endpoints {
    /// None if the socket is no longer connected.
    pub fn of(socket: &TcpStream) -> Option<Self> {
        Some(Self { local: socket.local_addr().ok()?, remote: socket.peer_addr().ok()? })
    }
}

/// A connection's totals, which wrap around.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    /// Segments with data, in both directions.
    pub segments: u32,
    /// Segments that this end has sent again, without those that turned out to have arrived.
    pub lost: u32,
    /// Whether what it is sending has timed out, and has not been acknowledged since.
    pub is_timing_out: bool,
}

/// A netlink socket, through which the kernel tells of this machine's TCP connections.
pub struct SockDiag(OwnedFd);

impl SockDiag {
    /// Fails where the kernel or a sandbox does not offer such sockets.
    pub fn open() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let protocol = Some(netlink::SOCK_DIAG);
        Ok(Self(socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, protocol)?))
    }

    /// None if the connection has closed, or the kernel does not tell.
    pub fn tcp_info(&self, Endpoints { local, remote }: Endpoints) -> Option<TcpInfo> {
        let family = if local.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let (every_state, no_cookie, any_interface) = ([0xff; 4], [0xff; 8], [0; 4]);
        let request = [
            &REQUEST_BYTES.to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &IS_REQUEST.to_ne_bytes(),
            &[0; 8],
            &[family.as_raw() as u8, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0],
            &every_state,
            &local.port().to_be_bytes(),
            &remote.port().to_be_bytes(),
            &padded(local.ip()),
            &padded(remote.ip()),
            &any_interface,
            &no_cookie,
        ];
        // The kernel has answered by the time that this returns.
        send(&self.0, &request.concat(), SendFlags::empty()).ok()?;
        let mut answer = [0; 1024];
        let (len, _) = recv(&self.0, &mut answer, RecvFlags::empty()).ok()?;
        let answer = &answer[..len];
        if u16_at(answer, TYPE_AT)? != SOCK_DIAG_BY_FAMILY {
            return None;
        }
        let info = attribute(answer.get(ATTRIBUTES_AT..)?, INET_DIAG_INFO)?;
        let field = |at: usize| Some(u32::from_ne_bytes(*info.get(at..)?.first_chunk()?));
        Some(TcpInfo {
            segments: field(DATA_SEGS_IN_AT)?.wrapping_add(field(DATA_SEGS_OUT_AT)?),
            lost: field(TOTAL_RETRANS_AT)?.wrapping_sub(field(DSACK_DUPS_AT)?),
            is_timing_out: *info.get(RETRANSMITS_AT)? > 0,
        })
    }
}

fn padded(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(short) => (u128::from(short.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(long) => long.octets(),
    }
}

fn u16_at(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// Each attribute is a length, a kind and a value, padded to four bytes.
fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let len = usize::from(u16_at(attributes, 0)?).max(4);
        if u16_at(attributes, 2)? == kind {
            return attributes.get(4..len);
        }
        attributes = attributes.get(len.next_multiple_of(4)..)?;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_kernel_counts_the_segments_of_both_directions() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        for _ in 0..5 {
            near.write_u8(1).await.and(far.read_u8().await).unwrap();
            far.write_u8(2).await.and(near.read_u8().await).unwrap();
        }
        let info = SockDiag::open().unwrap().tcp_info(Endpoints::of(&near).unwrap()).unwrap();
        assert_eq!((info.segments, info.lost, info.is_timing_out), (10, 0, false));
    }
}
