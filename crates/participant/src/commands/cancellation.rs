//! Cancelling an instruction, and waiting until the log has decided whether that was in time.

use std::time::Duration;

use ledger::{InstructionStatus, Offset, Party, Problem, TradeKey};
use rand::CryptoRng;

use super::closing::Closing;
use super::{Command, Node, Step};
use crate::Topic;
use crate::snapshot::{Cancelling, Withdrawal};

pub struct Cancellation {
    party: Party,
    key: TradeKey,
    /// Until the node has read past this, what was last sent may yet be sequenced.
    sent_until: Option<Offset>,
    closing: Closing,
}

impl Cancellation {
    pub fn new(party: Party, key: TradeKey) -> Self {
        Self { party, key, sent_until: None, closing: Closing::default() }
    }
}

impl Command for Cancellation {
    type Answer = InstructionStatus;

    fn topic(&self) -> Topic {
        Topic::Trade(self.key.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent_until.is_some() || self.closing.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        _: &mut impl CryptoRng,
    ) -> Result<Step<InstructionStatus>, Problem> {
        let (cancelling, offset) =
            node.ask(|it| Ok((it.cancel(&self.party, &self.key)?, it.offset())))?;
        match cancelling {
            Cancelling::Done(status) => return Ok(Step::Done(*status)),
            Cancelling::Close(closure) => self.closing.send(closure, offset, node)?,
            Cancelling::Send(Withdrawal { whole, alone })
                if self.sent_until.is_none_or(|it| it <= offset) =>
            {
                let expires_at = whole.expires_at;
                self.sent_until = None;
                node.send(whole)?;
                self.sent_until = Some(expires_at);
                alone.map_or(Ok(()), |it| node.send(it))?;
            }
            Cancelling::Send(_) | Cancelling::AwaitsOutcome => {}
        }
        Ok(Step::WaitingAt(offset))
    }
}
