//! A port that anybody can reach.
//!
//! **Invariant.** Its connections take a bounded share of the process's open files, and those that
//! have shown no credentials a bounded amount of memory. So no caller can leave the node's store
//! without either.
//!
//! A newcomer is never turned away, or whoever came first could keep the port. It takes the place of
//! the oldest stranger, and a connection that has shown credentials is not disturbed.
//!
//! At a port that shares a node's thread, strangers are also [paced](crate::pacing).

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::net::{IpAddr, Shutdown};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, Socket};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::pacing::{Charge, Pacer, Source, network_of};

/// The time that a stranger has to show credentials, while others wait in the listener's backlog.
const GRACE: Duration = Duration::from_secs(1);
/// For all strangers together. Beyond it, the one that was charged most is hung up on.
const MAX_CHARGED_BYTES: usize = 64 << 20;
/// While there is no room, or no more files can be opened.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// About what it takes of the thread to accept a connection, to read or write, and for each byte. A
/// frame of HTTP/2 can be as short as nine bytes.
const ACCEPT_WORK: Duration = Duration::from_micros(50);
const CALL_WORK: Duration = Duration::from_micros(20);
const READ_BYTE_WORK: Duration = Duration::from_nanos(100);
const WRITTEN_BYTE_WORK: Duration = Duration::from_nanos(20);
/// Enough to show a token. A connection waits once, before this work, and then for each piece beyond it.
const NEWCOMERS_WORK: Duration = Duration::from_millis(3);

pub struct Reception {
    listener: TcpListener,
    max_strangers: usize,
    arrivals: u64,
    /// What a connection's first bytes cost, if strangers are paced.
    first_work: Option<Duration>,
    book: Arc<Mutex<Book>>,
}

/// Each open connection is in one of the two, by the number of its arrival, until it is hung up on.
struct Book {
    pacer: Pacer,
    strangers: BTreeMap<u64, Stranger>,
    known: BTreeSet<u64>,
    charged_bytes: usize,
}

struct Stranger {
    /// A second handle, so that hanging up needs nothing of the task that has the first.
    socket: Socket,
    arrived: Instant,
    charged_bytes: usize,
}

pub struct Connection {
    socket: TcpStream,
    visit: Arc<Visit>,
    /// Until its first bytes have come.
    first_work: Option<Duration>,
    pause: Option<Pin<Box<Sleep>>>,
}

/// How whoever checks a connection's credentials tells the reception what it found.
pub struct Visit {
    number: u64,
    has_credentials: AtomicBool,
    is_dismissed: AtomicBool,
    network: IpAddr,
    is_paced: AtomicBool,
    spent: Mutex<Spent>,
    /// Of the task that reads and writes.
    waker: AtomicWaker,
    /// What that checker wants to remember from one request to the next.
    pub notes: Mutex<http::Extensions>,
    book: Arc<Mutex<Book>>,
}

#[derive(Default)]
struct Spent {
    work: Duration,
    as_newcomer: Charge,
    later: Charge,
}

impl Reception {
    pub fn new(listener: TcpListener, max_strangers: usize) -> Self {
        let (strangers, known, charged_bytes) = Default::default();
        let book = Book { pacer: Pacer::new(Instant::now()), strangers, known, charged_bytes };
        Self { listener, max_strangers, arrivals: 0, first_work: None, book: Arc::new(book.into()) }
    }

    /// Bounds the time that strangers take too. The answer to a connection's first bytes takes `first_work`.
    pub fn paced(self, first_work: Duration) -> Self {
        Self { first_work: Some(first_work), ..self }
    }

    pub async fn accept(&mut self) -> Connection {
        loop {
            match self.try_accept().await {
                Ok(connection) => return connection,
                Err(_) => sleep(ACCEPT_PAUSE).await,
            }
        }
    }

