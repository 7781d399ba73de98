//! Wakes the calls that wait on a topic, and no others.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Context;
use std::time::Duration;

use api::token::Parties;
use futures::task::AtomicWaker;
use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use ledger::{Offset, Party};
use parking_lot::Mutex;
use participant::Topic;
use smallvec::SmallVec;
use tokio::sync::Notify;

/// Streams are promised a batch about once a second, even while the core is held up.
const LONGEST_BETWEEN_BEATS: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct Signals {
    bells: Mutex<Bells>,
    raised_through: AtomicU64,
    beat: Notify,
    hasher: DefaultHashBuilder,
}

#[derive(Default)]
struct Bells {
    by_topic: HashMap<Topic, Vec<Arc<Bell>>>,
    /// The calls of [watchers](Watcher).
    watched: HashMap<TopicHash, SmallVec<[Watched; 2]>>,
    /// The streams of all parties, each with whether it shows the changes of instructions.
    of_all_parties: Vec<(Arc<Bell>, bool)>,
}

/// Each listener has a bell of its own, which remembers that it was rung, and for which parties.
#[derive(Default)]
struct Bell {
    rung: Notify,
    parties: Mutex<HashSet<Party>>,
}

pub struct Listener {
    signals: Arc<Signals>,
    topics: Vec<Topic>,
    hears_all_parties: bool,
    bell: Arc<Bell>,
}

/// A collision only wakes a call in vain.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TopicHash(u64);

/// Listens for many calls at once, and is woken once for all that a batch has touched.
pub struct Watcher {
    signals: Arc<Signals>,
    board: Arc<Board>,
    unwatched: Vec<(TopicHash, u64)>,
}

/// A call, by its watcher's board and its number there.
type Watched = (Arc<Board>, u64);

#[derive(Default)]
struct Board {
    touched: Mutex<Vec<u64>>,
    waker: AtomicWaker,
}

impl Signals {
    pub fn watcher(self: &Arc<Self>) -> Watcher {
        Watcher { signals: self.clone(), board: Arc::default(), unwatched: Vec::new() }
    }

    fn hash(&self, topic: &Topic) -> TopicHash {
        TopicHash(self.hasher.hash_one(topic))
    }

    /// Listen first and look second, and nothing can happen unnoticed in between.
    pub fn listen(self: &Arc<Self>, topics: Vec<Topic>) -> Listener {
        let (bell, bells) = (Arc::<Bell>::default(), &mut self.bells.lock().by_topic);
        topics.iter().for_each(|it| bells.entry(it.clone()).or_default().push(bell.clone()));
        Listener { signals: self.clone(), topics, hears_all_parties: false, bell }
    }

    /// Listens for heartbeats, for these parties' updates, and perhaps for their `instructions` too.
    pub fn listen_to_parties(self: &Arc<Self>, parties: &Parties, instructions: bool) -> Listener {
        let mut topics = vec![Topic::Heartbeat];
        if let Parties::Only(named) = parties {
            topics.extend(named.iter().cloned().map(Topic::Updates));
            topics.extend(named.iter().filter(|_| instructions).cloned().map(Topic::Instructions));
        }
        let mut listener = self.listen(topics);
        if *parties == Parties::All {
            self.bells.lock().of_all_parties.push((listener.bell.clone(), instructions));
            listener.hears_all_parties = true;
        }
        listener
    }

    /// It is called for every batch, in order, once its rows can be read. It ends at `through`.
    pub fn raise(&self, topics: &[Topic], through: Offset) {
        let due = self.note(topics);
        self.raised_through.store(through.0, Ordering::Release);
        self.post(topics).iter().for_each(|board| board.waker.wake());
        due.iter().for_each(|bell| bell.rung.notify_one());
    }

    /// Returns the boards that were empty.
    fn post(&self, topics: &[Topic]) -> Vec<Arc<Board>> {
        let (watched, mut due) = (&self.bells.lock().watched, Vec::new());
        let calls = topics.iter().filter(|_| !watched.is_empty());
        for (board, number) in calls.filter_map(|it| watched.get(&self.hash(it))).flatten() {
            let mut touched = board.touched.lock();
            due.extend(touched.is_empty().then(|| board.clone()));
            touched.push(*number);
        }
        due
    }

