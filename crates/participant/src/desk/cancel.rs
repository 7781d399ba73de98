//! Cancelling an instruction. The log's order decides between a cancellation and a request.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Code, InstructionState, InstructionStatus, Offset, Party, Problem, Term, TradeKey};
use stream::{MemberId, Submission};

use super::dossier::Dossier;
use super::instructions::unknown;
use super::{Answer, Desk};
use crate::Notice;
use crate::schema::BARRIERS;

pub enum Cancelling {
    /// The instruction can never settle.
    Done(Box<InstructionStatus>),
    /// It may be sent any number of times.
    Send(Submission),
    /// The cancellation came during an attempt. It holds if that aborts.
    AwaitsOutcome,
}

impl Desk<'_> {
    /// Call this at first, and whenever the trade has been touched, until it is done or fails.
    pub(crate) fn cancel(&self, party: &Party, key: &TradeKey) -> Answer<Cancelling> {
        self.check_hosts(party)?;
        key.check_is_no_attempt()?;
        let dossier = self.dossier(&(party.clone(), key.clone()))?;
        let is_sequenced = dossier.cancelled_at().is_some();
        Ok(match (dossier.fate(self.offset), dossier.term()) {
            // Without a settle-by time it could be given again, until a cancellation closes the id.
            (Some(InstructionState::Expired), Some(term)) if dossier.claim.is_none() => {
                Cancelling::Send(self.cancellation(&dossier, term)?)
            }
            (Some(InstructionState::Cancelled | InstructionState::Expired), _) => {
                Cancelling::Done(self.instruction(party, key, &|_| false)?.into())
            }
            (Some(InstructionState::InFlight), _) if is_sequenced => Cancelling::AwaitsOutcome,
            (Some(InstructionState::InFlight), Some(Term::SettleBy(end))) if self.offset < end => {
                Cancelling::Send(self.cancellation(&dossier, Term::SettleBy(end))?)
            }
            (Some(InstructionState::InFlight), _) if dossier.claim.is_some() => {
                Cancelling::AwaitsOutcome
            }
            (Some(state), _) => {
                let what = format!("The instruction is {}", state.as_str());
                return Err(Problem::new(Code::TooLate, what).into());
            }
            (None, Some(term)) => Cancelling::Send(self.cancellation(&dossier, term)?),
            (None, None) => return Err(unknown(party, key).into()),
        })
    }

    pub(crate) fn barrier(&self, nonce: u64, key: Option<TradeKey>) -> Answer<Submission> {
        let notice = Notice::Barrier { nonce, key };
        Ok(self.note_to_self(notice, &("barrier", nonce, self.offset), Offset::MAX)?)
    }

    pub(crate) fn has_passed_barrier(&self, nonce: u64) -> Answer<bool> {
        Ok(BARRIERS.get(self.db, &())?.is_some_and(|nonces| nonces.contains(&nonce)))
    }

    fn cancellation(&self, dossier: &Dossier, term: Term) -> Answer<Submission> {
        let (Dossier { party, key, .. }, directory) = (dossier, &self.context.directory);
        let mut told = BTreeSet::from([&key.submitter]);
        told.extend(dossier.coordination.iter().flat_map(|it| &it.sides));
        if let Some(side) = &dossier.side {
            told.extend(side.instruction.counterparties());
            for leg in side.instruction.legs.iter().filter(|leg| leg.sender == *party) {
                told.insert(directory.issuer(&leg.instrument)?);
            }
        }
        let mut by_host = BTreeMap::<MemberId, BTreeSet<Party>>::new();
        by_host.entry(self.context.me()).or_default();
        for other in told {
            by_host.entry(directory.host(other)?).or_default().insert(other.clone());
        }
        let notices = by_host.into_iter().map(|(host, to)| {
            (host, Notice::Cancellation { from: party.clone(), key: key.clone(), term, to })
        });
        let expires_at = if term.retries() { term.end() } else { Offset::MAX };
        Ok(self.notices(notices, &("cancellation", key, party, term), expires_at)?)
    }
}
