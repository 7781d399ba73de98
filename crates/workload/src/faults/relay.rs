//! TCP relays that stand between the nodes, so that a cut needs neither root nor a node's help.
//!
//! A cut holds bytes back instead of closing connections, as a real partition does: neither end is
//! told, each must find out by its own timeouts, and what was in flight may arrive after the heal.
//!
//! For an audit, a relay also takes TLS off what passes, and puts it back on.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::audit::{Listener, Wiretap};

const BUFFER_BYTES: usize = 64 * 1024;

/// One node's connection to the network.
pub struct Cable(watch::Sender<bool>);

impl Cable {
    pub fn plugged_in() -> Self {
        Self(watch::Sender::new(true))
    }

    pub fn set_plugged_in(&self, plugged_in: bool) {
        self.0.send_replace(plugged_in);
    }
}

/// The cables at both ends of a route.
#[derive(Clone)]
struct Route([watch::Receiver<bool>; 2]);

impl Route {
    async fn until_open(&mut self) -> io::Result<()> {
        while let Some(end) = self.0.iter_mut().find(|end| !*end.borrow()) {
            end.wait_for(|&plugged_in| plugged_in).await.map_err(io::Error::other)?;
        }
        Ok(())
    }
}

/// Every relay of one run. Dropping it closes them, and all that passes through them.
#[derive(Default)]
pub struct Relays(JoinSet<()>);

impl Relays {
    /// Returns an address that leads to `target` while both cables are plugged in. Both arrays
    /// have the caller first.
    pub async fn add(
        &mut self,
        target: String,
        ends: [&Cable; 2],
        taps: Option<[Wiretap; 2]>,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let route = Route(ends.map(|cable| cable.0.subscribe()));
        self.0.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                tokio::select! {
                    // A failed accept is one lost connection, which its node dials again.
                    accepted = listener.accept() => if let Ok((caller, _)) = accepted {
                        connections.spawn(relay(caller, target.clone(), route.clone(), taps.clone()));
                    },
                    Some(_) = connections.join_next() => {}
                }
            }
        });
        Ok(address)
    }
}

async fn relay(
    caller: TcpStream,
    target: String,
    mut route: Route,
    taps: Option<[Wiretap; 2]>,
) -> io::Result<()> {
    route.until_open().await?;
    if let Some(taps) = taps {
        let ends = taps[0].intercept(caller, &taps[1], &target).await?;
        return splice(ends, route, taps.map(|tap| Some(tap.listener()))).await;
    }
    let ends = [caller, TcpStream::connect(target).await?];
    ends.iter().try_for_each(|end| end.set_nodelay(true))?;
    splice(ends, route, [None, None]).await
}

async fn splice(
    ends: [impl AsyncRead + AsyncWrite; 2],
    route: Route,
    [at_caller, at_callee]: [Option<Listener>; 2],
) -> io::Result<()> {
    let [(from_caller, to_caller), (from_callee, to_callee)] = ends.map(split);
    tokio::try_join!(
        forward(from_caller, to_callee, route.clone(), at_callee),
        forward(from_callee, to_caller, route, at_caller)
    )?;
    Ok(())
}

async fn forward(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut route: Route,
    mut listener: Option<Listener>,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let read = from.read(&mut buffer).await;
        // Word that the other end has gone cannot cross a cut either.
        route.until_open().await?;
        let bytes = &buffer[..read?];
        if bytes.is_empty() {
            return to.shutdown().await;
        }
        listener.iter_mut().for_each(|listener| listener.hear(bytes));
        to.write_all(bytes).await?;
        to.flush().await?;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_cut_at_either_end_holds_bytes_back_until_it_heals() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let cables = [Cable::plugged_in(), Cable::plugged_in()];
        let mut relays = Relays::default();
        let target = server.local_addr().unwrap().to_string();
        let address = relays.add(target, [&cables[0], &cables[1]], None).await.unwrap();
        let mut caller = TcpStream::connect(address).await.unwrap();
        let (mut callee, _) = server.accept().await.unwrap();

        for cable in &cables {
            cable.set_plugged_in(false);
            caller.write_u8(1).await.unwrap();
            callee.write_u8(2).await.unwrap();
            tokio::select! {
                _ = callee.read_u8() => panic!("the callee heard something across the cut"),
                _ = caller.read_u8() => panic!("the caller heard something across the cut"),
                () = tokio::time::sleep(Duration::from_millis(100)) => {}
            }
            cable.set_plugged_in(true);
            assert_eq!(callee.read_u8().await.unwrap(), 1);
            assert_eq!(caller.read_u8().await.unwrap(), 2);
        }
    }
}
