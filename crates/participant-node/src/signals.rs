//! Wakes the calls that wait on a topic, and no others.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use api::token::Parties;
use hashbrown::{HashMap, HashSet};
use ledger::{Offset, Party};
use parking_lot::Mutex;
use participant::Topic;
use tokio::sync::Notify;

/// Streams are promised a batch about once a second, even while the core is held up.
const LONGEST_BETWEEN_BEATS: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct Signals {
    bells: Mutex<Bells>,
    raised_through: AtomicU64,
    beat: Notify,
}

#[derive(Default)]
struct Bells {
    by_topic: HashMap<Topic, Vec<Arc<Bell>>>,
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

impl Signals {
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
        due.iter().for_each(|bell| bell.rung.notify_one());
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
