//! Chooses the *links* of some instructions: the others of the same parties with which they could be funded net.
//!
//! The choice is greedy. It takes a shortfall, and adds the [first credit](super::credits) that covers it without opening another.
//! Securities come before cash, since they leave less choice, and buying them changes what cash is needed.

use std::collections::BTreeMap;

use commit::MAX_BATCH_TRADES;
use ledger::Offset;
use rand::{Rng, RngExt};
use store::StoreError;
use stream::Congestion;

use super::book::{Book, Move, Serial};
use super::credits::MAX_PASSED;
use crate::Context;
use crate::state::schema::Account;

/// Most choices stop at this many links. Larger ones rarely close, but a few are tried.
const USUAL_LINKS: usize = 7;
const LARGE_CHOICES: f64 = 0.25;
/// The choice is among this many credits on either side of the shortfall.
const NEAREST: usize = 8;
/// This share of the links is drawn at random, so that several small credits get their chance beside one that covers.
const RANDOM_LINKS: f64 = 0.2;

/// What an account can spend, and how much of that its instructions of high priority keep from the others.
#[derive(Clone, Copy)]
pub struct Funds {
    pub supply: u128,
    pub high_needs: u128,
}

/// Instructions of this node's parties that are to settle together.
pub struct Group<'a> {
    book: &'a Book,
    context: &'a Context,
    congestion: &'a Congestion,
    now: Offset,
    funds: &'a dyn Fn(&Account) -> Result<Funds, StoreError>,
    pub members: Vec<Serial>,
    pub links: Vec<Serial>,
    /// These credits are not free, and were so many that they may have hidden one that is.
    pub in_the_way: Vec<Serial>,
    /// The first choice for some link had never been tried, whether or not it was taken.
    pub had_new_choice: bool,
    positions: BTreeMap<&'a Account, Position>,
}

#[derive(Clone, Copy)]
struct Position {
    funds: Funds,
    debit: u128,
    credit: u128,
    /// One of its debits is of less than high priority.
    gives_way: bool,
}

impl Position {
    fn with(mut self, Move { debit, credit, .. }: &Move, is_high: bool) -> Self {
        match is_high {
            true => self.funds.high_needs = self.funds.high_needs.saturating_sub(*debit),
            false => self.gives_way |= *debit > 0,
        }
        Self { debit: self.debit + debit, credit: self.credit + credit, ..self }
    }

    fn need(self) -> u128 {
        self.debit.saturating_sub(self.credit)
    }

    fn shortfall(self) -> u128 {
        let kept = if self.gives_way { self.funds.high_needs } else { 0 };
        self.need().saturating_sub(self.funds.supply.saturating_sub(kept))
    }
}

impl<'a> Group<'a> {
    pub fn new(
        book: &'a Book,
        context: &'a Context,
        congestion: &'a Congestion,
        now: Offset,
        funds: &'a dyn Fn(&Account) -> Result<Funds, StoreError>,
    ) -> Self {
        let (members, links, in_the_way, had_new_choice, positions) = Default::default();
        Self {
            book,
            context,
            congestion,
            now,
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
                    let position = self.position(&of_account.account)?;
                    *position = position.with(of_account, entry.rank.blocks);
                }
            }
        }
        Ok(true)
    }

    pub fn is_funded(&self) -> bool {
        self.positions.values().all(|it| it.shortfall() == 0)
    }

    pub fn is_funded_gross(&self) -> bool {
        self.positions.values().all(|it| Position { credit: 0, ..*it }.shortfall() == 0)
    }

    /// Adds links until the group is funded, and returns whether it is.
    pub fn fund(&mut self, rng: &mut impl Rng) -> Result<bool, StoreError> {
        let most = if rng.random_bool(LARGE_CHOICES) { MAX_BATCH_TRADES - 1 } else { USUAL_LINKS };
        for _ in 0..most {
            let short = self.positions.iter().filter(|(_, it)| it.shortfall() > 0);
            let first = short.min_by_key(|(account, _)| self.context.is_cash(&account.1));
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

    fn deepens_a_shortfall(&mut self, serial: Serial) -> Result<bool, StoreError> {
        let entry = self.book.entry(serial);
        for of_account in entry.moves.iter().filter(|it| it.credit < it.debit) {
            let position = self.position(&of_account.account)?;
            if position.with(of_account, entry.rank.blocks).shortfall() > 0 {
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

    fn position(&mut self, account: &'a Account) -> Result<&mut Position, StoreError> {
        use std::collections::btree_map::Entry::{Occupied, Vacant};
        Ok(match self.positions.entry(account) {
            Occupied(known) => known.into_mut(),
            Vacant(new) => {
                let funds = (self.funds)(account)?;
                new.insert(Position { funds, debit: 0, credit: 0, gives_way: false })
            }
        })
    }
}
