//! The netting agent: it grows each proposal until every host has accepted it, and then collects the releases.
//!
//! **Invariant:** a member speaks only for its own parties, and names only trades in which it has one. Only a
//! coordinator's host settles who the sides are. So a hostile member spoils only the proposals that need it.
//!
//! A ring closes only if every host picks its link. So a few proposals *backtrack*: the trades of a host that
//! declines are struck, and the hosts that had counted on them choose again, while the others' choices stand.
//! So are the trades that need a [defaulter](super::defaulters), unless all of the proposal's do.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use commit::{Confirmers, MAX_BATCH_TRADES, MAX_SIDE_LEAVES};
use ledger::{Coordination, Offset, Party, TradeKey};
use seal::{BatchRelease, BatchTrade, Warrant};
use stream::MemberId;

use crate::netting_notice::{Answer, ProposalId, Prospect, Question};

/// Beyond this many proposals, each member is held to its [equal share](MIN_PROPOSALS_PER_MEMBER).
const MAX_PROPOSALS: usize = 1024;
const MIN_PROPOSALS_PER_MEMBER: usize = 4;
const MAX_PROPOSALS_PER_MEMBER: usize = 128;
/// So many proposals may backtrack at once, each of another member, and each may strike so many trades.
const MAX_BACKTRACKING: usize = 16;
const MAX_STRUCK: usize = 256;
/// A host is not told what was struck, and may choose it again. Each struck trade allows so many such answers.
const REPEATS_PER_STRUCK: usize = 2;

/// It gives a party's host, unless that is silent or suspended.
pub type HostOf<'a> = &'a dyn Fn(&Party) -> Option<MemberId>;

#[derive(Default)]
pub struct Agent {
    proposals: BTreeMap<ProposalId, Proposal>,
    counts: BTreeMap<MemberId, usize>,
    /// These have had all of their answers, and await their next questions.
    answered: BTreeSet<ProposalId>,
    /// The others are given up at these offsets.
    deadlines: BTreeSet<(Offset, ProposalId)>,
    /// Proposals may overlap while they grow, but only one collects the releases of a trade.
    claimed: BTreeSet<TradeKey>,
    backtracking: Backtracking,
}

/// The proposals that may backtrack, by sponsor.
#[derive(Default)]
struct Backtracking(BTreeMap<MemberId, ProposalId>);

impl Backtracking {
    /// Returns `None` if there is no room for it.
    fn admit(&mut self, sponsor: MemberId, id: ProposalId) -> Option<()> {
        if self.0.len() < MAX_BACKTRACKING {
            self.0.entry(sponsor).or_insert(id);
        }
        (self.0.get(&sponsor) == Some(&id)).then_some(())
    }
}

struct Proposal {
    sponsor: MemberId,
    trades: BTreeMap<TradeKey, ProposedTrade>,
    awaited: BTreeSet<MemberId>,
    deadline: Offset,
    wants_releases: bool,
    struck: BTreeSet<TradeKey>,
    repeats: usize,
    /// These hosts have lost a trade, and are to find a link in its place.
    choosing_again: BTreeSet<MemberId>,
    /// These have declined in this round.
    declined: BTreeSet<MemberId>,
}

#[derive(Default)]
struct ProposedTrade {
    sides: BTreeSet<Party>,
    /// The coordinator's host has named the sides.
    is_confirmed: bool,
    /// It has the host of each side and of the coordinator, and whether that has accepted for the party.
    parties: BTreeMap<Party, (MemberId, bool)>,
    confirmers: Confirmers,
    releases: Vec<BatchRelease>,
    warrant: Warrant,
}

impl ProposedTrade {
    fn needs(&self, member: &MemberId) -> bool {
        self.confirmers.contains(member) || self.parties.values().any(|(host, _)| host == member)
    }
}

impl Agent {
    pub fn has_questions(&self) -> bool {
        !self.answered.is_empty()
    }

    pub fn on_suggestion(
        &mut self,
        id: ProposalId,
        sponsor: MemberId,
        suggested: Vec<Prospect>,
        host_of: HostOf,
    ) {
        let is_full = self.proposals.len() >= MAX_PROPOSALS;
        let room = if is_full { MIN_PROPOSALS_PER_MEMBER } else { MAX_PROPOSALS_PER_MEMBER };
        let (trades, awaited, deadline, struck, repeats, choosing_again, declined) =
            Default::default();
        let mut proposal = Proposal {
            sponsor,
            trades,
            awaited,
            deadline,
            wants_releases: false,
            struck,
            repeats,
            choosing_again,
            declined,
        };
        let count = self.counts.entry(sponsor).or_default();
        if *count < room && proposal.accept(sponsor, suggested, host_of).is_some() {
            *count += 1;
            self.proposals.insert(id, proposal);
            self.answered.insert(id);
        }
    }

