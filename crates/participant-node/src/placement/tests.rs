use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;

use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::time::Sleep;

use crate::placement::*;

const PATIENCE: Duration = Duration::from_secs(60);

/// Says where it takes each of its turns, for as long as anybody listens.
struct Ticker {
    turns: mpsc::Sender<(Place, String)>,
    is_light: Arc<AtomicBool>,
    place: Place,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Loop for Ticker {
    type Output = ();

    fn move_to(&mut self, place: Place) {
        self.place = place;
    }

    fn turn(&mut self, context: &mut Context, _: Instant) -> Poll<()> {
        let timer = self.timer.insert(Box::pin(tokio::time::sleep(JUDGE_EVERY)));
        if timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
        let name = thread::current().name().unwrap().to_owned();
        if self.turns.send((self.place, name)).is_ok() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn is_light(&self) -> bool {
        self.is_light.load(Ordering::Relaxed)
    }
}

struct Node {
    api: Handle,
    turns: mpsc::Receiver<(Place, String)>,
    is_light: Arc<AtomicBool>,
}

impl Node {
    fn start() -> Self {
        let runtime = || Builder::new_current_thread().enable_all().build().unwrap();
        let (api, (ended, ending)) = (runtime(), oneshot::channel());
        let ((turns, receiver), is_light) = (mpsc::channel(), Arc::new(AtomicBool::new(true)));
        let node = Self { api: api.handle().clone(), turns: receiver, is_light: is_light.clone() };
        let ticker = Ticker { turns, is_light, place: Place::OwnThread, timer: None };
        let turns = run(ticker, node.api.clone());
        let named = |name: &str| thread::Builder::new().name(name.to_owned());
        named("core").spawn(move || (runtime().block_on(turns), ended.send(()))).unwrap();
        named("api").spawn(move || api.block_on(ending)).unwrap();
        node
    }

    fn await_turn_on(&self, wanted: Place) {
        let give_up_at = Instant::now() + PATIENCE;
        self.turns.try_iter().count();
        loop {
            assert!(Instant::now() < give_up_at, "no turn was taken on {wanted:?}");
            let (place, thread) = self.turns.recv_timeout(PATIENCE).expect("a turn");
            assert_eq!(thread, if place == Place::ApiThread { "api" } else { "core" });
            if place == wanted {
                return;
            }
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn the_loop_shares_the_thread_only_while_it_expects_no_long_work() {
    let node = Node::start();
    for (is_light, place) in
        [(true, Place::ApiThread), (false, Place::OwnThread), (true, Place::ApiThread)]
    {
        node.is_light.store(is_light, Ordering::Relaxed);
        node.await_turn_on(place);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn the_loop_goes_on_while_the_thread_that_it_shared_is_stuck() {
    let node = Node::start();
    node.await_turn_on(Place::ApiThread);
    let (_release, released) = mpsc::channel::<()>();
    node.api.spawn(async move { released.recv() });
    node.await_turn_on(Place::OwnThread);
}

#[cfg(target_os = "linux")]
#[test]
fn the_loop_leaves_a_thread_that_clients_keep_busy() {
    let node = Node::start();
    node.await_turn_on(Place::ApiThread);
    node.api.spawn(async {
        loop {
            thread::sleep(Duration::from_millis(1));
            tokio::task::yield_now().await;
        }
    });
    node.await_turn_on(Place::OwnThread);
}

#[test]
fn a_burst_is_borne_and_a_lasting_load_is_remembered() {
    let mut excess = Excess::default();
    // Each step is so many periods of 60 ms, and how much of each is busy.
    let steps =
        [(100, 30), (1, 60), (1, 50), (10, 0), (2, 60), (99, 0), (1, 0), (60, 31), (500, 30)];
    let verdicts = steps.map(|(periods, busy_ms)| {
        for _ in 0..periods {
            excess.add(Duration::from_millis(busy_ms), Duration::from_millis(60));
        }
        excess.is_high
    });
    assert_eq!(verdicts, [false, false, false, false, true, true, false, true, true]);
}
