//! Addresses for a cluster on one machine, which stay free while a node is down.
//!
//! Asking the kernel for port 0 would not do: it answers from the ephemeral range, and hands the
//! same port to the next cluster or outgoing connection that asks before the node binds it. So each
//! cluster draws one of the 16 million addresses in 127.0.0.0/8, and counts ports below that range.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use crate::{Address, ClusterError, Endpoint};

/// Linux's ephemeral range begins at 32768, and that of most other systems at 49152.
const PORTS: Range<u16> = 10_000..32_768;

pub(crate) struct Loopback {
    ip: Ipv4Addr,
    ports: Range<u16>,
}

impl Loopback {
    pub(crate) fn draw() -> Self {
        let octet = || rand::random_range(1..255);
        let ip = Ipv4Addr::new(127, octet(), octet(), octet());
        match TcpListener::bind((ip, 0)) {
            Ok(_) => Self { ip, ports: PORTS },
            // Outside Linux only 127.0.0.1 answers, so clusters keep apart by their first port.
            Err(_) => {
                let first = rand::random_range(PORTS.start..PORTS.end - 5_000);
                Self { ip: Ipv4Addr::LOCALHOST, ports: first..PORTS.end }
            }
        }
    }

    /// Skips a port on which some other program listens at every address.
    pub(crate) fn take(&mut self) -> Result<Endpoint, ClusterError> {
        let ip = self.ip;
        let port = self.ports.find(|port| TcpListener::bind((ip, *port)).is_ok());
        let port = port.ok_or_else(|| {
            let message = format!("no port is left on {ip}. Run fewer nodes on this machine.");
            ClusterError::new("PORT_IN_USE", message)
        })?;
        Ok(Address::from(SocketAddr::from((ip, port))).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_is_taken_is_skipped() {
        let mut loopback = Loopback::draw();
        let free = loopback.take().unwrap().listen;
        let squatter = TcpListener::bind((loopback.ip, 0)).unwrap();
        let taken = squatter.local_addr().unwrap().port();
        assert!(free.to_string().parse::<SocketAddr>().unwrap().port() < PORTS.end);

        loopback.ports = taken..taken + 1;
        assert_eq!(loopback.take().unwrap_err().code, "PORT_IN_USE");
    }
}
