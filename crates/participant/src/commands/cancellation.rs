//! Cancelling an instruction, and waiting until the log has decided whether that was in time.

use ledger::{InstructionStatus, Offset, Party, Problem, TradeKey};
use rand::CryptoRng;

use super::{Command, Node, Step};
use crate::Topic;
use crate::desk::Cancelling;

pub struct Cancellation {
    party: Party,
    key: TradeKey,
    /// Until the node has read past this, what was last sent may yet be sequenced.
    sent_until: Option<Offset>,
}

impl Cancellation {
    pub fn new(party: Party, key: TradeKey) -> Self {
        Self { party, key, sent_until: None }
    }
}

impl Command for Cancellation {
    type Answer = InstructionStatus;

    fn topic(&self) -> Topic {
        Topic::Trade(self.key.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent_until.is_some()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: &mut impl CryptoRng,
    ) -> Result<Step<InstructionStatus>, Problem> {
        let (cancelling, offset) =
            node.ask(|desk| Ok((desk.cancel(&self.party, &self.key)?, desk.offset())))?;
        match cancelling {
            Cancelling::Done(status) => return Ok(Step::Done(*status)),
            Cancelling::Send(submission) if self.sent_until.is_none_or(|it| it <= offset) => {
                let expires_at = submission.expires_at;
                self.sent_until = None;
                node.send(submission)?;
                self.sent_until = Some(expires_at);
            }
            Cancelling::Send(_) | Cancelling::AwaitsOutcome => {}
        }
        Ok(Step::WaitingAt(offset))
    }
}
