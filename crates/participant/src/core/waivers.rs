//! How a node gives up the legs that governance has waived, and no others.
//!
//! A thief can make thousands of commits whose legs nobody has, so a waiver covers every request up to
//! its offset that was decided before it. The node has asked only about the first of those. So it first
//! *surveys* the other nodes, for many commits at once, and waits for each leg that one of them says it
//! has. The rest it gives up, in a notice to itself.
//!
//! **Why it stays a function of the log:** a gap closes at the first such notice that covers it, if the
//! waiver then in force covers it too. The surveys decide only when that notice is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use commit::Root;
use ledger::Offset;
use seal::Directory;
use stream::{Delivery, MemberId};

use super::missing_legs::Gap;
use crate::{CommitOffsets, Context, Notice};

/// The most commits in one survey.
pub const MAX_SURVEYED: usize = 1024;
const REPEAT_AFTER: Duration = Duration::from_secs(2);
/// A node that has not answered a survey which was repeated for so long has none of its legs.
const SURVEY_FOR: Duration = Duration::from_secs(6);
/// How long a node that says it has a leg may take to give it. Its largest answer silences it for less.
const PATIENCE: Duration = Duration::from_secs(330);
/// With more trees on offer than this, each later gap is searched for by itself.
const MAX_OFFERED: usize = 1 << 16;

#[derive(Clone, Copy)]
struct Waiver {
    through: Offset,
    /// When it was sequenced. It covers no later commit, whatever offset it names.
    at: Offset,
}

impl Waiver {
    fn covers(self, commit: CommitOffsets) -> bool {
        commit.requested_at <= self.through && commit.committed_at < self.at
    }
}

/// What the log has shown of the surveys under the latest waiver.
#[derive(Default)]
struct Findings {
    /// The surveys that include the held commit, by their first.
    lists: BTreeMap<Offset, Vec<CommitOffsets>>,
    /// When the first of those was sequenced, and the last commit that all of them include.
    common: Option<(Offset, Offset)>,
    is_complete: bool,
    /// The first commit, from the held one on, of which each member says that it has a leg.
    claims: BTreeMap<MemberId, Offset>,
    /// Those that have said so of an earlier commit, and never gave it. They are not waited for again.
    defaulters: BTreeSet<MemberId>,
}

/// A held node's reading of the log, as far as waivers go.
pub struct Survey {
    held: CommitOffsets,
    /// That commit, and the verdicts that follow it.
    decided: Vec<CommitOffsets>,
    pub last_request: Offset,
    waiver: Option<Waiver>,
    findings: Findings,
    /// The members that have given legs of the held commit.
    givers: BTreeSet<MemberId>,
    /// The trees of which any legs have been offered, unless they are too many.
    offered: Option<BTreeSet<[u8; 32]>>,
    given_up_through: Option<Offset>,
    asking_since: Option<Offset>,
    send_at: Offset,
}

/// Gaps that one search has shown to be closed, so that the node need not read ahead for each.
pub struct GivenUp {
    waiver: Waiver,
    from: Offset,
    pub through: Offset,
    offered: BTreeSet<[u8; 32]>,
    /// Under another directory, an offer could be of another tree.
    directory: Arc<Directory>,
}

impl GivenUp {
    /// Whether a search for its legs would find none.
    pub fn covers(&self, gap: &Gap, context: &Context) -> bool {
        self.waiver.covers(gap.offsets())
            && (self.from..=self.through).contains(&gap.committed_at)
            && !gap.roots.iter().any(|root| self.offered.contains(&root.0.0))
            && self.directory == context.directory
    }
}

impl Survey {
    pub fn new(held: CommitOffsets) -> Self {
        Self {
            held,
            decided: vec![held],
            last_request: held.requested_at,
            waiver: None,
            findings: Findings::default(),
            givers: BTreeSet::new(),
            offered: Some(BTreeSet::new()),
            given_up_through: None,
            asking_since: None,
            send_at: Offset::ZERO,
        }
    }

    pub fn has_given_up(&self) -> bool {
        self.given_up_through.is_some()
    }

