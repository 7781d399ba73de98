//! How the ledger took its load: second by second, and member by member.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::rows::{ratio, rounded};
use super::timeline::Timeline;
use crate::trace::World;

/// Of fewer fundable trades, a member's share says little.
const MIN_MEMBER_TRADES: usize = 100;

/// The trades that fell due in one second. A wait is `None` if it is infinite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Second {
    pub offered: usize,
    pub fundable: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// The trades that one participant's parties submitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Member {
    pub offered: usize,
    pub fundable: usize,
    /// At least once.
    pub turned_away: usize,
    pub goodput_per_s: f64,
    pub fundable_within_1s_share: Option<f64>,
}

/// A last second that is less than nine tenths there is left out, as its rate would mislead.
pub fn by_second(timeline: &Timeline) -> Vec<Second> {
    let seconds = timeline.rows.last().map_or(0, |last| (last.due_ms / 1e3 + 0.1) as u32);
    let second = |second| {
        let time_ms = f64::from(second) * 1e3..f64::from(second + 1) * 1e3;
        let waits = timeline.waits(&time_ms, &[]);
        let [p50_ms, p99_ms] = [waits.p50, waits.p99].map(|it| it.is_finite().then_some(it));
        let offered = timeline.offered.per_second(&time_ms) as usize;
        Second { offered, fundable: waits.trades, p50_ms, p99_ms }
    };
    (0..seconds).into_par_iter().map(second).collect()
}

pub fn members(world: &World, timeline: &Timeline, seconds: f64) -> BTreeMap<String, Member> {
    let mut counts = vec![(Member::default(), 0, 0); world.participants().len()];
    for row in timeline.rows.iter() {
        let (member, prompt, fundable_prompt) = &mut counts[row.submitted_at.index()];
        member.offered += 1;
        member.fundable += usize::from(row.is_fundable());
        member.turned_away += usize::from(row.first_turned_away_ms.is_finite());
        *prompt += u32::from(row.is_prompt());
        *fundable_prompt += u32::from(row.is_prompt() && row.is_fundable());
    }
    let members = world.participants().iter().zip(counts).filter(|(_, it)| it.0.offered > 0);
    let named = members.map(|(participant, (mut member, prompt, fundable_prompt))| {
        member.goodput_per_s = rounded(f64::from(prompt) / seconds);
        member.fundable_within_1s_share = ratio(fundable_prompt.into(), member.fundable);
        (participant.name.clone(), member)
    });
    named.collect()
}

/// The member with the lowest share of its fundable trades committed within a second.
pub fn worst_served(members: &BTreeMap<String, Member>) -> Option<(&str, f64)> {
    let judged = members.iter().filter(|(_, member)| member.fundable >= MIN_MEMBER_TRADES);
    let shares = judged.filter_map(|(name, it)| Some((&**name, it.fundable_within_1s_share?)));
    shares.min_by(|a, b| a.1.total_cmp(&b.1))
}