    /// Every listener has been told of the parties that were touched up to here.
    pub fn raised_through(&self) -> Offset {
        Offset(self.raised_through.load(Ordering::Acquire))
    }

    /// Returns the bells to ring. Under the lock, the first to wake would wait while the rest are rung.
    fn note(&self, topics: &[Topic]) -> Vec<Arc<Bell>> {
        let (bells, mut due) = (self.bells.lock(), Vec::new());
        for topic in topics {
            let named = bells.by_topic.get(topic).into_iter().flatten();
            let (party, is_update) = match topic {
                Topic::Updates(party) => (party, true),
                Topic::Instructions(party) => (party, false),
                _ => {
                    due.extend(named.cloned());
                    continue;
                }
            };
            let of_all = bells.of_all_parties.iter().filter(|(_, wanted)| is_update || *wanted);
            for bell in named.chain(of_all.map(|(bell, _)| bell)) {
                bell.parties.lock().insert(party.clone());
                if due.last().is_none_or(|last| !Arc::ptr_eq(last, bell)) {
                    due.push(bell.clone());
                }
            }
        }
        due
    }

    /// Has [`Topic::Heartbeat`] raised. The core's loop calls it when it is awake anyway, so the
    /// heartbeats of all streams leave together, and cost no wake-up.
    pub fn beat(&self) {
        self.beat.notify_one();
    }

    pub async fn keep_beating(self: Arc<Self>) {
        loop {
            let _ = tokio::time::timeout(LONGEST_BETWEEN_BEATS, self.beat.notified()).await;
            self.note(&[Topic::Heartbeat]).iter().for_each(|bell| bell.rung.notify_one());
        }
    }
}

impl Watcher {
    pub fn hash(&self, topic: &Topic) -> TopicHash {
        self.signals.hash(topic)
    }

    /// Each call must be [unwatched](Self::unwatch) in the end.
    pub fn watch(&mut self, calls: impl Iterator<Item = (Topic, u64)>) {
        let calls = Vec::from_iter(calls.map(|(topic, number)| (self.hash(&topic), number)));
        if calls.is_empty() {
            return;
        }
        let watched = &mut self.signals.bells.lock().watched;
        for (topic, number) in calls {
            watched.entry(topic).or_default().push((self.board.clone(), number));
        }
    }

    /// It takes effect at the next [flush](Self::flush).
    pub fn unwatch(&mut self, topic: TopicHash, number: u64) {
        self.unwatched.push((topic, number));
    }

    pub fn flush(&mut self) {
        if self.unwatched.is_empty() {
            return;
        }
        let watched = &mut self.signals.bells.lock().watched;
        for (topic, number) in self.unwatched.drain(..) {
            let calls = watched.get_mut(&topic).expect("it stays while it has a call");
            let own = calls.iter().position(|it| it.1 == number && Arc::ptr_eq(&it.0, &self.board));
            calls.swap_remove(own.expect("it was watched"));
            if calls.is_empty() {
                watched.remove(&topic);
            }
        }
    }

    /// Adds the calls that have been touched since the last time, and has the task woken for the next.
    pub fn take_touched(&self, context: &Context, calls: &mut Vec<u64>) {
        self.board.waker.register(context.waker());
        calls.append(&mut self.board.touched.lock());
    }
}

impl Listener {
    /// Returns once one of the topics has been touched since the last wait.
    pub async fn wait(&self) {
        self.bell.rung.notified().await;
    }

    /// Returns the parties that have been touched since the last call.
    pub fn take_parties(&self) -> HashSet<Party> {
        std::mem::take(&mut self.bell.parties.lock())
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let mut all = self.signals.bells.lock();
        for topic in &self.topics {
            let bells = all.by_topic.get_mut(topic).expect("it stays while it has a listener");
            bells.retain(|bell| !Arc::ptr_eq(bell, &self.bell));
            if bells.is_empty() {
                all.by_topic.remove(topic);
            }
        }
        if self.hears_all_parties {
            all.of_all_parties.retain(|(bell, _)| !Arc::ptr_eq(bell, &self.bell));
        }
    }
}
