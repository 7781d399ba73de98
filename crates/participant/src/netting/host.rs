//! A host's part in the search: it suggests its parties' instructions, and answers the agent's questions about them.
//!
//! **Invariant: the agent cannot stop gross settlement.** A release serves for one batch and lapses within seconds.
//! The instruction then rests before it is released again. No funds are kept for a batch until it is in the log,
//! and the mediator then ends it by its [cutoff](commit::Roster::batch_cutoff).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use commit::{Confirmers, MAX_BATCH_TRADES, MAX_SIDE_LEAVES};
use ledger::{Account, Coordination};
use rand::CryptoRng;
use seal::{BatchRelease, Warrant};
use store::StoreError;

use super::book::{Book, Serial};
use super::links::{Funds, Group};
use super::{PATIENCE, Surroundings};
use crate::Context;
use crate::netting_notice::{Answer, Prospect, Question};
use crate::standing::{Collected, Standing};
use crate::state::schema::{INSTRUCTION_RECORDS, INSTRUCTIONS, Resource};

/// In one round a node makes its equal share of this many suggestions, or one for so many of its
/// candidates if that is more. `journal/searching-for-batches.md` has what other rates settle.
const SHARED_SUGGESTIONS: usize = 512;
const CANDIDATES_PER_SUGGESTION: usize = 512;
const SUGGESTIONS: RangeInclusive<usize> = 2..=64;
/// It looks at no more than this many candidates for each suggestion that it may make.
const LOOKS_PER_SUGGESTION: usize = 8;
/// Those that have been passed over may have one in so many of a round's suggestions, and this much effort.
/// A look costs one, and each link that it chooses costs as much as that many looks.
const SHARE_OF_PASSED_OVER: usize = 4;
const EFFORT_FOR_PASSED_OVER: usize = 2048;
const EFFORT_PER_LINK: usize = 8;

pub struct Host<'a> {
    pub book: &'a mut Book,
    pub surroundings: &'a Surroundings<'a>,
}

impl Surroundings<'_> {
    fn funds(&self, account: &Account, spenders: &[&Standing]) -> Result<Funds, StoreError> {
        let (resource, snapshot) = (Resource::Funds(account.clone()), self.snapshot);
        let supply = resource.stored_supply(self.db)?.saturating_sub((self.promised)(&resource));
        let collected = Collected::of(self.db, snapshot.context(), &resource, snapshot.offset())?;
        let available = supply.saturating_sub(collected.kept_from(spenders)?);
        Ok(Funds {
            available,
            is_same_for_all: collected.in_all == 0
                && !snapshot.context().is_waking()
                && !spenders.iter().any(|it| it.is_low()),
        })
    }
}

