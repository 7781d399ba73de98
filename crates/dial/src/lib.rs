//! Connecting to a name that has several addresses. The system tries them one after another, and takes minutes to
//! give up on one that is silent. So they race, each with a head start over the next.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// Several round trips between sites, and a quarter of the time for which a member waits for a sequencer.
const HEAD_START: Duration = Duration::from_millis(100);

/// Connects to `host:port`.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    race(lookup_host(address).await?).await
}

/// Connects to the first of these that answers. It fails once all have.
pub async fn race(addresses: impl IntoIterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let mut problem = io::Error::new(io::ErrorKind::InvalidInput, "the name has no address");
    let (mut untried, mut dials) = (addresses.into_iter().fuse(), FuturesUnordered::new());
    loop {
        dials.extend(untried.next().map(TcpStream::connect));
        match timeout(HEAD_START, dials.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => problem = error,
            Ok(None) => return Err(problem),
            Err(_slow) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn bound() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    /// Bug 5084. Linux drops calls to a listener whose queue is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_address_that_is_silent_or_refuses_does_not_hide_the_next() {
        let ((full, silent), (_deaf, refusing)) = (bound(), bound());
        let (_full, _queued) = (full.listen(0).unwrap(), TcpStream::connect(silent).await.unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let well = listener.local_addr().unwrap();
        let socket = timeout(Duration::from_secs(60), race([silent, refusing, well])).await;
        assert_eq!(socket.unwrap().unwrap().peer_addr().unwrap(), well);
    }

    #[tokio::test]
    async fn it_fails_once_every_address_has() {
        let (_deaf, refusing) = bound();
        let error = race([refusing; 2]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
        assert_eq!(race([]).await.unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