    /// Returns the trades of a batch, if these were the last releases that it lacked.
    pub fn on_answer(
        &mut self,
        id: ProposalId,
        host: MemberId,
        answer: Answer,
        host_of: HostOf,
    ) -> Option<Vec<BatchTrade>> {
        let proposal = self.proposals.get_mut(&id)?;
        // The agent's twin may have repeated an earlier question.
        let is_stale = proposal.wants_releases && matches!(answer, Answer::Accepted(_));
        if is_stale || !proposal.awaited.remove(&host) {
            return None;
        }
        let stands = match answer {
            Answer::Accepted(trades) => proposal.consider(host, trades, host_of),
            Answer::Declined
                if !proposal.wants_releases && !proposal.choosing_again.contains(&host) =>
            {
                proposal.declined.insert(host);
                self.backtracking.admit(proposal.sponsor, id)
            }
            Answer::Released(releases, warrants) if proposal.wants_releases => {
                proposal.keep(host, releases, warrants)
            }
            Answer::Released(..) | Answer::Declined => None,
        };
        match stands.and_then(|()| proposal.backtrack()) {
            Some(()) if !proposal.awaited.is_empty() => {}
            Some(()) if proposal.wants_releases => {
                return self.remove(id).map(Proposal::into_batch);
            }
            Some(()) => {
                self.deadlines.remove(&(proposal.deadline, id));
                self.answered.insert(id);
            }
            None => _ = self.remove(id),
        }
        None
    }

    /// Returns what each host is to be asked. The answers must come by the `deadline`.
    pub fn take_questions(
        &mut self,
        deadline: Offset,
        defaulters: &[MemberId],
    ) -> BTreeMap<MemberId, Vec<Question>> {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        while let Some(id) = self.answered.pop_first() {
            let proposal = self.proposals.get_mut(&id).expect("it stays until it is asked about");
            let risks = proposal.risks(defaulters);
            if !risks.is_empty()
                && (self.backtracking.admit(proposal.sponsor, id))
                    .and_then(|()| {
                        proposal.strike(|it| risks.iter().any(|member| it.needs(member)))
                    })
                    .is_none()
            {
                self.remove(id);
                continue;
            }
            let undecided = BTreeSet::from_iter(proposal.undecided_hosts());
            let wants_releases = undecided.is_empty();
            if wants_releases {
                if proposal.trades.keys().any(|key| self.claimed.contains(key)) {
                    self.remove(id);
                    continue;
                }
                self.claimed.extend(proposal.trades.keys().cloned());
            }
            for (host, cases) in proposal.cases_by_host() {
                if wants_releases || undecided.contains(&host) {
                    proposal.awaited.insert(host);
                    let coordinated = cases
                        .iter()
                        .filter(|(party, key)| wants_releases && *party == key.submitter);
                    let to_warrant = coordinated
                        .map(|(_, key)| (key.clone(), proposal.trades[key].confirmers.clone()))
                        .collect();
                    questions.entry(host).or_default().push(Question {
                        id,
                        cases,
                        wants_releases,
                        to_warrant,
                    });
                }
            }
            (proposal.wants_releases, proposal.deadline) = (wants_releases, deadline);
            self.deadlines.insert((deadline, id));
        }
        questions
    }

    pub fn give_up_overdue(&mut self, now: Offset) {
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline < now) {
            self.remove(id);
        }
    }

    fn remove(&mut self, id: ProposalId) -> Option<Proposal> {
        let proposal = self.proposals.remove(&id)?;
        self.counts.entry(proposal.sponsor).and_modify(|count| *count -= 1);
        self.deadlines.remove(&(proposal.deadline, id));
        self.backtracking.0.retain(|_, it| *it != id);
        if proposal.wants_releases {
            proposal.trades.keys().for_each(|key| _ = self.claimed.remove(key));
        }
        Some(proposal)
    }
}

impl Proposal {
    /// A host that needs no link in the place of a struck trade has lost what the proposal was to fund.
    fn consider(&mut self, host: MemberId, trades: Vec<Prospect>, host_of: HostOf) -> Option<()> {
        let keys = || trades.iter().map(|it| &it.coordination.key);
        if keys().any(|it| self.struck.contains(it)) {
            self.repeats += 1;
            return (self.repeats <= REPEATS_PER_STRUCK * self.struck.len()).then_some(());
        }
        if self.choosing_again.remove(&host) && keys().all(|it| self.trades.contains_key(it)) {
            return None;
        }
        self.accept(host, trades, host_of)
    }