impl Host<'_> {
    pub fn suggest(
        &mut self,
        slowdown: u32,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Vec<Prospect>>, StoreError> {
        let snapshot = self.surroundings.snapshot;
        let (context, now) = (snapshot.context(), snapshot.offset());
        let most = (SHARED_SUGGESTIONS / context.keyring.roster().members.len().max(1))
            .max(self.book.candidates.count() / CANDIDATES_PER_SUGGESTION)
            .clamp(*SUGGESTIONS.start(), *SUGGESTIONS.end())
            .div_ceil(1 << slowdown);
        let (mut suggestions, mut effort) = (Vec::new(), 0);
        self.book.candidates.begin_round(now);
        while suggestions.len() < most.div_ceil(SHARE_OF_PASSED_OVER).min(most - 1)
            && effort < EFFORT_FOR_PASSED_OVER >> slowdown
            && let Some(serial) = self.book.candidates.passed_over(now)
        {
            effort += self.try_candidate(serial, &mut suggestions, rng)?;
        }
        for _ in 0..most * LOOKS_PER_SUGGESTION {
            let Some(serial) = self.book.candidates.heaviest(now) else { break };
            self.try_candidate(serial, &mut suggestions, rng)?;
            if suggestions.len() == most {
                break;
            }
        }
        Ok(suggestions)
    }

    /// Adds a suggestion if links can fund the candidate, and returns the effort that this took.
    fn try_candidate(
        &mut self,
        serial: Serial,
        suggestions: &mut Vec<Vec<Prospect>>,
        rng: &mut impl CryptoRng,
    ) -> Result<usize, StoreError> {
        let Surroundings { snapshot, congestion, .. } = self.surroundings;
        let (context, now) = (snapshot.context(), snapshot.offset());
        let funds = |account: &_, spenders: &[&_]| self.surroundings.funds(account, spenders);
        let mut group = Group::new(self.book, context, congestion, now, &funds);
        let is_funded = group.add(serial)? && !group.is_funded_gross() && group.fund(rng)?;
        let effort = 1 + EFFORT_PER_LINK * group.links.len() + group.in_the_way.len();
        if is_funded {
            suggestions.extend(self.trades_of(&group.members));
        }
        let had_new_choice = is_funded && group.had_new_choice;
        if self.book.note_tries(group.into_tried()) || had_new_choice {
            self.book.candidates.shorten_rest(serial, now);
        }
        Ok(effort)
    }

    pub fn answer(
        &mut self,
        Question { id, cases, wants_releases, to_warrant }: &Question,
        rng: &mut impl CryptoRng,
    ) -> Result<Answer, StoreError> {
        let Surroundings { snapshot, congestion, .. } = self.surroundings;
        let (context, now) = (snapshot.context(), snapshot.offset());
        let funds = |account: &_, spenders: &[&_]| self.surroundings.funds(account, spenders);
        let mut group = Group::new(self.book, context, congestion, now, &funds);
        group.proposed_at = id.0;
        if cases.len() > MAX_SIDE_LEAVES + MAX_BATCH_TRADES {
            return Ok(Answer::Declined);
        }
        for case in cases {
            if !self.book.serial(case).map_or(Ok(false), |it| group.add(it))? {
                return Ok(Answer::Declined);
            }
        }
        if !wants_releases {
            let trades = group.fund(rng)?.then(|| self.trades_of(&group.members)).flatten();
            self.book.note_tries(group.into_tried());
            return Ok(trades.map_or(Answer::Declined, Answer::Accepted));
        }
        if !group.is_funded() {
            return Ok(Answer::Declined);
        }
        let mut releases = Vec::new();
        for serial in group.members {
            self.book.note_release(serial, now);
            releases.extend(self.release(serial, rng)?);
        }
        let coordinated = cases.iter().filter(|(party, key)| *party == key.submitter);
        let warrants = coordinated.take(MAX_BATCH_TRADES).filter_map(|(_, key)| {
            let (_, confirmers) = to_warrant.iter().find(|(it, _)| it == key)?;
            Some((key.clone(), Warrant::new(key, now, confirmers, &context.keyring)))
        });
        Ok(Answer::Released(releases, warrants.collect()))
    }

    /// A party that only coordinates has nothing to release.
    fn release(
        &self,
        serial: Serial,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<BatchRelease>, StoreError> {
        let (case, &Surroundings { db, snapshot, .. }) =
            (&self.book.entry(serial).case, self.surroundings);
        let Context { keyring, directory, .. } = snapshot.context();
        let filed = INSTRUCTIONS.get(db, case)?.flatten().zip(INSTRUCTION_RECORDS.get(db, case)?);
        Ok(filed.and_then(|(side, life)| {
            let expires_at = life.term.end().min(snapshot.offset().plus(2 * PATIENCE));
            BatchRelease::new(&side, expires_at, snapshot.release(), keyring, directory, rng).ok()
        }))
    }

    /// Returns `None` if no batch has room for them.
    fn trades_of(&self, members: &[Serial]) -> Option<Vec<Prospect>> {
        let mut trades = BTreeMap::<_, (BTreeSet<_>, Confirmers)>::new();
        for entry in members.iter().map(|it| self.book.entry(*it)) {
            let (sides, confirmers) = trades.entry(entry.case.1.clone()).or_default();
            sides.extend(entry.sides.iter().cloned());
            confirmers.extend(&entry.confirmers);
        }
        let sides: usize = trades.values().map(|(sides, _)| sides.len()).sum();
        let prospect = |(key, (sides, confirmers))| Prospect {
            coordination: Coordination { key, sides },
            confirmers,
        };
        (trades.len() <= MAX_BATCH_TRADES && sides <= MAX_SIDE_LEAVES)
            .then(|| trades.into_iter().map(prospect).collect())
    }
}
