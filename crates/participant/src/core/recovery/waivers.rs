//! How a node gives up the legs that governance has waived, and no others.
//!
//! A thief can make thousands of commits whose legs nobody has, so a waiver covers every request up to
//! its offset that was decided before it. The node has asked only about the first of those. So it first
//! *surveys* the other nodes, for many commits at once, and fetches each leg that one of them has. The
//! rest it gives up, in a notice to itself.
//!
//! **Invariant:** a node gives up legs of a commit only once every other participant has given what it has
//! of them, or has said that it has none. Silence is no answer, since a node may be down. The one exception
//! is a member that governance has suspended, which is given only so long.
//!
//! **Why it stays a function of the log:** a gap closes at the first such notice that covers it, if the
//! waiver then in force covers it too. The surveys decide only when that notice is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use commit::{Root, Roster};
use ledger::Offset;
use stream::{Delivery, MemberId};

use crate::core::recovery::missing_legs::Gap;
use crate::{CommitOffsets, Context, Notice, SurveyId};

/// The most commits in one survey.
pub const MAX_SURVEYED: usize = 1024;
const REPEAT_AFTER: Duration = Duration::from_secs(2);
/// How long a suspended member may take to answer a survey.
const SURVEY_FOR: Duration = Duration::from_secs(6);
/// And to give a leg that it says it has. Its largest answer silences it for less.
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
    /// The surveys that include the held commit.
    lists: BTreeMap<SurveyId, Vec<CommitOffsets>>,
    /// When the first of those was sequenced, and the last commit that all of them include.
    common: Option<(Offset, Offset)>,
    /// For each member that has answered, the first commit from the held one on of which it may have a leg.
    claims: BTreeMap<MemberId, Offset>,
    /// Suspended members that have let their time pass. They are not waited for again.
    defaulters: BTreeSet<MemberId>,
}

/// A held node's reading of the log, as far as waivers go.
pub struct Survey {
    held: CommitOffsets,
    /// That commit, and the verdicts that follow it.
    decided: Vec<CommitOffsets>,
    pub last_request: Offset,
    me: MemberId,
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
    directory_size: usize,
}

impl GivenUp {
    /// Whether a search for its legs would find none.
    pub fn covers(&self, gap: &Gap, context: &Context) -> bool {
        self.waiver.covers(gap.offsets())
            && (self.from..=self.through).contains(&gap.committed_at)
            && !gap.roots.iter().any(|root| self.offered.contains(&root.0.0))
            && self.directory_size == context.directory.size()
    }
}

impl Survey {
    pub fn new(held: CommitOffsets, me: MemberId) -> Self {
        Self {
            held,
            decided: vec![held],
            last_request: held.requested_at,
            me,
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

    pub fn into_given_up(self, directory_size: usize) -> Option<GivenUp> {
        let (waiver, through, offered) = (self.waiver?, self.given_up_through?, self.offered?);
        Some(GivenUp { waiver, from: self.held.committed_at, through, offered, directory_size })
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
        let last = list[list.len() - 1].committed_at;
        let (_, through) = self.findings.common.get_or_insert((at, last));
        *through = last.min(*through);
        self.findings.lists.insert(SurveyId::of(&list), list);
    }

    pub fn on_claim(&mut self, survey: SurveyId, bits: &[u8], delivery: &Delivery) {
        let Some(list) = self.findings.lists.get(&survey) else { return };
        let may_have =
            |index: usize| bits.get(index / 8).is_none_or(|it| it >> (index % 8) & 1 == 1);
        let mut claim = self.held.committed_at;
        for (index, commit) in list.iter().enumerate().skip_while(|(_, it)| **it != self.held) {
            if may_have(index) {
                claim = commit.committed_at;
                break;
            }
            claim = Offset(commit.committed_at.0.saturating_add(1));
        }
        let latest = self.findings.claims.entry(delivery.sender).or_default();
        *latest = claim.max(*latest);
    }

    pub fn on_given_up(&mut self, through: Offset, defaulters: BTreeSet<MemberId>) {
        self.findings.defaulters.extend(defaulters);
        if self.held.committed_at <= through && self.waiver.is_some_and(|it| it.covers(self.held)) {
            self.given_up_through = Some(through);
        }
    }

    /// Whether the log has a survey that includes the held commit.
    pub fn has_begun(&self) -> bool {
        self.findings.common.is_some()
    }

    /// The survey, if a waiver covers the held commit.
    pub fn question(&self) -> Option<Notice> {
        let waiver = self.waiver_in_force()?;
        let covered = self.decided.iter().copied().take_while(|it| waiver.covers(*it));
        Some(Notice::LegsSurvey(covered.collect()))
    }

    /// The members that keep a waiver from taking effect.
    pub fn awaited(&self, roster: &Roster) -> Vec<MemberId> {
        let claims = self.claims(roster).filter(|_| self.waiver_in_force().is_some());
        let owing =
            claims.filter(|(by, at)| *at == self.held.committed_at && !self.givers.contains(by));
        owing.map(|(member, _)| member).collect()
    }

    /// The notice that gives up, if it is due.
    pub fn give_up(&mut self, now: Offset, roster: &Roster) -> Option<Notice> {
        let (surveyed_at, surveyed_through) = self.findings.common?;
        self.waiver_in_force().filter(|_| self.send_at <= now)?;
        let asking_since = *self.asking_since.get_or_insert(now);
        let has_defaulted = |member: &MemberId| {
            let due = match self.findings.claims.contains_key(member) {
                true => asking_since.plus(PATIENCE),
                false => surveyed_at.plus(SURVEY_FOR),
            };
            roster.is_suspended(*member) && due <= now
        };
        let defaulters = BTreeSet::from_iter(self.awaited(roster));
        if !defaulters.iter().all(has_defaulted) {
            return None;
        }
        let claims = self.claims(roster).filter(|(member, _)| !defaulters.contains(member));
        let unclaimed = claims.map(|(_, at)| Offset(at.0 - 1));
        let through = unclaimed.fold(surveyed_through, Offset::min).max(self.held.committed_at);
        self.send_at = now.plus(REPEAT_AFTER);
        Some(Notice::LegsGivenUp { through, defaulters })
    }

    fn waiver_in_force(&self) -> Option<Waiver> {
        self.waiver.filter(|it| it.covers(self.held))
    }

    /// Each member that still counts, with the first commit of which it may have a leg.
    fn claims(&self, roster: &Roster) -> impl Iterator<Item = (MemberId, Offset)> {
        let Findings { claims, defaulters, .. } = &self.findings;
        let counts = |it: &&MemberId| !(defaulters.contains(it) && roster.is_suspended(**it));
        let claim =
            |it: &MemberId| (*it, claims.get(it).copied().unwrap_or(self.held.committed_at));
        let participants = roster.members.range(MemberId::FIRST_PARTICIPANT..).map(|(it, _)| it);
        participants.filter(|it| **it != self.me).filter(counts).map(claim)
    }
}
