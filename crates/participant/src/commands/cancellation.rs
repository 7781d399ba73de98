//! Cancelling an instruction, and waiting until the log has decided whether that was in time.
//!
//! A replica that lags may not have read the instruction yet. So before it says that there is none,
//! it sends itself a read barrier through the log, and waits for that. The barrier could pass an
//! instruction that this replica keeps back for a reader that lags, so it goes only once that has gone.

use std::time::Duration;

use ledger::{Code, InstructionStatus, Offset, Party, Problem, TradeKey};
use rand::CryptoRng;

use super::{Command, Node, ReadBarrier, Step};
use crate::snapshot::{Cancelling, Withdrawal};
use crate::{CallError, Topic};

pub struct Cancellation {
    party: Party,
    key: TradeKey,
    /// Until the node has read past this, what was last sent may yet be sequenced.
    sent_until: Option<Offset>,
    barrier: ReadBarrier,
}

impl Cancellation {
    pub fn new(party: Party, key: TradeKey) -> Self {
        Self { party, barrier: ReadBarrier::for_trade(&key), key, sent_until: None }
    }
}

impl Command for Cancellation {
    type Answer = InstructionStatus;

    fn topic(&self) -> Topic {
        Topic::Trade(self.key.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent_until.is_some() || self.barrier.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<InstructionStatus>, Problem> {
        let (cancelling, offset) =
            node.ask(|snapshot| match snapshot.cancel(&self.party, &self.key) {
                Err(CallError::Problem(it))
                    if it.code == Code::UnknownInstruction
                        && !self.barrier.has_passed(snapshot)? =>
                {
                    Ok((None, snapshot.offset()))
                }
                cancelling => Ok((Some(cancelling?), snapshot.offset())),
            })?;
        let Some(cancelling) = cancelling else {
            let tag = node.ask(|snapshot| Ok(snapshot.instruction_tag(&self.party, &self.key)))?;
            if !node.is_sending(tag) {
                return self.barrier.wait(offset, node, rng);
            }
            return Ok(Step::WaitingAt(offset));
        };
        match cancelling {
            Cancelling::Done(status) => return Ok(Step::Done(*status)),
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
