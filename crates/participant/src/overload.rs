//! A heartbeat that records in the log where the node met overload, so that it is never shown as expiry.
//!
//! **Invariant:** an instruction fails for overload only if overload stood in the way of this very trade:
//! its attempt was held back, it queued for its turn, or a node that it needs was overloaded. Only reports
//! that were in the log before any reader could pass its settle-by time count, so it ends alike at every replica, and whenever it is asked about.
//!
//! A million instructions may be waiting, and under overload a message may be seconds late, so the node
//! cannot tell each that overload is what it waits for. The log records once a second where the overload
//! is, and an instruction whose time ends looks here for the nodes that it needs.
//!
//! The leader [marks](OverloadMark) the members that it knows to be overloaded. The node adds what its own
//! admission control meets. Its first report must win a race with the overload itself, so it is sent at
//! once, and is withdrawn if the overload turns out to be a hiccup, when the log is quick again.

mod endings;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ledger::{Offset, TradeState};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError, Transaction};
use stream::{
    Congestion, LASTING_OVERLOAD, LONGEST_AFTER_A_SIGN, MarkedOverload, MemberId, OverloadMark,
};

pub use self::endings::{
    end_of_instruction, end_of_offer, may_have_stopped, may_have_stopped_offer,
};
use crate::Context;
use crate::state::schema::{Bottleneck, Episode, OVERLOADS, PAST_OVERLOADS};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// How late a report may be. So it speaks for this long after it, and the first for as long before.
const MARGIN: Duration = Duration::from_secs(4);
/// Those who were turned away come back the later, the longer an overload has lasted. So it also
/// counts for half as long again, up to this.
const AFTERMATH: Duration = LONGEST_AFTER_A_SIGN.saturating_sub(MARGIN);
/// The first sign of an overload comes about this long after it has begun to hold trades up.
const UNNOTICED_FOR: Duration = Duration::from_millis(500);
/// After this long, the leader has marked an overload as lasting, unless it was a hiccup.
const ONSET: Duration = LASTING_OVERLOAD.saturating_add(Duration::from_millis(200));
/// The episodes of one bottleneck that share a row.
const REMEMBERED: usize = 64;
/// News of a further bottleneck waits this long after the last report, so that many share one.
const REPORTS_APART: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// The node meets an overload that counts from this time, which may still be to come.
    From(Offset),
    /// The one that was to count from this time has ended sooner.
    Withdrawn(Offset),
}

pub type Reports = Vec<(Bottleneck, Report)>;

/// What to report, and when. It goes by the log's time and not by the node's offset, which hardly moves
/// while an overloaded node falls behind.
#[derive(Default)]
pub struct Reporter {
    pub congestion: Congestion,
    heartbeats: BTreeMap<Bottleneck, Heartbeat>,
    next_at: Offset,
}

impl Reporter {
    /// With `is_queueing`, the node's own funded instructions are waiting for their turns.
    pub fn observe(&mut self, congestion: Congestion, is_queueing: bool, context: &Context) {
        let now = congestion.through;
        let members =
            congestion.paced.iter().copied().chain(congestion.is_own.then(|| context.me()));
        let mut met = BTreeMap::from_iter(members.map(|it| (Bottleneck::Member(it), now)));
        met.extend(congestion.is_held_up.then_some((Bottleneck::Admission, now)));
        if is_queueing {
            let members = context.keyring.roster().members.keys().copied();
            let silent = members.filter(|it| congestion.is_silent(*it)).map(Bottleneck::Silent);
            // The queue has been there for a while, so these count at once.
            met.extend(
                silent.chain([Bottleneck::Turns]).map(|it| (it, now.minus(LASTING_OVERLOAD))),
            );
        }
        met.keys().for_each(|it| _ = self.heartbeats.entry(*it).or_default());
        self.heartbeats.retain(|it, heartbeat| {
            heartbeat.observe(met.get(it).map(|since| *since..now));
            heartbeat.report().is_some()
        });
        self.congestion = congestion;
    }

    pub fn is_due(&self) -> bool {
        self.next_at <= self.congestion.through && self.heartbeats.values().any(Heartbeat::is_due)
    }

    /// All of them, whichever is due, so that they go on travelling together.
    pub fn reports(&self) -> Reports {
        self.heartbeats.iter().filter_map(|(it, beat)| Some((*it, beat.report()?))).collect()
    }

