use std::io;
use std::net::ToSocketAddrs;

use tokio::net::{TcpListener, TcpSocket};

use crate::NodeError;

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
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_taken_port_is_told_from_a_bad_address() {
        let first = listen("127.0.0.1:0").unwrap();
        let address = first.local_addr().unwrap().to_string();
        assert_eq!(listen(&address).unwrap_err().code, "PORT_IN_USE");
        assert_eq!(listen("no port").unwrap_err().code, "BAD_ADDRESS");
    }
}
