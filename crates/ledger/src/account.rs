//! Accounts, and the one function that says which of them a leg moves.

use serde::{Deserialize, Serialize};

use crate::{Instrument, Leg, LegKind, Party};

/// Where one owner's contracts of one instrument are held. Accounts sort by owner, as their rows do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Account {
    pub owner: Party,
    pub instrument: Instrument,
}

impl Account {
    /// Whoever has a leg asks [`Leg::account`] instead.
    #[inline]
    pub fn new(owner: Party, instrument: Instrument) -> Self {
        Self { owner, instrument }
    }
}

/// One end of a leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Posting {
    Debit,
    Credit,
}

impl Leg {
    /// The account that it debits, or the one that it credits. An issue debits none, and a redemption credits none.
    #[inline]
    pub fn account(&self, posting: Posting) -> Option<Account> {
        match (posting, self.kind) {
            (Posting::Debit, LegKind::Issue { .. }) | (Posting::Credit, LegKind::Redeem) => None,
            _ => Some(Account::new(self.side(posting).clone(), self.instrument.clone())),
        }
    }

    /// The same, if that end of the leg is this party's.
    #[inline]
    pub fn account_of(&self, party: &Party, posting: Posting) -> Option<Account> {
        if self.side(posting) == party { self.account(posting) } else { None }
    }

    /// The party that must agree to that end.
    #[inline]
    pub fn side(&self, posting: Posting) -> &Party {
        match posting {
            Posting::Debit => &self.sender,
            Posting::Credit => &self.receiver,
        }
    }

    /// A debit if the leg takes from the party's holdings, and then a credit if it adds to them. Each says
    /// whether it is the credit, and names the leg's other party.
    pub fn postings_of(&self, party: &Party) -> impl Iterator<Item = (bool, &Party)> + use<'_> {
        let debit = self.account_of(party, Posting::Debit).map(|_| (false, &self.receiver));
        let credit = self.account_of(party, Posting::Credit).map(|_| (true, &self.sender));
        debit.into_iter().chain(credit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Amount;

    #[test]
    fn a_transfer_moves_two_accounts_and_an_issue_or_a_redemption_one() {
        let [a, b] = ["a", "b"].map(|it| it.parse::<Party>().unwrap());
        let euro: Instrument = "EUR".parse().unwrap();
        let [from, to] = [&a, &b].map(|it| Some(Account::new(it.clone(), euro.clone())));
        let transfer = Leg::transfer(a.clone(), b.clone(), euro, Amount::MAX);
        for (kind, debited, credited) in [
            (LegKind::Transfer, from.clone(), to.clone()),
            (LegKind::Issue { contracts: 1 }, None, to),
            (LegKind::Redeem, from, None),
        ] {
            let (leg, ends) = (Leg { kind, ..transfer.clone() }, [Posting::Debit, Posting::Credit]);
            assert_eq!(ends.map(|it| leg.account(it)), [debited.clone(), credited.clone()]);
            assert_eq!(ends.map(|it| leg.account_of(&a, it)), [debited, None]);
            assert_eq!(ends.map(|it| leg.account_of(&b, it)), [None, credited]);
        }
    }
}
