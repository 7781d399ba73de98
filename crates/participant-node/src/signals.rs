//! Wakes the calls that wait on a topic, and no others.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use participant::Topic;
use tokio::sync::Notify;

/// Streams are promised a batch about once a second, even while the core is held up.
const LONGEST_BETWEEN_BEATS: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct Signals {
    /// Each listener has a bell of its own, which remembers that it was rung.
    bells: Mutex<HashMap<Topic, Vec<Arc<Notify>>>>,
    beat: Notify,
}

pub struct Listener {
    signals: Arc<Signals>,
    topics: Vec<Topic>,
    bell: Arc<Notify>,
}

impl Signals {
    /// Listen first and look second, and nothing can happen unnoticed in between.
    pub fn listen(self: &Arc<Self>, topics: Vec<Topic>) -> Listener {
        let (bell, mut bells) = (Arc::new(Notify::new()), self.bells.lock());
        topics.iter().for_each(|it| bells.entry(it.clone()).or_default().push(bell.clone()));
        Listener { signals: self.clone(), topics, bell }
    }

    pub fn raise(&self, topics: &[Topic]) {
        let bells = self.bells.lock();
        let due = Vec::from_iter(topics.iter().filter_map(|it| bells.get(it)).flatten().cloned());
        // The first to wake would otherwise wait for the lock, while the rest are rung.
        drop(bells);
        due.iter().for_each(|bell| bell.notify_one());
    }

    /// Has [`Topic::Heartbeat`] raised. The core's loop calls it when it is awake anyway, so the
    /// heartbeats of all streams leave together, and cost no wake-up.
    pub fn beat(&self) {
        self.beat.notify_one();
    }

    pub async fn keep_beating(self: Arc<Self>) {
        loop {
            let _ = tokio::time::timeout(LONGEST_BETWEEN_BEATS, self.beat.notified()).await;
            self.raise(&[Topic::Heartbeat]);
        }
    }
}

impl Listener {
    /// Returns once one of the topics has been touched since the last wait.
    pub async fn wait(&self) {
        self.bell.notified().await;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let mut all = self.signals.bells.lock();
        for topic in &self.topics {
            let bells = all.get_mut(topic).expect("it stays while it has a listener");
            bells.retain(|bell| !Arc::ptr_eq(bell, &self.bell));
            if bells.is_empty() {
                all.remove(topic);
            }
        }
    }
}
