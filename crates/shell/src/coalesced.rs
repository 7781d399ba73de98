//! Write coalescing for HTTP/2, whose library writes and flushes each large frame by itself.
//!
//! A trade's answer and its update are ready in the same turn. Sent together, they cost one record of TLS,
//! one system call and one wake-up of the client.
//!
//! **Invariant:** bytes that were flushed leave before the connection's task next sleeps, unless the socket is
//! full. It holds because a flush wakes the task again, and HTTP/2 reads in every turn.
//!
//! It also reads only so much in one turn. HTTP/2 makes a task of each call that it reads, so a flood would otherwise
//! put its whole backlog in front of every other connection's work. Now that backlog stays in its own socket.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;
use tonic::transport::server::Connected;

/// This fills one record of TLS.
const MAX_BYTES: usize = 16 << 10;
/// Two hundred small calls, or so.
const READ_BYTES_PER_TURN: usize = 32 << 10;

pub struct Coalesced<S> {
    stream: S,
    /// This is zero for HTTP/1.1, which need not read after it has written.
    capacity: usize,
    gathered: Vec<u8>,
    /// Since a read was last pending.
    read_bytes: usize,
    /// It ends once all other tasks have had a turn. One pending read would not do, as HTTP/2 reads again for each call that it hands on.
    pause: Option<JoinHandle<()>>,
}

impl<S: AsyncWrite + Unpin> Coalesced<S> {
    pub fn new(stream: S, is_http2: bool) -> Self {
        Self {
            stream,
            capacity: if is_http2 { MAX_BYTES } else { 0 },
            gathered: Vec::new(),
            read_bytes: 0,
            pause: None,
        }
    }

    fn poll_write_gathered(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.gathered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(self.gathered.drain(..written)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Coalesced<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.capacity > 0 && self.poll_write_gathered(context)?.is_ready() {
            // A full socket wakes the task once it has room, and must not keep it from reading.
            let _ = Pin::new(&mut self.stream).poll_flush(context)?;
        }
        if self.capacity > 0 && self.read_bytes >= READ_BYTES_PER_TURN {
            let pause = self.pause.get_or_insert_with(|| tokio::spawn(tokio::task::yield_now()));
            let _ = ready!(Pin::new(pause).poll(context));
            (self.pause, self.read_bytes) = (None, 0);
        }
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        let count = buffer.filled().len() - before;
        self.read_bytes = if read.is_ready() { self.read_bytes + count } else { 0 };
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Coalesced<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.capacity == 0 {
            return Pin::new(&mut self.stream).poll_write(context, bytes);
        }
        if self.gathered.len() == self.capacity {
            ready!(self.poll_write_gathered(context))?;
        }
        let taken = bytes.len().min(self.capacity - self.gathered.len());
        self.gathered.extend_from_slice(&bytes[..taken]);
        Poll::Ready(Ok(taken))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.capacity == 0 {
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        self.poll_write(context, slices.iter().find(|it| !it.is_empty()).map_or(&[], |it| it))
    }

    /// Without this, HTTP/1.1 copies each answer and drops it, and so it no longer counts as unsent.
    fn is_write_vectored(&self) -> bool {
        self.capacity == 0 && self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.gathered.is_empty() {
            return Pin::new(&mut self.stream).poll_flush(context);
        }
        context.waker().wake_by_ref();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_write_gathered(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: Connected> Connected for Coalesced<S> {
    type ConnectInfo = S::ConnectInfo;

    fn connect_info(&self) -> S::ConnectInfo {
        self.stream.connect_info()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn frames_leave_together_at_the_next_read_even_if_the_socket_fills() {
        let (near, mut far) = duplex(4);
        let (mut near, mut received) = (Coalesced::new(near, true), [0; 6]);
        for frame in [b"one", b"two"] {
            near.write_all(frame).await.unwrap();
            near.flush().await.unwrap();
        }
        assert!(far.read_u8().now_or_never().is_none());
        tokio::spawn(async move { near.read_u8().await });
        far.read_exact(&mut received).await.unwrap();
        assert_eq!(&received, b"onetwo");
    }

    #[tokio::test]
    async fn over_http_1_the_server_need_not_copy_what_it_writes() {
        let mut near = Coalesced::new(Vec::new(), false);
        assert!(near.is_write_vectored());
        let written = near.write_vectored(&[b"one", b"two"].map(|it| io::IoSlice::new(it))).await;
        assert_eq!((written.unwrap(), &near.stream[..]), (6, &b"onetwo"[..]));
    }

    /// Bug 5003.
    #[tokio::test]
    async fn a_flood_is_read_a_little_at_a_time_and_whole() {
        let (near, mut far) = duplex(64 * READ_BYTES_PER_TURN);
        far.write_all(&vec![0; 64 * READ_BYTES_PER_TURN]).await.unwrap();
        let (mut near, mut piece) = (Coalesced::new(near, true), [0; READ_BYTES_PER_TURN / 4]);
        for _ in 0..64 {
            let mut read = near.read(&mut piece).await.unwrap();
            read +=
                (0..100).filter_map(|_| near.read(&mut piece).now_or_never()?.ok()).sum::<usize>();
            assert_eq!(read, READ_BYTES_PER_TURN);
        }
    }
}