    async fn try_accept(&mut self) -> io::Result<Connection> {
        if self.first_work.is_some() {
            let wait = self.book.lock().pacer.spend_of_all(Instant::now(), ACCEPT_WORK);
            if !wait.is_zero() {
                sleep(wait).await;
            }
        }
        let (socket, from) = self.listener.accept().await?;
        socket.set_nodelay(true)?;
        while !self.make_room() {
            sleep(ACCEPT_PAUSE).await;
        }
        let handle = SockRef::from(&socket).try_clone()?;
        let stranger = Stranger { socket: handle, arrived: Instant::now(), charged_bytes: 0 };
        self.arrivals += 1;
        let (number, book) = (self.arrivals, self.book.clone());
        book.lock().strangers.insert(number, stranger);
        let (has_credentials, is_dismissed, spent, waker, notes) = Default::default();
        let (network, is_paced) = (network_of(from.ip()), self.first_work.is_some().into());
        let visit = Visit {
            number,
            has_credentials,
            is_dismissed,
            network,
            is_paced,
            spent,
            waker,
            notes,
            book,
        };
        Ok(Connection { socket, visit: visit.into(), first_work: self.first_work, pause: None })
    }

    /// Returns whether there is room now.
    fn make_room(&self) -> bool {
        let (most, mut book) = (self.max_strangers.min(share_of_files() / 2), self.book.lock());
        while book.strangers.len() >= most
            && let Some((&number, oldest)) = book.strangers.first_key_value()
        {
            if oldest.arrived.elapsed() < GRACE {
                return false;
            }
            book.hang_up(number);
        }
        true
    }
}

/// What one port's strangers may have, and its known callers as much again.
fn share_of_files() -> usize {
    let limit = getrlimit(Resource::Nofile).current.and_then(|it| usize::try_from(it).ok());
    limit.unwrap_or(usize::MAX) / 4
}

impl Book {
    fn remove_stranger(&mut self, number: u64) -> Option<Stranger> {
        self.strangers.remove(&number).inspect(|it| self.charged_bytes -= it.charged_bytes)
    }

    fn hang_up(&mut self, number: u64) {
        if let Some(stranger) = self.remove_stranger(number) {
            let _ = stranger.socket.shutdown(Shutdown::Both);
        }
    }
}

impl Visit {
    /// If the known callers have their share of files already, it keeps a stranger's place.
    pub fn showed_credentials(&self) {
        if self.is_paced.swap(false, Ordering::Relaxed) {
            let Spent { as_newcomer, later, .. } = std::mem::take(&mut *self.spent.lock());
            for (is_newcomer, charge) in [(true, as_newcomer), (false, later)] {
                self.book
                    .lock()
                    .pacer
                    .refund(Source { network: self.network, is_newcomer }, charge);
            }
            self.waker.wake();
        }
        if self.has_credentials.swap(true, Ordering::Relaxed) {
            return;
        }
        let mut book = self.book.lock();
        if book.known.len() < share_of_files() && book.remove_stranger(self.number).is_some() {
            book.known.insert(self.number);
        }
    }

    /// For a connection at a paced port, whose credentials hold no longer.
    pub fn pace_again(&self) {
        self.is_paced.store(true, Ordering::Relaxed);
    }

    /// Waits until a stranger may have so much `work` done. Fails, and hangs up, if that is too far off.
    pub async fn take_turn(&self, work: Duration) -> io::Result<()> {
        if let Some(turn) = self.spend(work) {
            sleep_until(turn).await;
        }
        self.check_not_dismissed()
    }

    /// Returns until when it must wait, if it must.
    fn spend(&self, work: Duration) -> Option<Instant> {
        if !self.is_paced.load(Ordering::Relaxed) {
            return None;
        }
        let (now, mut spent) = (Instant::now(), self.spent.lock());
        let is_first = spent.work.is_zero();
        spent.work += work;
        let source = Source { network: self.network, is_newcomer: spent.work <= NEWCOMERS_WORK };
        let charge = if source.is_newcomer { &mut spent.as_newcomer } else { &mut spent.later };
        let turn = self.book.lock().pacer.spend(now, source, work, charge);
        if source.is_newcomer && !is_first {
            return None;
        }
        if turn.is_none() {
            self.dismiss();
        }
        turn.filter(|turn| *turn > now)
    }

    /// Has the connection fail, even if it has shown credentials.
    pub fn dismiss(&self) {
        self.is_dismissed.store(true, Ordering::Relaxed);
        self.waker.wake();
    }

