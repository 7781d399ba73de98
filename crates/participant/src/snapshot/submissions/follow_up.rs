//! The messages that a node sends for an instruction with no client there, one for each [`Chore`].
//!
//! Twins make the same ones under the same tags, so the sequencer takes only one of each.

use std::time::Duration;

use ledger::{Coordination, Instruction, Offset, Party, Term};
use rand::CryptoRng;
use stream::{Class, Submission, Work};

use crate::matching::{Chore, Dossier, may_be_dropped};
use crate::notice::{Notice, SharedLegs, Word};
use crate::overload::Reports;
use crate::snapshot::{Answer, Desk};

impl Desk<'_> {
    /// `None` if the chore cannot be done after all.
    pub(crate) fn do_chore(
        &self,
        dossier: &Dossier,
        chore: Chore,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<(Submission, Work)>> {
        Ok(match (chore, &dossier.side) {
            (Chore::Assemble, _) => {
                self.attempt(dossier, rng)?.map(|it| (it, Work::Promised(Duration::ZERO)))
            }
            (Chore::Recall, _) => Some((self.word(dossier, Word::Recall)?, Work::Unpaced)),
            (Chore::Release, Some(side)) => Some((self.turn(side, dossier, rng)?, Work::Unpaced)),
            (Chore::Allege, Some(side)) => {
                let work = if dossier.life.term.retries() { Work::Preparing } else { Work::New };
                Some((self.allege(side, dossier)?, work))
            }
            (_, None) => None,
        })
    }

    /// To the coordinator's own core, and to the sides that it concerns.
    pub(crate) fn word(
        &self,
        dossier @ Dossier { case, life, .. }: &Dossier,
        word: Word,
    ) -> Answer<Submission> {
        let mut sides = life.coordinates.clone().unwrap_or_default();
        if let Word::Recall = word {
            sides = may_be_dropped(self.db, self.context, &case.1, &sides, self.offset)?;
            sides.extend(dossier.unheard_sides(&life.waiting_for).cloned());
        }
        self.tell_sides(&case.1, sides.iter().chain([&case.0]), word)
    }

    pub(crate) fn report_overload(&self, reports: Reports, seen_at: Offset) -> Answer<Submission> {
        let report = self.note_to_self(
            Notice::Overload { reports: reports.clone(), seen_at },
            &("overload", reports, self.offset),
            Offset::MAX,
        )?;
        // Like a vote, it must pass the new work that is being held up, and must not be shed with it.
        Ok(Submission { class: Class::Finishes, ..report })
    }

    /// Has the core look again at a case whose funds, or whose standing in the registry, have changed.
    pub(crate) fn recount(&self, Dossier { case, life, .. }: &Dossier) -> Answer<Submission> {
        let notice = Notice::Turn { party: case.0.clone(), key: case.1.clone(), release: None };
        Ok(self.note_to_self(notice, &("recount", case, self.offset), life.term.end())?)
    }

    fn attempt(&self, dossier: &Dossier, rng: &mut impl CryptoRng) -> Answer<Option<Submission>> {
        let (key, life) = (dossier.case.1.clone(), &dossier.life);
        let coordination =
            Coordination { key, sides: life.coordinates.clone().unwrap_or_default() };
        Ok(self.assemble(&coordination, life.term, rng)?.map(|request| {
            // The first has the id's own tag, so that it cannot cross a trade under mandates.
            let later =
                life.attempts.last().map(|last| ("attempt", &coordination.key, last.requested_at));
            let once = later.map(|subject| self.once_tag(&subject)).or(request.once);
            Submission { expires_at: self.send_by(request.expires_at), once, ..request }
        }))
    }

    fn turn(
        &self,
        side: &Instruction,
        dossier: &Dossier,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        let (Dossier { case, life, .. }, release) = (dossier, Some(self.release()));
        let notice = Notice::Turn { party: case.0.clone(), key: case.1.clone(), release };
        // A coordinator's node always has room for a brief one, and knows of no coordination that fails at once.
        let term = match life.term {
            Term::Once(end) => Term::Once(end.min(self.default_expiry())),
            waits => waits,
        };
        let notices = [(self.context.me(), notice), self.contribute(side, term, rng)?];
        let subject = ("release", case, life.attempts.len(), life.released, life.recalls);
        Ok(self.notices(notices, &subject, life.term.end())?)
    }

    /// Each counterparty is shown the legs between it and this party. A coordinator is shown none.
    fn allege(&self, side: &Instruction, dossier: &Dossier) -> Answer<Submission> {
        let (Instruction { party, key, sides, .. }, term) = (side, dossier.life.term);
        let share = |other: Party| {
            let legs = side.legs_with(&other);
            let asks = !legs.is_empty() && !dossier.heard.contains_key(&other);
            (other, SharedLegs { legs, names_sides: sides.is_some(), asks })
        };
        let notices = self.to_hosts(dossier.addressees(), |to| {
            let to = to.into_iter().map(share).collect();
            Notice::Allegement { from: party.clone(), key: key.clone(), term, to }
        })?;
        let subject = ("allegement", key, party, dossier.life.alleged_at);
        Ok(self.notices(notices, &subject, term.end())?)
    }
}