    pub fn were_sent(&mut self) {
        self.heartbeats.values_mut().for_each(Heartbeat::was_sent);
        self.next_at = self.congestion.through.plus(REPORTS_APART);
    }
}

/// Of one bottleneck.
#[derive(Default)]
struct Heartbeat {
    /// It ends at the log's latest time, as the link knows it.
    overload: Option<Range<Offset>>,
    /// What has been reported of an overload that has not yet lasted.
    provisional: Option<Offset>,
    next_at: Offset,
}

impl Heartbeat {
    fn observe(&mut self, overload: Option<Range<Offset>>) {
        let began = self.overload.as_ref().map_or(Offset::MAX, |it| it.start);
        self.overload = overload.map(|it| began.min(it.start)..it.end);
        self.provisional.take_if(|from| self.overload.as_ref().is_some_and(|it| it.end >= *from));
    }

    fn report(&self) -> Option<Report> {
        let from = self.overload.as_ref().map(|it| Report::From(it.start.plus(LASTING_OVERLOAD)));
        from.or(self.provisional.map(Report::Withdrawn))
    }

    fn is_due(&self) -> bool {
        self.overload.as_ref().map_or(self.provisional.is_some(), |it| self.next_at <= it.end)
    }

    fn was_sent(&mut self) {
        let Some(Range { start, end: now }) = self.overload else { return *self = Self::default() };
        let from = start.plus(LASTING_OVERLOAD);
        self.provisional = (from > now).then(|| self.provisional.unwrap_or(from));
        self.next_at = now.plus(REPORT_EVERY);
    }
}

pub fn note_mark(
    db: &mut Transaction,
    me: MemberId,
    mark: &OverloadMark,
    now: Offset,
) -> Result<(), StoreError> {
    for &MarkedOverload { member, since, seen_at } in &mark.members {
        let counts_from = since.minus(UNNOTICED_FOR).max(Offset(mark.after.0 + 1)).min(now);
        let from = since.plus(LASTING_OVERLOAD);
        if from <= now {
            let report = (Bottleneck::Member(member), Report::From(from));
            note_since(db, me, &[report], seen_at, counts_from, now)?;
            continue;
        }
        let onset = Bottleneck::Onset(member);
        let mut episodes = OVERLOADS.get(db, &onset)?.unwrap_or_default();
        if episodes.back().is_none_or(|last| last.from != from) {
            let until = since.plus(ONSET);
            episodes.push_back(Episode { from, counts_from, until, has_lasted: false });
            save(db, me, onset, episodes)?;
        }
    }
    Ok(())
}

pub fn note(
    db: &mut Transaction,
    me: MemberId,
    reports: &Reports,
    seen_at: Offset,
    now: Offset,
) -> Result<(), StoreError> {
    note_since(db, me, reports, seen_at, now, now)
}

/// It changes nothing about any time before `untold`, of which a client may have been told.
fn note_since(
    db: &mut Transaction,
    me: MemberId,
    reports: &[(Bottleneck, Report)],
    seen_at: Offset,
    untold: Offset,
    now: Offset,
) -> Result<(), StoreError> {
    let latest = seen_at.plus(LONGEST_AFTER_A_SIGN);
    for (bottleneck, report) in reports {
        let mut episodes = OVERLOADS.get(db, bottleneck)?.unwrap_or_default();
        match (*report, episodes.back_mut().filter(|it| untold <= it.until)) {
            (Report::Withdrawn(from), Some(last)) if last.from == from && !last.has_lasted => {
                last.until = Offset(now.0 - 1);
            }
            (Report::Withdrawn(_), _) => {}
            (Report::From(from), Some(_)) if from > now => {}
            (Report::From(_), Some(last)) => {
                (last.counts_from, last.has_lasted) = (last.counts_from.min(untold), true);
                let until = now.plus(MARGIN + AFTERMATH.min(now.since(last.from) / 2));
                last.until = last.until.max(until.min(latest));
            }
            (Report::From(from), None) => {
                episodes.push_back(Episode {
                    from,
                    counts_from: if from <= now { untold } else { from },
                    until: now.plus(MARGIN).min(latest),
                    has_lasted: from <= now,
                });
            }
        }
        episodes.retain(|it| it.counts_from <= it.until);
        save(db, me, *bottleneck, episodes)?;
    }
    Ok(())
}

