//! A stage that goes on from business of an earlier format, which this build cannot write.

use base::version::Protocol;
use commit::codec::decode;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use seal::{Change, Registry};
use sequencer::Sequenced;
use store::MemoryStore;
use stream::{MemberId, Submission, Timestamp};

use super::{NODES, Stage, member};

impl Stage {
    /// `recording` has the time and the log of a stage of the release with that format. Every node has read it.
    pub fn after(recording: &[u8]) -> Self {
        Self::as_of(recording, Timestamp::MAX)
    }

    /// The same, without whatever came after `time`.
    pub fn as_of(recording: &[u8], time: Timestamp) -> Self {
        let (end, mut log): (Timestamp, Vec<(Timestamp, MemberId, Submission)>) =
            decode(recording).expect("it is a recording");
        let now = end.min(time);
        log.retain(|it| it.0 <= now);
        let entry = |(timestamp, sender, submission)| Sequenced { timestamp, sender, submission };
        // With the usual seed it would draw the recording's nonces again.
        let (log, rng) = (log.into_iter().map(entry).collect(), ChaCha8Rng::seed_from_u64(1));
        let mut stage = Self { now, log, rng, ..Self::empty(Registry::default()) };
        stage.registry = stage.governor().registry();
        NODES.into_iter().for_each(|name| stage.start(member(name), MemoryStore::default()));
        stage.restart_mediator();
        stage.run();
        stage
    }

    pub fn upgrade(&mut self) {
        self.govern(&Change::Upgrade(Protocol::default())).expect("governance may upgrade");
    }
}