    /// Once all have answered, this strikes what has been declined. It returns `None` if the proposal cannot stand.
    fn backtrack(&mut self) -> Option<()> {
        if !self.awaited.is_empty() || self.declined.is_empty() {
            return Some(());
        }
        let declined = std::mem::take(&mut self.declined);
        self.strike(|it| {
            it.parties.values().any(|(host, has_accepted)| !has_accepted && declined.contains(host))
        })
    }

    /// Those of the `defaulters` that some of its trades need, and others do not.
    fn risks(&self, defaulters: &[MemberId]) -> Vec<MemberId> {
        let needing = |member| self.trades.values().filter(|it| it.needs(member)).count();
        defaulters
            .iter()
            .filter(|it| (1..self.trades.len()).contains(&needing(it)))
            .copied()
            .collect()
    }

    /// The hosts that had counted on those trades are to choose again. It returns `None` if the proposal cannot stand.
    fn strike(&mut self, is_struck: impl Fn(&ProposedTrade) -> bool) -> Option<()> {
        let mut losers = BTreeSet::new();
        for (key, trade) in self.trades.extract_if(.., |_, it| is_struck(it)) {
            losers.extend(trade.parties.into_values().filter(|it| it.1).map(|(host, _)| host));
            self.struck.insert(key);
        }
        for (host, has_accepted) in self.trades.values_mut().flat_map(|it| it.parties.values_mut())
        {
            if losers.contains(host) {
                *has_accepted = false;
                self.choosing_again.insert(*host);
            }
        }
        (!self.choosing_again.is_empty() && self.struck.len() <= MAX_STRUCK).then_some(())
    }

    /// Returns `None` if the proposal cannot stand. An answer that stands has accepted something new,
    /// so no host can keep a proposal alive for ever.
    fn accept(&mut self, host: MemberId, trades: Vec<Prospect>, host_of: HostOf) -> Option<()> {
        let mut has_news = false;
        for Prospect { coordination: Coordination { key, sides }, confirmers } in trades {
            let trade = self.trades.entry(key.clone()).or_default();
            let coordinates = host_of(&key.submitter)? == host;
            let mut has_a_party = false;
            for party in sides.iter().chain([&key.submitter]) {
                let known = trade.parties.entry(party.clone()).or_insert((host_of(party)?, false));
                if known.0 == host {
                    has_a_party = true;
                    has_news |= !std::mem::replace(&mut known.1, true);
                }
            }
            if !has_a_party
                || coordinates && !trade.sides.is_subset(&sides)
                || trade.is_confirmed && !sides.is_subset(&trade.sides)
            {
                return None;
            }
            trade.sides.extend(sides);
            trade.confirmers.extend(&confirmers);
            if trade.confirmers.len() > Warrant::MAX_CONFIRMERS {
                return None;
            }
            trade.is_confirmed |= coordinates;
        }
        let sides: usize = self.trades.values().map(|it| it.sides.len()).sum();
        (has_news && self.trades.len() <= MAX_BATCH_TRADES && sides <= MAX_SIDE_LEAVES)
            .then_some(())
    }

    fn keep(
        &mut self,
        host: MemberId,
        releases: Vec<BatchRelease>,
        warrants: Vec<(TradeKey, Warrant)>,
    ) -> Option<()> {
        for (key, warrant) in warrants {
            let trade = self.trades.get_mut(&key)?;
            (trade.parties.get(&key.submitter)?.0 == host).then(|| trade.warrant = warrant)?;
        }
        releases.into_iter().try_for_each(|release| {
            let trade = self.trades.get_mut(&release.contribution.key)?;
            let (its_host, _) = trade.parties.get(&release.contribution.party)?;
            (*its_host == host).then(|| trade.releases.push(release))
        })
    }

    fn undecided_hosts(&self) -> impl Iterator<Item = MemberId> {
        let parties = self.trades.values().flat_map(|it| it.parties.values());
        parties.filter(|(_, has_accepted)| !has_accepted).map(|(host, _)| *host)
    }

    fn cases_by_host(&self) -> BTreeMap<MemberId, Vec<(Party, TradeKey)>> {
        let mut cases = BTreeMap::<_, Vec<_>>::new();
        for (key, trade) in &self.trades {
            for (party, (host, _)) in &trade.parties {
                cases.entry(*host).or_default().push((party.clone(), key.clone()));
            }
        }
        cases
    }

    fn into_batch(self) -> Vec<BatchTrade> {
        let trade = |(key, ProposedTrade { sides, releases, warrant, .. })| BatchTrade {
            coordination: Coordination { key, sides },
            releases,
            warrant,
        };
        self.trades.into_iter().map(trade).collect()
    }
}