/// An instruction's end is recorded. A refusal is not, so what decides its code is never forgotten.
fn save(
    db: &mut Transaction,
    me: MemberId,
    bottleneck: Bottleneck,
    mut episodes: VecDeque<Episode>,
) -> Result<(), StoreError> {
    for old in episodes.drain(..episodes.len().saturating_sub(REMEMBERED)) {
        // An earlier one that ends no sooner covers all of this one.
        if own_bottlenecks(me).any(|it| it == bottleneck)
            && first_past(db, bottleneck, old.until)?.is_none()
        {
            PAST_OVERLOADS.put(db, &(bottleneck, old.until), &old);
        }
    }
    OVERLOADS.put(db, &bottleneck, &episodes);
    Ok(())
}

/// Of those that end no sooner than that offset.
fn first_past(
    db: &dyn Read,
    bottleneck: Bottleneck,
    offset: Offset,
) -> Result<Option<Episode>, StoreError> {
    let first = PAST_OVERLOADS.resume(db, &bottleneck, Some(&(bottleneck, offset))).next();
    Ok(first.transpose()?.map(|(_, episode)| episode))
}

/// If one of these counted at that offset, about when the earliest began.
fn began(
    db: &dyn Read,
    bottlenecks: impl IntoIterator<Item = Bottleneck>,
    offset: Offset,
) -> Result<Option<Offset>, StoreError> {
    let mut beginnings = Vec::new();
    for bottleneck in bottlenecks {
        let latest = OVERLOADS.get(db, &bottleneck)?.unwrap_or_default();
        // A row is full before any goes from it. It shrinks only by a withdrawal of its last.
        let has_past = latest.len() >= REMEMBERED / 2;
        let past = if has_past { first_past(db, bottleneck, offset)? } else { None };
        let mut episodes = past.into_iter().chain(latest);
        let episode = episodes.find(|it| (it.counts_from..=it.until).contains(&offset));
        // When the whole ledger is starved, its first signs are as late as any report.
        let is_prompt = matches!(bottleneck, Bottleneck::Onset(it) if it != MemberId::SEQUENCER);
        let margin = if is_prompt { LASTING_OVERLOAD + UNNOTICED_FOR } else { MARGIN };
        beginnings.extend(episode.map(|it| it.from.minus(margin)));
    }
    Ok(beginnings.into_iter().min())
}

fn overloads_of(member: MemberId) -> [Bottleneck; 2] {
    [Bottleneck::Member(member), Bottleneck::Onset(member)]
}

/// All that could keep this node's sends out of the log.
fn own_bottlenecks(me: MemberId) -> impl Iterator<Item = Bottleneck> {
    [me, MemberId::SEQUENCER].into_iter().flat_map(overloads_of).chain([Bottleneck::Admission])
}

/// What has become of a trade that was not in the log by that offset, its expiry or settle-by time.
/// Nothing is known of such a trade, so all counts that could have kept this node's sends out.
pub fn missed(db: &dyn Read, me: MemberId, offset: Offset) -> Result<TradeState, StoreError> {
    let began = began(db, own_bottlenecks(me), offset)?;
    Ok(if began.is_some() { TradeState::Overloaded } else { TradeState::Refused })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a node whose offset does not move, by the tenth of a second in which they are sent.
    fn reports(lasts_tenths: u64) -> Vec<(u64, Report)> {
        let mut heartbeat = Heartbeat::default();
        let reports = (1..30).filter_map(|tenths| {
            let now = Offset::ZERO.plus(Duration::from_millis(100 * tenths));
            heartbeat.observe((tenths <= lasts_tenths).then_some(Offset::ZERO..now));
            let report = heartbeat.report().filter(|_| heartbeat.is_due())?;
            heartbeat.was_sent();
            Some((tenths, report))
        });
        reports.collect()
    }

    #[test]
    fn a_node_that_is_behind_reports_at_once_and_withdraws_only_a_hiccup() {
        let from = Offset::ZERO.plus(LASTING_OVERLOAD);
        assert_eq!(reports(25), [1, 11, 21].map(|tenths| (tenths, Report::From(from))));
        assert_eq!(reports(10), [(1, Report::From(from)), (11, Report::Withdrawn(from))]);
    }
}
