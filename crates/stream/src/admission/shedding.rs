//! Priority-based load shedding, as in WeChat's DAGOR: which trades a node refuses at an admission level.
//!
//! **Invariant.** Nodes that have been told the same levels refuse the same trades, and only trades that
//! need a member which has a level. It holds because a trade's rank is a hash of its id alone. The
//! hash is keyed by the leader's epoch, which no client is told, and changes with the log's time. So no
//! client can choose ids that always pass, and no id is refused for ever.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use crate::admission::{
    AdmissionError, AdmissionRequest, CALM_AFTER, LONGEST_AFTER_OVERLOAD, longest_retry,
};
use crate::wire::{Level, Status};
use crate::{DedupKey, LASTING_OVERLOAD, MemberId, Timestamp};

/// The sides of a trade that straddles a change may differ. Their clocks differ by a heartbeat, so
/// that is one trade in a hundred.
const ROTATE_EVERY: Duration = Duration::from_secs(8);
/// A high level counts as old from its start, so the calls that it stops are refused and not held. Those would
/// take all of their clients' places, and the calls that it admits would wait behind them.
const AGE_AT_THE_HIGHEST_LEVEL: Duration = Duration::from_secs(4);
/// That holds for any level of the ledger, and for a member's from this one.
const HIGH_LEVEL: u8 = 128;
/// Twice this many refusals are remembered at most. One that is forgotten passes for a first try.
const REFUSALS_PER_GENERATION: usize = 200_000;

#[derive(Default)]
pub(crate) struct Shedder {
    levels: Vec<Level>,
    key: [u8; blake3::KEY_LEN],
    /// By the member that was overloaded, the first and the last refusal of its latest overload.
    overloads: BTreeMap<MemberId, Range<Duration>>,
    /// The trades that have been refused, each with the member whose level did it, and the highest level that it has met. The newer
    /// generation comes first. They are never iterated.
    refused: [HashMap<DedupKey, Level>; 2],
}

impl Shedder {
    pub fn set_levels(&mut self, now: Duration, status: &Status) {
        self.levels.clone_from(&status.levels);
        self.overloads.retain(|_, it| now < it.end + LONGEST_AFTER_OVERLOAD);
        if self.overloads.is_empty() && !self.refused[0].is_empty() {
            self.refused = Default::default();
        }
        let period = status.time.since(Timestamp::ZERO).as_secs() / ROTATE_EVERY.as_secs();
        self.key[..8].copy_from_slice(&status.epoch);
        self.key[8..16].copy_from_slice(&period.to_le_bytes());
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.levels.iter().map(|level| level.member)
    }

    /// The highest level that a trade meets if it needs these members.
    pub fn level(&self, is_needed: impl Fn(MemberId) -> bool) -> Option<Level> {
        let levels = self.levels.iter().filter(|it| it.is_for_all() || is_needed(it.member));
        levels.max_by_key(|it| it.shed).copied()
    }

    /// Fails if calls have lately been refused for the sake of one of these members, or of the ledger.
    pub fn check_calm(&self, now: Duration, members: &[MemberId]) -> Result<(), AdmissionError> {
        let members = members.iter().chain([&MemberId::MEDIATOR, &MemberId::SEQUENCER]);
        let mut overloads = members.filter_map(|member| self.overloads.get(member));
        overloads.find(|it| now < it.end + 2 * CALM_AFTER).map_or(Ok(()), |overload| {
            let lasted = now.saturating_sub(overload.start);
            Err(AdmissionError::Overloaded(longest_retry(lasted, LONGEST_AFTER_OVERLOAD)))
        })
    }

    fn has_lasted(&self, member: MemberId) -> bool {
        self.overloads.get(&member).is_some_and(|it| it.end >= it.start + LASTING_OVERLOAD)
    }

    /// A retry is late already, so it gets only the room that first tries leave. Otherwise the backlog
    /// of an overload would begin the next. A hiccup leaves little, which must not wait behind work that can.
    ///
    /// A coordinator does not know the issuers that its trade needs. But it is usually a side too, and
    /// the level that refused its instruction then counts for its coordination.
    pub fn check(
        &mut self,
        now: Duration,
        call: &AdmissionRequest,
        has_room: impl FnOnce() -> bool,
    ) -> Result<(), AdmissionError> {
        let earlier = self.refused.iter().find_map(|it| it.get(&call.trade)).copied();
        let refused_for = earlier.map(|it| it.member);
        let level = self.level(|it| refused_for == Some(it) || call.recipients.contains(&it));
        let rank = || blake3::keyed_hash(&self.key, &call.trade.0).as_bytes()[0];
        let Level { member, shed } = match (level, refused_for) {
            (Some(level), Some(_)) => level,
            (Some(level), None) if rank() < level.shed => level,
            (None, Some(member)) if self.has_lasted(member) && !has_room() => {
                Level { member, shed: 0 }
            }
            _ => return Ok(()),
        };
        if self.refused[0].len() == REFUSALS_PER_GENERATION {
            self.refused[1] = std::mem::take(&mut self.refused[0]);
        }
        // A level falls long before its backlog has gone, and all of that must not then be asked back at once.
        let (present, shed) = (shed, shed.max(earlier.map_or(0, |it| it.shed)));
        self.refused[0].insert(call.trade, Level { member, shed });
        let overload = self.overloads.get(&member).filter(|it| now < it.end + CALM_AFTER);
        let began = overload.map_or(now, |it| it.start);
        self.overloads.insert(member, began..now);
        // A slight overload leaves a small backlog, which need not be spread over as long.
        let to_clear = LONGEST_AFTER_OVERLOAD * (8 + u32::from(shed)).min(128) / 128;
        let lasted = now.saturating_sub(began);
        // Where all are short of processors, early retries would soon be most of the work.
        let at_first = |shed: u8| AGE_AT_THE_HIGHEST_LEVEL * u32::from(shed) / 256;
        let age = match member {
            MemberId::SEQUENCER if lasted >= LASTING_OVERLOAD => 3 * lasted,
            MemberId::SEQUENCER => lasted.max(at_first(shed)),
            // This ebbs with the level, or the last that a burst has turned away would come back long after it.
            _ if shed >= HIGH_LEVEL => lasted + at_first(present),
            _ => lasted,
        };
        Err(AdmissionError::Overloaded(longest_retry(age, to_clear)))
    }
}
