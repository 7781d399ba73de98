//! Length-prefixed frames over loopback TCP, for both candidates.

use std::io;

use tokio::net::{TcpListener, TcpStream};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

pub type Connection = Framed<TcpStream, LengthDelimitedCodec>;

pub async fn listen(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind(("127.0.0.1", port)).await
}

pub async fn accept(listener: &TcpListener) -> io::Result<Connection> {
    frame(listener.accept().await?.0)
}

pub async fn dial(port: u16) -> io::Result<Connection> {
    frame(TcpStream::connect(("127.0.0.1", port)).await?)
}

fn frame(socket: TcpStream) -> io::Result<Connection> {
    socket.set_nodelay(true)?;
    Ok(LengthDelimitedCodec::builder().max_frame_length(1 << 30).new_framed(socket))
}
