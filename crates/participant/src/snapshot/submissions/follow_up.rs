//! The messages that a node sends for an instruction with no client there, one for each [`FollowUp`].
//!
//! Twins make the same ones under the same tags, so the sequencer takes only one of each.

use std::time::Duration;

use ledger::{Code, Coordination, Instruction, Offset, Problem};
use rand::CryptoRng;
use stream::{Class, Submission, Work};

use crate::CallError;
use crate::matching::{FollowUp, MatchState, may_be_dropped};
use crate::notice::{CoordinatorSignal, Notice};
use crate::overload::Reports;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::Timing;

impl LedgerSnapshot<'_> {
    /// `None` if the follow-up cannot be done after all.
    pub(crate) fn do_chore(
        &self,
        match_state: &MatchState,
        follow_up: FollowUp,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<(Submission, Work)>> {
        Ok(match (follow_up, &match_state.side) {
            (FollowUp::Assemble, _) => {
                let is_direct = match_state.pays_directly()
                    || match_state.life.released.is_none()
                        && match_state.spares_its_release(self.context);
                let own = match_state.least_side().filter(|_| is_direct);
                match self.attempt(match_state, own.as_deref(), rng) {
                    // Only its release can show the core that the sides make no trade.
                    Err(CallError::Problem(Problem {
                        code: Code::InstructionMismatch | Code::TooLarge,
                        ..
                    })) if own.is_some() && !match_state.pays_directly() => {
                        self.do_chore(match_state, FollowUp::Release, rng)?
                    }
                    attempt => attempt?.map(|it| (it, Work::Promised(Duration::ZERO))),
                }
            }
            (FollowUp::Recall, _) => {
                Some((self.word(match_state, CoordinatorSignal::Recall)?, Work::Unpaced))
            }
            (FollowUp::TellTimeLimit, _) => {
                let word = CoordinatorSignal::TimeLimit(match_state.time_limit(self.context));
                Some((self.word(match_state, word)?, Work::Unpaced))
            }
            (FollowUp::TellConsent, _) => {
                Some((self.word(match_state, CoordinatorSignal::AllOptedIn)?, Work::Preparing))
            }
            (FollowUp::Release, Some(side)) => {
                Some((self.turn(side, match_state, rng)?, Work::Unpaced))
            }
            (FollowUp::Allege, Some(side)) => {
                let work =
                    if match_state.life.term.retries() { Work::Preparing } else { Work::New };
                Some((self.allege(side, match_state)?, work))
            }
            (_, None) => None,
        })
    }

    /// To the coordinator's own core, and to the sides that it concerns.
    pub(crate) fn word(
        &self,
        match_state @ MatchState { case, life, .. }: &MatchState,
        word: CoordinatorSignal,
    ) -> Answer<Submission> {
        let mut sides = life.coordinates.clone().unwrap_or_default();
        if let CoordinatorSignal::Recall = word {
            sides = may_be_dropped(self.db, self.context, &case.1, &sides, self.offset)?;
            sides.extend(
                match_state.unheard_sides(self.db, &life.waiting_for)?.into_iter().cloned(),
            );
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
        Ok(Submission { class: Class::Completion, ..report })
    }

    /// Has the core look again at a case whose funds have changed.
    pub(crate) fn recount(&self, MatchState { case, life, .. }: &MatchState) -> Answer<Submission> {
        let notice = Notice::Turn { party: case.0.clone(), key: case.1.clone(), release: None };
        Ok(self.note_to_self(notice, &("recount", case, self.offset), life.term.end())?)
    }

    /// The same for its suspensions.
    pub(crate) fn recheck(&self, MatchState { case, life, .. }: &MatchState) -> Answer<Submission> {
        let notice = Notice::Recheck { party: case.0.clone(), key: case.1.clone() };
        Ok(self.note_to_self(notice, &("recheck", case, self.offset), life.term.end())?)
    }

    /// The same for many, from format 8 on.
    pub(crate) fn rechecks(
        &self,
        cases: Vec<(ledger::Party, ledger::TradeKey)>,
    ) -> Result<Submission, Problem> {
        let subject = ("rechecks", cases.clone(), self.offset);
        self.note_to_self(Notice::Rechecks(cases), &subject, Offset::MAX)
    }

    /// The coordinator's `own` side goes straight in, with no release in the log.
    pub(crate) fn attempt(
        &self,
        match_state: &MatchState,
        own: Option<&Instruction>,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<Submission>> {
        let (key, life) = (match_state.case.1.clone(), &match_state.life);
        let coordination =
            Coordination { key, sides: life.coordinates.iter().flatten().cloned().collect() };
        let own = own.map(|side| (side, life.controls()));
        Ok(self.assemble(&coordination, life.term, own, rng)?.map(|request| {
            // The first has the id's own tag, so that it cannot cross a trade under mandates.
            let later =
                life.attempts.last().map(|last| ("attempt", &coordination.key, last.requested_at));
            let once = later.map(|subject| self.dedup_key(&subject)).or(request.once);
            Submission { expires_at: self.send_by(request.expires_at), once, ..request }
        }))
    }

    fn turn(
        &self,
        side: &Instruction,
        match_state: &MatchState,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        let (MatchState { case, life, .. }, release) = (match_state, Some(self.release()));
        let notice = Notice::Turn { party: case.0.clone(), key: case.1.clone(), release };
        let notices = match self.release_of_part(match_state, rng)? {
            Some(notices) => notices,
            None => vec![
                (self.context.me(), notice),
                self.contribute(side, (life.term, life.controls()), rng)?,
            ],
        };
        let extended_at = life.control.as_ref().map_or(Offset::ZERO, |it| it.extended_at);
        let subject =
            ("release", case, life.attempts.len(), life.released, life.recalls, extended_at);
        Ok(self.notices(notices, &subject, life.term.end())?)
    }

    fn allege(&self, side: &Instruction, match_state: &MatchState) -> Answer<Submission> {
        let life = &match_state.life;
        let timing = Timing::of(life.controls(), self.offset);
        let record = self.open_record(side, match_state, life.term, timing)?;
        let notices = self.payment_notice(side)?.into_iter().chain(record);
        let subject = ("allegement", &side.key, &side.party, life.alleged_at);
        Ok(self.notices(notices, &subject, life.term.end())?)
    }
}
