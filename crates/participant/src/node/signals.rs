//! Wakes the calls that wait on a topic, and no others.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Topic;

#[derive(Default)]
pub struct Signals(Mutex<HashMap<Topic, Signal>>);

#[derive(Default)]
struct Signal {
    sender: watch::Sender<()>,
    listeners: usize,
}

pub struct Listener<'a> {
    signals: &'a Signals,
    topic: Topic,
    receiver: watch::Receiver<()>,
}

impl Signals {
    /// Listen first and look second, and nothing can happen unnoticed in between.
    pub fn listen(&self, topic: Topic) -> Listener<'_> {
        let mut signals = self.0.lock();
        let signal = signals.entry(topic.clone()).or_default();
        signal.listeners += 1;
        Listener { signals: self, topic, receiver: signal.sender.subscribe() }
    }

    pub fn raise(&self, topics: &[Topic]) {
        let signals = self.0.lock();
        for signal in topics.iter().filter_map(|topic| signals.get(topic)) {
            signal.sender.send_replace(());
        }
    }
}

impl Listener<'_> {
    /// Returns once the topic has been touched since the last wait, or after `patience`.
    pub async fn wait(&mut self, patience: Duration) {
        let _ = tokio::time::timeout(patience, self.receiver.changed()).await;
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        let mut signals = self.signals.0.lock();
        let signal = signals.get_mut(&self.topic).expect("it stays while it has a listener");
        signal.listeners -= 1;
        if signal.listeners == 0 {
            signals.remove(&self.topic);
        }
    }
}
