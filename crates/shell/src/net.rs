//! Listening on a port.

use std::io;
use std::net::ToSocketAddrs;

use base::NodeError;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Room for every member to reconnect at the same moment.
const BACKLOG: u32 = 4096;

/// Listens on `host:port`, even straight after a crash. Call it on a tokio runtime.
pub fn listen(address: &str) -> Result<TcpListener, NodeError> {
    bind(address).map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => NodeError::transient(
            "PORT_IN_USE",
            format!("another process listens on {address}; stop it, or choose another port"),
        ),
        _ => NodeError::permanent(
            "BAD_ADDRESS",
            format!("cannot listen on {address} ({error}); give a host:port of this machine"),
        ),
    })
}

fn bind(address: &str) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // What it accepts inherits this.
    send_unpaced(SockRef::from(&socket));
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let socket = dial::race(crate::names::resolve(address).await?).await?;
    socket.set_nodelay(true)?;
    send_unpaced(SockRef::from(&socket));
    Ok(socket)
}

/// Where BBR is the machine's default, it spreads each burst out in time, and every trade in the
/// burst waits. Any process may choose Reno, and CUBIC where the machine allows it.
#[cfg(target_os = "linux")]
fn send_unpaced(socket: SockRef<'_>) {
    let _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
}

#[cfg(not(target_os = "linux"))]
fn send_unpaced(_: SockRef<'_>) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn neither_end_of_a_connection_is_paced() {
        let listener = listen("127.0.0.1:0").unwrap();
        let dialled = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        for end in [dialled, listener.accept().await.unwrap().0] {
            let name = SockRef::from(&end).tcp_congestion().unwrap();
            assert!(name.starts_with(b"cubic") || name.starts_with(b"reno"));
        }
    }

    #[tokio::test]
    async fn a_taken_port_is_told_from_a_bad_address() {
        let first = listen("127.0.0.1:0").unwrap();
        let address = first.local_addr().unwrap().to_string();
        assert_eq!(listen(&address).unwrap_err().code, "PORT_IN_USE");
        assert_eq!(listen("no port").unwrap_err().code, "BAD_ADDRESS");
    }
}
