//! Changing mandates, and waiting for the change to come back from the log.

use ledger::{Code, Offset, Problem};
use rand::CryptoRng;

use super::{Command, Node, Step};
use crate::{MandateChange, Topic};

impl Command for MandateChange {
    /// The offset at which the change took effect, in this call or an earlier one.
    type Answer = Offset;

    fn topic(&self) -> Topic {
        Topic::Mandates(self.tag)
    }

    fn was_sent(&self) -> bool {
        self.is_sent
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: &mut impl CryptoRng,
    ) -> Result<Step<Offset>, Problem> {
        let (changed_at, offset) =
            node.ask(|desk| Ok((desk.mandates_changed_at(self.tag)?, desk.offset())))?;
        if let Some(changed_at) = changed_at {
            return Ok(Step::Done(changed_at));
        }
        match (self.is_sent, offset < self.submission.expires_at) {
            (true, true) => {}
            (false, true) => {
                node.send(self.submission.clone())?;
                self.is_sent = true;
            }
            (true, false) => {
                let what = "The change did not come back in time";
                return Err(Problem::new(Code::Unavailable, what));
            }
            (false, false) => {
                let message = "The change was not sequenced before its expiry. Make it afresh.";
                return Err(Problem { message: message.into(), ..Code::Expired.into() });
            }
        }
        Ok(Step::WaitingAt(offset))
    }
}
