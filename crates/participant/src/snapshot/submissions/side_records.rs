//! Makes a side's [record](SideRecord), cut for each node to what that may see.

use std::collections::BTreeSet;

use ledger::{Instruction, Offset, Party, SettleFrom, Term, Until};
use stream::MemberId;

use crate::matching::MatchState;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::dates::Times;
use crate::state::legacy::dates::Format6;
use crate::state::schema::{FORMER_DEADLINES, Timing};
use crate::{Notice, OpenSide, SideRecord, SideState};

impl LedgerSnapshot<'_> {
    /// The record of an open `side` that has, or is about to have, this term and timing.
    pub(crate) fn open_record(
        &self,
        side: &Instruction,
        match_state: &MatchState,
        term: Term,
        mut timing: Timing,
    ) -> Answer<Vec<(MemberId, Notice)>> {
        let MatchState { case, life, .. } = match_state;
        SettleFrom { at: timing.settle_from, on: timing.settle_on } =
            self.start_of(match_state, timing)?;
        let released_until = self.released_until(match_state, term)?;
        let addressees = BTreeSet::from_iter(match_state.addressees().into_iter().cloned());
        let mut told = addressees.clone();
        if released_until > Offset::ZERO {
            told.extend(match_state.issuers(self.context).filter(|it| *it != case.0));
        }
        self.to_hosts(&told, |to| {
            let is_for_issuers = !to.is_empty()
                && !to.iter().any(|it| addressees.contains(it) || self.context.hosts(it));
            let open = match is_for_issuers {
                true => {
                    let timing =
                        Timing { as_of: timing.as_of, until: timing.until, ..Timing::default() };
                    OpenSide { timing, ..OpenSide::default() }
                }
                false => OpenSide {
                    timing,
                    names_sides: side.sides.is_some(),
                    allows_netting: life.allows_netting() && to.contains(&case.1.submitter),
                },
            };
            let share = |other: Party| {
                let legs = side.legs_with(&other);
                (other, legs)
            };
            let to = to.into_iter().map(share).collect();
            let record = SideRecord::new(case.clone(), term, SideState::Open(open), to);
            SideRecord { released_until, ..record }.into()
        })
    }

    /// A row from before format 7 whose day has moved may not have followed yet. The others would take its offset for a time.
    fn start_of(&self, side: &MatchState, timing: Timing) -> Answer<SettleFrom> {
        let from = SettleFrom { at: timing.settle_from, on: timing.settle_on };
        let undated = from.at.filter(|_| from.on.is_none() && side.life.term.retries());
        let old = undated.map(|_| Format6::if_filed_at(self.db, side.life.filed_at));
        let Some(old) = old.transpose()?.flatten() else { return Ok(from) };
        let times = Times { from: old.start(from)?, until: Until::Offset, deadline: Offset::MAX };
        let present = times.resolved(self.context, self.offset).from;
        Ok(if present.at == from.at { from } else { present })
    }

    pub(crate) fn cancelled_record(
        &self,
        match_state @ MatchState { case, life, .. }: &MatchState,
        told: &BTreeSet<Party>,
    ) -> Answer<Vec<(MemberId, Notice)>> {
        let released_until = self.released_until(match_state, life.term)?;
        self.to_hosts(told, |to| {
            let record = SideRecord::ended(case.clone(), life.term, SideState::Cancelled, to);
            SideRecord { until: life.controls().until.of_date(), released_until, ..record }.into()
        })
    }

    /// The latest deadline that the party has cut short, counting its change to this `term`. It is zero if none.
    fn released_until(
        &self,
        MatchState { case, life, .. }: &MatchState,
        term: Term,
    ) -> Answer<Offset> {
        let present = Some(life.term.end()).filter(|end| term.end() < *end);
        Ok(FORMER_DEADLINES.get(self.db, case)?.max(present).unwrap_or_default())
    }
}
