//! A host's part in the search: it suggests its parties' instructions, and answers the agent's questions about them.
//!
//! **Invariant: the agent cannot stop gross settlement.** A release serves for one batch and lapses within seconds.
//! The instruction then rests before it is released again. No funds are kept for a batch until it is in the log,
//! and the mediator then ends it by its [cutoff](commit::Roster::batch_cutoff).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use commit::{Confirmers, MAX_BATCH_TRADES, MAX_SIDE_LEAVES};
use ledger::Coordination;
use rand::CryptoRng;
use seal::{BatchRelease, Warrant};
use store::StoreError;

use super::book::{Book, Serial};
use super::links::{Funds, Group};
use super::{PATIENCE, Surroundings};
use crate::Context;
use crate::netting_notice::{Answer, Prospect, Question};
use crate::state::high_needs;
use crate::state::schema::{Account, INSTRUCTION_RECORDS, INSTRUCTIONS, Resource};

/// In one round a node makes its equal share of this many suggestions, or one for so many of its
/// candidates if that is more. `journal/searching-for-batches.md` has what other rates settle.
const SHARED_SUGGESTIONS: usize = 512;
const CANDIDATES_PER_SUGGESTION: usize = 512;
const SUGGESTIONS: RangeInclusive<usize> = 2..=64;
/// It looks at no more than this many candidates for each suggestion that it may make.
const LOOKS_PER_SUGGESTION: usize = 8;

pub struct Host<'a> {
    pub book: &'a mut Book,
    pub surroundings: &'a Surroundings<'a>,
}

impl Surroundings<'_> {
    fn funds(&self, account: &Account) -> Result<Funds, StoreError> {
        let (resource, snapshot) = (Resource::Funds(account.clone()), self.snapshot);
        Ok(Funds {
            supply: resource.stored_supply(self.db)?.saturating_sub((self.promised)(&resource)),
            high_needs: high_needs::sum(self.db, snapshot.context(), &resource, snapshot.offset())?,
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
        let mut suggestions = Vec::new();
        for _ in 0..most * LOOKS_PER_SUGGESTION {
            let Some(serial) = self.book.candidates.next(now) else { break };
            let funds = |account: &_| self.surroundings.funds(account);
            let mut group = Group::new(self.book, context, now, &funds);
            if group.add(serial)? && !group.is_funded_gross() && group.fund(rng)? {
                suggestions.extend(self.trades_of(&group.members));
            }
            if suggestions.len() == most {
                break;
            }
        }
        Ok(suggestions)
    }

    pub fn answer(
        &mut self,
        Question { cases, wants_releases, to_warrant, .. }: &Question,
        rng: &mut impl CryptoRng,
    ) -> Result<Answer, StoreError> {
        let snapshot = self.surroundings.snapshot;
        let (context, now) = (snapshot.context(), snapshot.offset());
        let funds = |account: &_| self.surroundings.funds(account);
        let mut group = Group::new(self.book, context, now, &funds);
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
