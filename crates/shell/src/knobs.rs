//! For one experiment: settings that a file can change while a run goes on, so that designs are
//! compared on the same machines within the same minute.

use std::io;
use std::pin::Pin;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub const RELAY: usize = 0;
pub const GATHER_US: usize = 1;
pub const CUBIC: usize = 2;
pub const ACK_EVERY: usize = 3;
pub const FOLLOWER_ARCHIVES: usize = 4;
pub const ENTRY_GAP_US: usize = 5;
pub const BATCH_GAP_US: usize = 6;
pub const SEGMENT_KIB: usize = 7;
pub const SHORTCUT: usize = 8;
pub const ENTRIES_PER_ROUND: usize = 9;
static KNOBS: [AtomicU64; 10] = [const { AtomicU64::new(0) }; 10];

pub fn get(knob: usize) -> u64 {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        let Some(path) = std::env::var_os("HARBOURLINE_KNOBS") else { return };
        std::thread::spawn(move || {
            loop {
                let text = std::fs::read_to_string(&path).unwrap_or_default();
                for (knob, word) in KNOBS.iter().zip(text.split_whitespace()) {
                    knob.store(word.parse().unwrap_or(0), Ordering::Relaxed);
                }
                std::thread::sleep(Duration::from_millis(500));
            }
        });
    });
    KNOBS[knob].load(Ordering::Relaxed)
}

pub fn span(knob: usize) -> Duration {
    Duration::from_micros(get(knob))
}

/// Acknowledges only every few reads, and changes its congestion control on demand.
pub struct Socket {
    stream: TcpStream,
    reads: u64,
    cubic: u64,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, reads: 0, cubic: 0 }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let every = get(ACK_EVERY);
        if every > 0 {
            ready!(self.stream.poll_read_ready(context))?;
            self.reads += 1;
            let _ = SockRef::from(&self.stream).set_tcp_quickack(self.reads >= every);
            if self.reads >= every {
                self.reads = 0;
                let read = Pin::new(&mut self.stream).poll_read(context, buffer);
                let _ = SockRef::from(&self.stream).set_tcp_quickack(false);
                return read;
            }
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.cubic != get(CUBIC) {
            self.cubic = get(CUBIC);
            let name = ["bbr", "cubic", "reno"][self.cubic as usize % 3];
            let _ = SockRef::from(&self.stream).set_tcp_congestion(name.as_bytes());
        }
        self.reads = 0;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
