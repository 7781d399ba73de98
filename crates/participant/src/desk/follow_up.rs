//! What a node does for an instruction with no client there: it *alleges* it to the counterparties,
//! *releases* an attempt once they agree and its own funds suffice, and, as coordinator, *assembles*
//! the attempt that all sides have released.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Coordination, Instruction, InstructionState, Offset, Party};
use rand::CryptoRng;
use stream::{MemberId, Submission, Work};

use super::dossier::Dossier;
use super::{Answer, Desk};
use crate::diary::ALLEGE_AFTER;
use crate::notice::{Notice, SharedLegs};
use crate::schema::{Case, Instructed};

/// A release is then renewed. Keys that are rotated go on counting for at least this long, so every
/// node can open the parcels of an attempt, and none falls behind in counting the attempts.
const RELEASE_LIFETIME: Duration = *seal::Change::OVERLAPS.start();
/// An outcome wakes its case. This is for a request that a hostile coordinator has dressed up.
const IN_FLIGHT_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) enum Next {
    /// Ever again.
    Nothing,
    /// For news of the case, or else until then.
    Wait(Offset),
    /// The same, or until the party's holdings change.
    WaitForFunds(Offset),
    Send(Submission, Work),
}

impl Desk<'_> {
    pub(crate) fn next_step(&self, case: &Case, rng: &mut impl CryptoRng) -> Answer<Next> {
        let dossier = self.dossier(case)?;
        let Some(term) = dossier.term() else { return Ok(Next::Nothing) };
        match dossier.fate(self.offset) {
            Some(InstructionState::InFlight) => {
                return Ok(Next::Wait(self.offset.plus(IN_FLIGHT_PATIENCE)));
            }
            Some(_) => return Ok(Next::Nothing),
            None => {}
        }
        if let Some(side) = dossier.side.as_ref().filter(|side| is_owed(side, &dossier)) {
            let (due, work) = match side.term.retries() {
                true => (side.filed_at, Work::Preparing),
                false => (side.filed_at.plus(ALLEGE_AFTER), Work::New),
            };
            return Ok(match self.offset < due {
                true => Next::Wait(due),
                false => Next::Send(self.allege(side, &dossier)?, work),
            });
        }
        let Some(trade) = dossier.next_trade().filter(|_| dossier.disagreements().is_empty())
        else {
            return Ok(Next::Wait(term.end()));
        };
        let mut until = term.end();
        if let Some(side) = &dossier.side {
            match self.released_until(&dossier)? {
                Some(end) => until = end,
                None if self.offset < dossier.rested_at() => {
                    return Ok(Next::Wait(dossier.rested_at()));
                }
                None if !self.shortfalls(&side.instruction)?.is_empty() => {
                    return Ok(Next::WaitForFunds(until));
                }
                None => {
                    let release = Instruction { key: trade, ..side.instruction.clone() };
                    let end = until.min(self.offset.plus(RELEASE_LIFETIME));
                    let notice = self.instruction_notice(&release, end, rng)?;
                    return Ok(Next::Send(notice, Work::Preparing));
                }
            }
        }
        if let Some(coordination) = &dossier.coordination {
            let attempt = Coordination { key: trade, sides: coordination.sides.clone() };
            if !attempt.sides.iter().any(|side| dossier.has_cancelled(side))
                && self.unready_sides(&attempt)?.is_empty()
                && let Some(request) = self.assemble(&attempt, term.end(), rng)?
            {
                let expires_at = self.send_by(request.expires_at);
                return Ok(Next::Send(Submission { expires_at, ..request }, Work::Prepared));
            }
        }
        Ok(Next::Wait(until))
    }

    /// Each counterparty is shown the legs between it and this party. A coordinator is shown none.
    fn allege(&self, side: &Instructed, dossier: &Dossier) -> Answer<Submission> {
        let Instruction { party, key, sides, .. } = &side.instruction;
        let mut others = side.instruction.counterparties();
        others.extend(Some(&key.submitter).filter(|coordinator| *coordinator != party));
        let mut by_host = BTreeMap::<MemberId, BTreeMap<Party, SharedLegs>>::new();
        by_host.entry(self.context.me()).or_default();
        for other in others {
            let legs = side.instruction.legs_with(other);
            let asks = !legs.is_empty() && !dossier.heard.contains_key(other);
            let share = by_host.entry(self.context.directory.host(other)?).or_default();
            share.insert(other.clone(), SharedLegs { legs, names_sides: sides.is_some(), asks });
        }
        let notices = by_host.into_iter().map(|(host, to)| {
            (
                host,
                Notice::Allegement { from: party.clone(), key: key.clone(), term: side.term, to },
            )
        });
        let subject = ("allegement", key, party, side.filed_at, side.alleged_at);
        Ok(self.notices(notices, &subject, side.term.end())?)
    }
}

/// Once, and once more for each counterparty that has since said that it has not heard.
fn is_owed(side: &Instructed, dossier: &Dossier) -> bool {
    side.alleged_at.is_none_or(|at| dossier.heard.values().any(|it| it.asks && at < it.at))
}
