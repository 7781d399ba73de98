//! A cancellation that finds nothing to cancel closes its id.
//!
//! **Invariant: once a cancellation has been told that there is no such instruction or offer, there never is one.**
//! The closure has the tag of what it rules out, so the log takes only one of the two. So no replica that lags, no
//! call that is held at a twin and no late copy of the cancellation can make that answer untrue.

use ledger::{Offset, Problem};
use stream::Submission;

use super::Node;

#[derive(Default)]
pub(super) struct Closing {
    /// Until the node has read past this, what was last sent may yet be sequenced.
    sent_until: Option<Offset>,
}

impl Closing {
    pub fn was_sent(&self) -> bool {
        self.sent_until.is_some()
    }

    /// What this replica is sending under the same tag goes first, and is then cancelled.
    pub fn send(
        &mut self,
        closure: Submission,
        offset: Offset,
        node: &mut impl Node,
    ) -> Result<(), Problem> {
        if self.sent_until <= Some(offset) && !closure.once.is_some_and(|it| node.is_sending(it)) {
            let until = closure.expires_at;
            node.send(closure)?;
            self.sent_until = Some(until);
        }
        Ok(())
    }
}
