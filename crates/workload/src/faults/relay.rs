//! TCP relays that stand between the nodes, so that a cut needs neither root nor a node's help.
//!
//! A cut holds bytes back instead of closing connections, as a real partition does: neither end is
//! told, each must find out by its own timeouts, and what was in flight may arrive after the heal.
//!
//! A slow link queues bytes for their turn on it, and then for its delay. It loses none. A link between
//! two sites has a delay of its own, in both directions and throughout.
//!
//! For an audit, a relay also takes TLS off what passes, and puts it back on.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::audit::{Listener, Wiretap};
use crate::trace::Severity;

const BUFFER_BYTES: usize = 64 * 1024;
/// What a relay holds for each direction while it is late, which is about what TCP would.
const CHUNKS_IN_FLIGHT: usize = 1024;
/// Timers are no finer than this, so a link may run ahead by as much.
const TIMER_STEP: Duration = Duration::from_millis(1);

/// One node's connection to the network.
#[derive(Clone)]
pub struct Cable {
    is_plugged_in: watch::Sender<bool>,
    shaper: Arc<Mutex<Shaper>>,
}

#[derive(Clone, Copy)]
enum Direction {
    Out = 0,
    In = 1,
}

struct Shaper {
    /// Of the faults that slow it now. Their delays add up, and the narrowest link counts.
    faults: Vec<Severity>,
    /// By [`Direction`], when all that has been queued will have passed.
    free_at: [Instant; 2],
}

impl Cable {
    pub fn plugged_in() -> Self {
        let shaper = Shaper { faults: Vec::new(), free_at: [Instant::now(); 2] };
        Self { is_plugged_in: watch::Sender::new(true), shaper: Arc::new(shaper.into()) }
    }

    pub fn set_plugged_in(&self, plugged_in: bool) {
        self.is_plugged_in.send_replace(plugged_in);
    }

    pub fn slow_down(&self, by: Severity) {
        self.shaper.lock().faults.push(by);
    }

    /// Undoes one [`Self::slow_down`].
    pub fn speed_up(&self, by: Severity) {
        let faults = &mut self.shaper.lock().faults;
        faults.iter().position(|it| *it == by).map(|place| faults.remove(place));
    }

    /// Queues these bytes behind all that this node's other connections have, and waits their turn.
    async fn carry(&self, direction: Direction, bytes: usize) {
        let (now, passed_at);
        {
            let Shaper { faults, free_at } = &mut *self.shaper.lock();
            let Some(mbit_s) = faults.iter().filter_map(|it| it.mbit_s).reduce(f64::min) else {
                return;
            };
            let free_at = &mut free_at[direction as usize];
            now = Instant::now();
            *free_at = now.max(*free_at) + Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit_s);
            passed_at = *free_at;
        }
        if passed_at > now + 2 * TIMER_STEP {
            sleep_until(passed_at - 2 * TIMER_STEP).await;
        }
    }

    fn delay(&self) -> Duration {
        let delay_ms: f64 = self.shaper.lock().faults.iter().filter_map(|it| it.delay_ms).sum();
        Duration::from_secs_f64(delay_ms.abs() / 1e3)
    }
}

#[derive(Clone)]
struct Route {
    /// The cable that bytes leave from comes first.
    ends: [Cable; 2],
    latency: Duration,
}

impl Route {
    fn reversed(&self) -> Self {
        Self { ends: [self.ends[1].clone(), self.ends[0].clone()], ..*self }
    }

    async fn until_open(&self) -> io::Result<()> {
        while let Some(end) = self.ends.iter().find(|end| !*end.is_plugged_in.borrow()) {
            let mut is_plugged_in = end.is_plugged_in.subscribe();
            is_plugged_in.wait_for(|&it| it).await.map_err(io::Error::other)?;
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
        latency: Duration,
        taps: Option<[Wiretap; 2]>,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let route = Route { ends: ends.map(Cable::clone), latency };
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
    route: Route,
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
        forward(from_callee, to_caller, route.reversed(), at_caller)
    )?;
    Ok(())
}

async fn forward(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    route: Route,
    mut listener: Option<Listener>,
) -> io::Result<()> {
    let (send, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
    let read = async {
        let ([sender, receiver], mut buffer) = (&route.ends, vec![0; BUFFER_BYTES]);
        loop {
            // An empty chunk is the end of the stream.
            let chunk = from.read(&mut buffer).await.map(|length| buffer[..length].to_vec());
            let length = chunk.as_ref().map_or(0, Vec::len);
            route.until_open().await?;
            sender.carry(Direction::Out, length).await;
            receiver.carry(Direction::In, length).await;
            let due_at = Some(sender.delay() + route.latency)
                .filter(|it| !it.is_zero())
                .map(|it| Instant::now() + it);
            if send.send((due_at, chunk)).await.is_err() || length == 0 {
                return io::Result::Ok(());
            }
        }
    };
    let write = async {
        while let Some((due_at, chunk)) = in_flight.recv().await {
            if let Some(due_at) = due_at {
                sleep_until(due_at).await;
            }
            // Word that the other end has gone cannot cross a cut either.
            route.until_open().await?;
            let bytes = chunk?;
            if bytes.is_empty() {
                break;
            }
            listener.iter_mut().for_each(|listener| listener.hear(&bytes));
            to.write_all(&bytes).await?;
            to.flush().await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_slow_node_sends_late_and_its_connections_share_one_narrow_link() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (slow, other, mut relays) =
            (Cable::plugged_in(), Cable::plugged_in(), Relays::default());
        let target = server.local_addr().unwrap().to_string();
        let address = relays.add(target, [&slow, &other], Duration::ZERO, None).await.unwrap();
        let severity = Severity { delay_ms: Some(200.0), mbit_s: Some(8.0), runs_percent: None };
        slow.slow_down(severity);
        let send = async |bytes: usize| {
            let mut caller = TcpStream::connect(address).await.unwrap();
            caller.write_all(&vec![0; bytes]).await.unwrap();
        };
        let receive = async || {
            let (mut callee, _) = server.accept().await.unwrap();
            callee.read_to_end(&mut Vec::new()).await.unwrap()
        };

        let began = Instant::now();
        let (_, _, first, second) =
            tokio::join!(send(150_000), send(150_000), receive(), receive());
        assert_eq!((first, second), (150_000, 150_000));
        assert!(began.elapsed() >= Duration::from_millis(300 + 200 - 5));
        slow.speed_up(severity);
        assert_eq!(slow.delay(), Duration::ZERO);
    }

    #[tokio::test]
    async fn a_cut_at_either_end_holds_bytes_back_until_it_heals() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let cables = [Cable::plugged_in(), Cable::plugged_in()];
        let mut relays = Relays::default();
        let target = server.local_addr().unwrap().to_string();
        let address =
            relays.add(target, [&cables[0], &cables[1]], Duration::ZERO, None).await.unwrap();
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
