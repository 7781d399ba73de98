//! Amending an instruction, and waiting until the log has the amendment.
//!
//! A replica that lags may see a hold that its twin has lifted since. So it answers nothing until it has
//! read something that was sequenced after the call began: the amendment itself, or a read barrier.

use std::time::Duration;

use ledger::{Amendment, InstructionStatus, Offset, Party, Problem, TradeKey};
use rand::CryptoRng;
use stream::{Class, Work};

use super::{Command, Node, ReadBarrier, Step};
use crate::snapshot::Withdrawal;
use crate::snapshot::submissions::admission;
use crate::snapshot::submissions::amend::Amending;
use crate::{CallError, LedgerSnapshot, Topic};

pub struct Amend {
    party: Party,
    key: TradeKey,
    amendment: Amendment,
    /// The revision for which it was last sent, and until when that may yet be sequenced.
    sent: Option<(u32, Offset)>,
    barrier: ReadBarrier,
}

impl Amend {
    pub fn new(party: Party, key: TradeKey, amendment: Amendment) -> Self {
        Self { party, barrier: ReadBarrier::for_trade(&key), key, amendment, sent: None }
    }

    fn look(
        &mut self,
        snapshot: &LedgerSnapshot,
        rng: &mut impl CryptoRng,
    ) -> Result<Amending, CallError> {
        let barrier = Some(self.barrier.carried_nonce(rng));
        let found = snapshot.amend(&self.party, &self.key, &self.amendment, barrier)?;
        if let Amending::Send(_, revision) = found
            && self.amendment.hold != Some(true)
            && self.barrier.was_carrier_undone(self.sent.map(|it| it.0), revision, snapshot)?
        {
            let status = snapshot.instruction(&self.party, &self.key, &|_| false)?;
            return Ok(Amending::Done(status.into()));
        }
        if let (Amending::Send(..), None, Some(at)) = (&found, self.sent, self.amendment.settle_by)
        {
            snapshot.check_new_deadline(&self.party, &self.key, at)?;
        }
        Ok(found)
    }
}

impl Command for Amend {
    type Answer = InstructionStatus;

    fn topic(&self) -> Topic {
        Topic::Trade(self.key.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent.is_some() || self.barrier.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<InstructionStatus>, Problem> {
        let (found, offset, is_fresh) = node.ask(|snapshot| {
            let found = match self.look(snapshot, rng) {
                Err(CallError::Problem(problem)) => Err(problem),
                found => Ok(found?),
            };
            Ok((found, snapshot.offset(), self.barrier.has_passed(snapshot)?))
        })?;
        match found {
            Ok(Amending::Done(status)) if is_fresh => return Ok(Step::Done(*status)),
            Err(problem) if is_fresh => return Err(problem),
            Ok(Amending::Done(_)) | Err(_) => {
                let tag = node.ask(|it| Ok(it.instruction_tag(&self.party, &self.key)))?;
                if !node.is_sending(tag) {
                    self.barrier.send_if_due(offset, node, rng)?;
                }
            }
            Ok(Amending::Send(Withdrawal { whole, alone }, revision))
                if self
                    .sent
                    .is_none_or(|(sent_for, until)| sent_for != revision || until <= offset) =>
            {
                // A refusal would say that nothing of this call is on its way.
                if whole.class != Class::Urgent && !self.was_sent() {
                    node.admit(&whole, Work::Unpaced).map_err(|it| admission::refusal(it, rng))?;
                }
                let until = whole.expires_at;
                node.send(whole)?;
                self.sent = Some((revision, until));
                self.barrier.was_carried(offset);
                alone.map_or(Ok(()), |it| node.send(it))?;
            }
            Ok(Amending::Send(..) | Amending::AwaitsOutcome) => {}
        }
        Ok(Step::WaitingAt(offset))
    }
}