    pub fn into_given_up(self, directory: Arc<Directory>) -> Option<GivenUp> {
        let (waiver, through, offered) = (self.waiver?, self.given_up_through?, self.offered?);
        Some(GivenUp { waiver, from: self.held.committed_at, through, offered, directory })
    }

    pub fn on_verdict(&mut self, commit: CommitOffsets) {
        self.last_request = self.last_request.max(commit.requested_at);
        if self.decided.len() < MAX_SURVEYED {
            self.decided.push(commit);
        }
    }

    pub fn on_waiver(&mut self, through: Offset, at: Offset) {
        (self.waiver, self.findings) = (Some(Waiver { through, at }), Findings::default());
        (self.asking_since, self.send_at) = (None, Offset::ZERO);
    }

    pub fn on_offer(&mut self, root: Root, giver: Option<MemberId>) {
        self.givers.extend(giver);
        self.offered.iter_mut().for_each(|offered| _ = offered.insert(root.0.0));
        self.offered.take_if(|offered| offered.len() > MAX_OFFERED);
    }

    /// The node's own survey has come back from the log.
    pub fn on_survey(&mut self, list: Vec<CommitOffsets>, at: Offset) {
        if !list.contains(&self.held) || list.len() > MAX_SURVEYED {
            return;
        }
        let (first, last) = (list[0].committed_at, list[list.len() - 1].committed_at);
        let (since, through) = self.findings.common.get_or_insert((at, last));
        *through = last.min(*through);
        self.findings.is_complete |= since.plus(SURVEY_FOR) <= at;
        let longest = self.findings.lists.entry(first).or_default();
        if longest.len() < list.len() {
            *longest = list;
        }
    }

    pub fn on_claim(&mut self, first: Offset, bits: &[u8], delivery: &Delivery) {
        let has = |index: usize| bits.get(index / 8).is_some_and(|it| it >> (index % 8) & 1 == 1);
        let list = self.findings.lists.get(&first).into_iter().flatten().enumerate();
        let mut claimed = list.filter(|(index, _)| has(*index)).map(|(_, it)| it.committed_at);
        if let Some(at) = claimed.find(|at| *at >= self.held.committed_at) {
            let earliest = self.findings.claims.entry(delivery.sender).or_insert(at);
            *earliest = at.min(*earliest);
        }
    }

    pub fn on_given_up(&mut self, through: Offset, defaulters: BTreeSet<MemberId>) {
        self.findings.defaulters.extend(defaulters);
        if self.held.committed_at <= through && self.waiver.is_some_and(|it| it.covers(self.held)) {
            self.given_up_through = Some(through);
        }
    }

    /// The survey, or else the notice that gives up, if either is due.
    pub fn next(&mut self, now: Offset) -> Option<Notice> {
        let waiver = self.waiver.filter(|it| it.covers(self.held) && self.send_at <= now)?;
        let asking_since = *self.asking_since.get_or_insert(now);
        let Findings { common, is_complete, claims, defaulters, .. } = &self.findings;
        let notice = match common.filter(|_| *is_complete) {
            None => {
                let covered = self.decided.iter().copied().take_while(|it| waiver.covers(*it));
                Notice::LegsSurvey(covered.collect())
            }
            Some((_, surveyed_through)) => {
                let held = self.held.committed_at;
                let claims = claims.iter().filter(|(member, _)| !defaulters.contains(member));
                let owing =
                    claims.clone().filter(|(by, at)| **at == held && !self.givers.contains(by));
                let defaulters = BTreeSet::from_iter(owing.map(|(member, _)| *member));
                if !defaulters.is_empty() && now < asking_since.plus(PATIENCE) {
                    return None;
                }
                let unclaimed = claims.map(|(_, at)| Offset(at.0 - 1));
                let through = unclaimed.fold(surveyed_through, Offset::min).max(held);
                Notice::LegsGivenUp { through, defaulters }
            }
        };
        self.send_at = now.plus(REPEAT_AFTER);
        Some(notice)
    }
}
