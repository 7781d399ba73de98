//! Chooses the *links* of some instructions: the others of the same parties with which they could be funded net.
//!
//! The choice is greedy. It takes a shortfall, and adds the [first credit](super::credits) that covers it without opening another.
//! Securities come before cash, since they leave less choice, and buying them changes what cash is needed.

use std::collections::BTreeMap;
use std::time::Duration;

use commit::MAX_BATCH_TRADES;
use ledger::{Account, Offset};
use rand::{Rng, RngExt};
use store::StoreError;
use stream::Congestion;

use super::book::{Book, Move, Serial};
use super::credits::MAX_PASSED;
use crate::Context;
use crate::standing::Standing;

/// Most choices stop at this many links. Larger ones rarely close, but a few are tried.
const USUAL_LINKS: usize = 7;
const LARGE_CHOICES: f64 = 0.25;
/// The choice is among this many credits on either side of the shortfall.
const NEAREST: usize = 8;
/// This share of the links is drawn at random, so that several small credits get their chance beside one that covers.
const RANDOM_LINKS: f64 = 0.2;
/// An entry or a proposal counts as new for this long.
const NEW_FOR: Duration = Duration::from_secs(3);

/// What some instructions can spend of an account together.
#[derive(Clone, Copy)]
pub struct Funds {
    pub available: u128,
    pub is_same_for_all: bool,
}

type FundsOf<'a> = &'a dyn Fn(&Account, &[&Standing]) -> Result<Funds, StoreError>;

/// Instructions of this node's parties that are to settle together.
pub struct Group<'a> {
    book: &'a Book,
    context: &'a Context,
    congestion: &'a Congestion,
    now: Offset,
    funds: FundsOf<'a>,
    pub proposed_at: Offset,
    pub members: Vec<Serial>,
    pub links: Vec<Serial>,
    /// These credits are not free, and were so many that they may have hidden one that is.
    pub in_the_way: Vec<Serial>,
    /// The first choice for some link had never been tried, whether or not it was taken.
    pub had_new_choice: bool,
    positions: BTreeMap<&'a Account, Position<'a>>,
}

#[derive(Clone)]
struct Position<'a> {
    funds: Funds,
    debit: u128,
    credit: u128,
    spenders: Vec<&'a Standing>,
}

impl<'a> Position<'a> {
    fn add(&mut self, of: &Move, standing: &'a Standing, funds: FundsOf) -> Result<(), StoreError> {
        (self.debit, self.credit) = (self.debit + of.debit, self.credit + of.credit);
        if of.debit > 0 {
            self.spenders.push(standing);
            if !self.funds.is_same_for_all || standing.is_low() {
                self.funds = funds(&of.account, &self.spenders)?;
            }
        }
        Ok(())
    }

    fn shortfall(&self) -> u128 {
        self.debit.saturating_sub(self.credit + self.funds.available)
    }
}

impl<'a> Group<'a> {
    pub fn new(
        book: &'a Book,
        context: &'a Context,
        congestion: &'a Congestion,
        now: Offset,
        funds: FundsOf<'a>,
    ) -> Self {
        let (members, links, in_the_way, had_new_choice, positions) = Default::default();
        Self {
            book,
            context,
            congestion,
            now,
            proposed_at: now,
            funds,
            members,
            links,
            in_the_way,
            had_new_choice,
            positions,
        }
    }

    /// Adds an entry and those of its trade's other parties here. It returns false if one of them is not free.
    pub fn add(&mut self, serial: Serial) -> Result<bool, StoreError> {
        let Some(parts) = self.parts_of_trade(serial) else { return Ok(false) };
        for part in parts {
            if !self.members.contains(&part) {
                self.members.push(part);
                let entry = self.book.entry(part);
                for of_account in &entry.moves {
                    let funds = self.funds;
                    self.position(&of_account.account)?.add(of_account, &entry.standing, funds)?;
                }
            }
        }
        Ok(true)
    }

    pub fn is_funded(&self) -> bool {
        self.positions.values().all(|it| it.shortfall() == 0)
    }

    pub fn is_funded_gross(&self) -> bool {
        self.positions.values().all(|it| it.debit <= it.funds.available)
    }

