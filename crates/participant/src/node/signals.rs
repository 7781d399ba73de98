//! Wakes the calls that wait on a topic, and no others.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Topic;

/// Each listener has a bell of its own, which remembers that it was rung.
#[derive(Default)]
pub struct Signals(Mutex<HashMap<Topic, Vec<Arc<Notify>>>>);

pub struct Listener<'a> {
    signals: &'a Signals,
    topic: Topic,
    bell: Arc<Notify>,
}

impl Signals {
    /// Listen first and look second, and nothing can happen unnoticed in between.
    pub fn listen(&self, topic: Topic) -> Listener<'_> {
        let bell = Arc::new(Notify::new());
        self.0.lock().entry(topic.clone()).or_default().push(bell.clone());
        Listener { signals: self, topic, bell }
    }

    pub fn raise(&self, topics: &[Topic]) {
        let signals = self.0.lock();
        let bells =
            Vec::from_iter(topics.iter().filter_map(|it| signals.get(it)).flatten().cloned());
        // The first to wake would otherwise wait for the lock, while the rest are rung.
        drop(signals);
        bells.iter().for_each(|bell| bell.notify_one());
    }
}

impl Listener<'_> {
    /// Returns once the topic has been touched since the last wait, or after `patience`.
    pub async fn wait(&mut self, patience: Duration) {
        let _ = tokio::time::timeout(patience, self.bell.notified()).await;
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        let mut signals = self.signals.0.lock();
        let bells = signals.get_mut(&self.topic).expect("it stays while it has a listener");
        bells.retain(|bell| !Arc::ptr_eq(bell, &self.bell));
        if bells.is_empty() {
            signals.remove(&self.topic);
        }
    }
}
