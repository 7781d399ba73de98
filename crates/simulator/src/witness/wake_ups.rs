//! No wake-up is lost: once all is calm, every matched trade that is left has a reason to wait.
//!
//! The reasons are a hold, a date, too small a balance, and what higher instructions keep of that balance.
//! A high one counts against another high one only if it has a reason of its own, so no two excuse each other.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Instrument, Party, Priority};

pub type Account = (Party, Instrument);

/// What one instruction or offer has yet to pay from one account.
#[derive(Debug)]
pub struct Claim {
    pub account: Account,
    pub amount: u64,
    pub priority: Priority,
    /// It is matched, due and within its hours, and its node knows of no hold or suspension.
    pub is_ready: bool,
}

impl Claim {
    fn collects_from(&self, account: &Account) -> bool {
        self.priority == Priority::High && self.is_ready && self.account == *account
    }
}

pub struct Waiting {
    /// Its claims, each with the least that would let some of the trade settle.
    pub needs: Vec<(usize, u64)>,
    /// It has a reason that no balance would end.
    pub is_barred: bool,
}

#[derive(Default)]
pub struct Book {
    pub balances: BTreeMap<Account, u64>,
    pub claims: Vec<Claim>,
    pub trades: Vec<Waiting>,
}

impl Book {
    /// The trades that have a reason to wait.
    pub fn excused(&self) -> BTreeSet<usize> {
        let (mut excused, mut waiting_claims) = (BTreeSet::new(), BTreeSet::new());
        while let Some((index, trade)) = self.trades.iter().enumerate().find(|(index, trade)| {
            let is_short = |&(claim, least): &_| self.left_for(claim, &waiting_claims) < least;
            !excused.contains(index) && (trade.is_barred || trade.needs.iter().any(is_short))
        }) {
            excused.insert(index);
            waiting_claims.extend(trade.needs.iter().map(|it| it.0));
        }
        excused
    }

    /// What high instructions keep from a trade that has no priority and is not in the book.
    pub fn collected(&self, account: &Account) -> u64 {
        self.claims.iter().filter(|it| it.collects_from(account)).map(|it| it.amount).sum()
    }

    /// The balance of each account that a trade pays from, and all claims on it.
    pub fn accounts_of(&self, trade: usize) -> Vec<(Option<&u64>, Vec<&Claim>)> {
        let accounts = self.trades[trade].needs.iter().map(|it| &self.claims[it.0].account);
        let claims = |on: &Account| self.claims.iter().filter(|it| it.account == *on).collect();
        accounts.map(|it| (self.balances.get(it), claims(it))).collect()
    }

    fn left_for(&self, claim: usize, waiting_claims: &BTreeSet<usize>) -> u64 {
        let own = &self.claims[claim];
        let ahead = self.claims.iter().enumerate().filter(|(index, it)| {
            let collects = it.collects_from(&own.account)
                && *index != claim
                && (own.priority != Priority::High || waiting_claims.contains(index));
            collects
                || own.priority == Priority::Low
                    && it.priority.is_normal()
                    && it.is_ready
                    && it.account == own.account
        });
        let balance = self.balances.get(&own.account).copied().unwrap_or_default();
        balance.saturating_sub(ahead.map(|(_, it)| it.amount).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn high_if(is_high: bool) -> Priority {
        if is_high { Priority::High } else { Priority::Normal }
    }

    /// Each trade pays so much from one account that has 10, and is high or not, and ready or held.
    fn excused(trades: &[(u64, bool, bool)]) -> Vec<usize> {
        let account = (crate::stage::party("a"), "EUR".parse().expect("it is a name"));
        let mut book =
            Book { balances: [(Account::clone(&account), 10)].into(), ..Book::default() };
        for (index, &(amount, is_high, is_ready)) in trades.iter().enumerate() {
            let priority = high_if(is_high);
            book.claims.push(Claim { account: account.clone(), amount, priority, is_ready });
            book.trades.push(Waiting { needs: vec![(index, amount)], is_barred: !is_ready });
        }
        book.excused().into_iter().collect()
    }

    #[test]
    fn only_a_ready_high_claim_on_the_same_account_collects_from_a_plain_instruction() {
        let [own, other] =
            ["a", "b"].map(|it| (crate::stage::party(it), "EUR".parse().expect("it is a name")));
        let claims = [
            (&own, 1, true, true),
            (&own, 2, true, false),
            (&own, 4, false, true),
            (&other, 8, true, true),
        ];
        let claims = claims.map(|(account, amount, is_high, is_ready)| Claim {
            account: Account::clone(account),
            amount,
            priority: high_if(is_high),
            is_ready,
        });
        assert_eq!(Book { claims: claims.into(), ..Book::default() }.collected(&own), 1);
    }

    #[test]
    fn a_high_instruction_excuses_only_what_it_leaves_short() {
        assert_eq!(excused(&[(11, true, true), (1, false, true)]), [0, 1]);
        assert_eq!(excused(&[(11, true, false), (1, false, true)]), [0]);
        assert_eq!(excused(&[(9, true, true), (1, false, true), (2, false, true)]), [2]);
        assert!(excused(&[(8, true, true), (8, true, true)]).is_empty());
    }
}