    /// Adds links until the group is funded, and returns whether it is.
    pub fn fund(&mut self, rng: &mut impl Rng) -> Result<bool, StoreError> {
        let most = if rng.random_bool(LARGE_CHOICES) { MAX_BATCH_TRADES - 1 } else { USUAL_LINKS };
        for _ in 0..most {
            let short = self.positions.iter().filter(|(_, it)| it.shortfall() > 0);
            let first = short.min_by_key(|(account, _)| self.context.is_cash(&account.instrument));
            let Some((&account, position)) = first else { break };
            let Some(link) = self.choose(account, position.shortfall(), rng)? else { break };
            self.add(link)?;
            self.links.push(link);
        }
        Ok(self.is_funded())
    }

    /// Returns the credits that have had a try. Links count only if they were enough.
    pub fn into_tried(self) -> Vec<Serial> {
        let links = if self.is_funded() { self.links } else { Vec::new() };
        [links, self.in_the_way].concat()
    }

    fn choose(
        &mut self,
        account: &Account,
        shortfall: u128,
        rng: &mut impl Rng,
    ) -> Result<Option<Serial>, StoreError> {
        let mut near = Vec::new();
        for credits in self.book.credits(account).around(shortfall) {
            let others = credits.iter().map(|it| it.serial).filter(|it| !self.members.contains(it));
            let before = near.len();
            near.extend(
                others.clone().filter(|it| self.parts_of_trade(*it).is_some()).take(NEAREST),
            );
            if credits.len() == MAX_PASSED && near.len() == before {
                self.in_the_way.extend(others);
            }
        }
        self.had_new_choice |= near.first().is_some_and(|it| self.book.entry(*it).tries == 0);
        if self.goes_by_age()
            && let Some(oldest) = self.book.credits(account).oldest(shortfall)
            && !self.members.contains(&oldest)
            && self.parts_of_trade(oldest).is_some()
            && !self.deepens_a_shortfall(oldest)?
        {
            return Ok(Some(oldest));
        }
        if near.len() > 1 && rng.random_bool(RANDOM_LINKS) {
            return Ok(Some(near[rng.random_range(0..near.len())]));
        }
        for &credit in &near {
            if !self.deepens_a_shortfall(credit)? {
                return Ok(Some(credit));
            }
        }
        Ok(near.first().copied())
    }

    /// In a third of the log's seconds, every host funds what is not new with its oldest credit. So a ring
    /// closes in one proposal, however many later receipts stand beside it.
    fn goes_by_age(&self) -> bool {
        let second = self.proposed_at.since(Offset::ZERO).as_secs();
        let is_old = |it: &Serial| self.book.entry(*it).rests_until.plus(NEW_FOR) < self.now;
        self.now < self.proposed_at.plus(NEW_FOR)
            && self.members.iter().all(is_old)
            && blake3::hash(&second.to_be_bytes()).as_bytes()[0].is_multiple_of(3)
    }

    fn deepens_a_shortfall(&mut self, serial: Serial) -> Result<bool, StoreError> {
        let entry = self.book.entry(serial);
        for of_account in entry.moves.iter().filter(|it| it.credit < it.debit) {
            let mut position = self.position(&of_account.account)?.clone();
            position.add(of_account, &entry.standing, self.funds)?;
            if position.shortfall() > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the entries of all of this node's parties in the entry's trade, if all are free and need no silent member.
    fn parts_of_trade(&self, serial: Serial) -> Option<Vec<Serial>> {
        let (mut parts, mut checked) = (vec![serial], 0);
        while let Some(entry) = parts.get(checked).map(|it| self.book.entry(*it)) {
            let is_free = entry.is_free(self.context, self.now)
                && !entry.confirmers.iter().any(|it| self.congestion.is_silent(*it));
            let (_, key) = is_free.then_some(&entry.case)?;
            for other in &entry.neighbours {
                let part = self.book.serial(&(other.clone(), key.clone()))?;
                parts.extend(Some(part).filter(|it| !parts.contains(it)));
            }
            checked += 1;
        }
        Some(parts)
    }

    fn position(&mut self, account: &'a Account) -> Result<&mut Position<'a>, StoreError> {
        use std::collections::btree_map::Entry::{Occupied, Vacant};
        Ok(match self.positions.entry(account) {
            Occupied(known) => known.into_mut(),
            Vacant(new) => {
                let funds = (self.funds)(account, &[])?;
                new.insert(Position { funds, debit: 0, credit: 0, spenders: Vec::new() })
            }
        })
    }
}
