//! One of a member's connections, as a state machine that is polled and never awaited.

use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use shell::frame;
use shell::tls::Connection;
use socket2::SockRef;
use stream::Route;
use stream::wire::{MAX_REPLY_BYTES, Reply, Request};
use tokio::io::AsyncWrite;

#[derive(Default)]
pub enum Socket {
    #[default]
    Closed,
    Dialling(BoxFuture<'static, io::Result<Connection>>),
    Open(Box<Open>),
}

pub struct Open {
    replies: frame::Reader<Connection>,
    /// Whether TLS has handed over all that it had, so that only the socket can bring more.
    is_drained: bool,
    requests: Vec<u8>,
    written: usize,
}

impl Socket {
    pub fn is_closed(&self) -> bool {
        matches!(self, Self::Closed)
    }

    /// Call it before the route's tick, so that no replica is left for a silence that is only its reader's.
    /// It asks the kernel, since the runtime knows nothing of what has come during a long turn.
    pub fn check_silence(&mut self, route: &mut Route, now: Duration) {
        if let Self::Open(open) = self
            && route.may_give_up(now)
            && let socket = SockRef::from(&*open.replies.source().socket())
            && socket.peek(&mut [MaybeUninit::uninit()]).is_ok_and(|count| count > 0)
        {
            route.heard();
        }
    }

    pub fn poll_open(&mut self, context: &mut Context) -> Poll<io::Result<&mut Open>> {
        if let Self::Dialling(dialling) = self {
            let replies =
                frame::Reader::new(ready!(dialling.as_mut().poll(context))?, MAX_REPLY_BYTES);
            let open = Open { replies, is_drained: false, requests: Vec::new(), written: 0 };
            *self = Self::Open(open.into());
        }
        Poll::Ready(match self {
            Self::Open(open) => Ok(open),
            _ => Err(io::ErrorKind::NotConnected.into()),
        })
    }

    /// From now on the current runtime watches it. One that is not open yet, or cannot move, is closed.
    pub fn move_here(&mut self) {
        if let Self::Open(open) = self
            && open.replies.source().move_here().is_ok()
        {
            return;
        }
        *self = Self::Closed;
    }
}

impl Open {
    /// The next reply. Bytes that do not complete one are a sign of life too, and are told to `heard`.
    pub fn poll_reply(
        &mut self,
        context: &mut Context,
        mut heard: impl FnMut(),
    ) -> Poll<io::Result<Reply>> {
        loop {
            if let Some(reply) = self.replies.buffered()? {
                return Poll::Ready(Ok(reply));
            }
            if self.is_drained {
                ready!(self.replies.source().socket().poll_read_ready(context))?;
            }
            let filled = pin!(self.replies.fill()).poll(context);
            self.is_drained = filled.is_pending();
            ready!(filled)?;
            heard();
        }
    }

    /// Sends all that `next` gives in one write, and asks for no more until that has gone.
    pub fn poll_send(
        &mut self,
        context: &mut Context,
        mut next: impl FnMut() -> Option<Request>,
    ) -> Poll<io::Result<()>> {
        let mut connection = Pin::new(self.replies.source());
        loop {
            if self.requests.is_empty() {
                std::iter::from_fn(&mut next).for_each(|it| frame::put(&mut self.requests, &it));
            }
            if self.requests.is_empty() {
                return Poll::Ready(Ok(()));
            }
            while let unwritten @ [_, ..] = &self.requests[self.written..] {
                match ready!(connection.as_mut().poll_write(context, unwritten))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => self.written += written,
                }
            }
            ready!(connection.as_mut().poll_flush(context))?;
            frame::empty(&mut self.requests);
            self.written = 0;
        }
    }
}