    fn check_not_dismissed(&self) -> io::Result<()> {
        match self.is_dismissed.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(()),
        }
    }

    /// Counts memory that a stranger may have made the node hold. Fails once it has been hung up on.
    pub fn charge(&self, bytes: usize) -> io::Result<()> {
        if self.has_credentials.load(Ordering::Relaxed) {
            return Ok(());
        }
        let mut book = self.book.lock();
        let stranger = book.strangers.get_mut(&self.number);
        stranger.ok_or(io::ErrorKind::ConnectionAborted)?.charged_bytes += bytes;
        book.charged_bytes += bytes;
        while book.charged_bytes > MAX_CHARGED_BYTES {
            let dearest = book.strangers.iter().max_by_key(|(_, it)| it.charged_bytes);
            let number = *dearest.expect("the sum is theirs").0;
            book.hang_up(number);
        }
        Ok(())
    }
}

impl Connection {
    pub fn visit(&self) -> Arc<Visit> {
        self.visit.clone()
    }

    fn spend(&mut self, work: Duration) {
        self.pause = self.visit.spend(work).map(|turn| Box::pin(sleep_until(turn)));
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.visit.waker.register(context.waker());
        self.visit.check_not_dismissed()?;
        if let Some(pause) = &mut self.pause
            && self.visit.is_paced.load(Ordering::Relaxed)
        {
            ready!(pause.as_mut().poll(context));
        }
        self.pause = None;
        Poll::Ready(Ok(()))
    }

    fn poll_write_with(
        &mut self,
        context: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_turn(context))?;
        let written = ready!(write(Pin::new(&mut self.socket), context))?;
        self.spend(CALL_WORK + WRITTEN_BYTE_WORK * written as u32);
        Poll::Ready(Ok(written))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut book = self.visit.book.lock();
        book.remove_stranger(self.visit.number);
        book.known.remove(&self.visit.number);
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(work) = self.first_work {
            // A connection that says nothing costs nothing more.
            if ready!(self.socket.poll_peek(context, &mut ReadBuf::new(&mut [0])))? > 0 {
                self.spend(work);
            }
            self.first_work = None;
        }
        ready!(self.poll_turn(context))?;
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let read = buffer.filled().len() - before;
        if read > 0 {
            self.spend(CALL_WORK + READ_BYTE_WORK * read as u32);
        }
        let charged = self.visit.charge(read);
        Poll::Ready(charged.inspect_err(|_| buffer.set_filled(before)))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_with(context, |socket, context| socket.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_with(context, |socket, context| socket.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl tonic::transport::server::Connected for Connection {
    type ConnectInfo = Arc<Visit>;

    fn connect_info(&self) -> Arc<Visit> {
        self.visit()
    }
}

impl axum::serve::Listener for Reception {
    type Io = Connection;
    type Addr = ();

    async fn accept(&mut self) -> (Connection, ()) {
        (Self::accept(self).await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    async fn arrive(reception: &mut Reception) -> (TcpStream, Connection) {
        let caller = TcpStream::connect(reception.listener.local_addr().unwrap()).await.unwrap();
        (caller, reception.accept().await)
    }

    fn open(reception: &Reception) -> Vec<u64> {
        let book = reception.book.lock();
        book.known.iter().chain(book.strangers.keys()).copied().collect()
    }

    #[tokio::test]
    async fn a_newcomer_takes_the_place_of_the_oldest_stranger() {
        let reception = &mut Reception::new(crate::listen("127.0.0.1:0").unwrap(), 2);
        let known = arrive(reception).await;
        known.1.visit.showed_credentials();
        let (mut oldest, _accepted) = arrive(reception).await;
        let later = [arrive(reception).await, arrive(reception).await];
        assert_eq!(oldest.read(&mut [0]).await.unwrap(), 0);
        assert_eq!(open(reception), [1, 3, 4]);
        drop((known, later));
        assert_eq!(open(reception), [0; 0]);
    }

    #[tokio::test]
    async fn the_stranger_who_costs_most_is_hung_up_on_and_never_a_known_caller() {
        let reception = &mut Reception::new(crate::listen("127.0.0.1:0").unwrap(), 8);
        let [modest, greedy, known] =
            [arrive(reception).await, arrive(reception).await, arrive(reception).await];
        known.1.visit.showed_credentials();
        known.1.visit.charge(2 * MAX_CHARGED_BYTES).unwrap();
        greedy.1.visit.charge(MAX_CHARGED_BYTES).unwrap();
        modest.1.visit.charge(1).unwrap();
        greedy.1.visit.charge(0).unwrap_err();
        assert_eq!(open(reception), [3, 1]);
    }
}
