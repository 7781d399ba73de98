//! Accounts, and the one function that says which of them a leg moves.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::{AccountName, Instrument, Leg, LegKind, Party, SubAccount, one_width};

/// Where one owner's contracts of one instrument are held. Accounts sort by name, as their rows do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(AccountName, Instrument)", into = "(AccountName, Instrument)")]
pub struct Account {
    pub owner: Party,
    /// `None` is the owner's main account.
    pub sub_account: Option<SubAccount>,
    pub instrument: Instrument,
}

impl Account {
    /// The owner's main account. Whoever has a leg asks [`Leg::account`] instead.
    #[inline]
    pub fn new(owner: Party, instrument: Instrument) -> Self {
        Self { owner, sub_account: None, instrument }
    }

    #[inline]
    pub fn named(name: AccountName, instrument: Instrument) -> Self {
        Self { owner: name.party, sub_account: name.sub_account, instrument }
    }

    pub fn name(&self) -> AccountName {
        AccountName::new(&self.owner, &self.sub_account)
    }
}

impl From<(AccountName, Instrument)> for Account {
    fn from((name, instrument): (AccountName, Instrument)) -> Self {
        Self::named(name, instrument)
    }
}

impl From<Account> for (AccountName, Instrument) {
    fn from(Account { owner, sub_account, instrument }: Account) -> Self {
        (AccountName { party: owner, sub_account }, instrument)
    }
}

/// A main account hashes its two names, and nothing more.
impl Hash for Account {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.owner, &self.instrument).hash(state);
        self.sub_account.iter().for_each(|it| it.hash(state));
    }
}

/// Which of its sender's accounts a leg debits, and which of its receiver's it credits. `None` is the main one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubAccounts {
    #[serde(with = "one_width")]
    pub sender: Option<SubAccount>,
    #[serde(with = "one_width")]
    pub receiver: Option<SubAccount>,
}

impl SubAccounts {
    pub const NONE: Self = Self { sender: None, receiver: None };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.sender.is_none() && self.receiver.is_none()
    }
}

/// One end of a leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Posting {
    Debit,
    Credit,
}

impl Posting {
    pub const BOTH: [Self; 2] = [Self::Debit, Self::Credit];
}

impl Leg {
    /// The account that it debits, or the one that it credits. An issue debits none, and a redemption credits none.
    #[inline]
    pub fn account(&self, posting: Posting) -> Option<Account> {
        match (posting, self.kind) {
            (Posting::Debit, LegKind::Issue { .. }) | (Posting::Credit, LegKind::Redeem) => None,
            _ => Some(Account::named(self.account_name(posting), self.instrument.clone())),
        }
    }

    /// The same, if that end of the leg is this party's.
    #[inline]
    pub fn account_of(&self, party: &Party, posting: Posting) -> Option<Account> {
        if self.side(posting) == party { self.account(posting) } else { None }
    }

    /// The full name at that end, as users write it. For an issuer's end, which moves no account, it is the issuer.
    #[inline]
    pub fn account_name(&self, posting: Posting) -> AccountName {
        AccountName::new(self.side(posting), self.sub_account(posting))
    }

    #[inline]
    pub fn sub_account(&self, posting: Posting) -> &Option<SubAccount> {
        match posting {
            Posting::Debit => &self.sub_accounts.sender,
            Posting::Credit => &self.sub_accounts.receiver,
        }
    }

    /// The party that must agree to that end.
    #[inline]
    pub fn side(&self, posting: Posting) -> &Party {
        match posting {
            Posting::Debit => &self.sender,
            Posting::Credit => &self.receiver,
        }
    }

    /// A debit if the leg takes from one of the party's accounts, and then a credit if it adds to one. Each says
    /// whether it is the credit, and names that account and the leg's other end.
    pub fn postings_of(
        &self,
        party: &Party,
    ) -> impl Iterator<Item = (bool, AccountName, AccountName)> + use<> {
        let [from, to] = Posting::BOTH.map(|it| self.account_name(it));
        let debit =
            self.account_of(party, Posting::Debit).map(|_| (false, from.clone(), to.clone()));
        let credit = self.account_of(party, Posting::Credit).map(|_| (true, to, from));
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

    fn transfer(from: &str, to: &str) -> Leg {
        let [from, to] = [from, to].map(|it| it.parse::<AccountName>().unwrap());
        Leg::between(from, to, "EUR".parse().unwrap(), Amount::MAX)
    }

    #[test]
    fn a_leg_moves_the_accounts_that_it_names_and_its_sides_are_their_parties() {
        let leg = transfer("a/c1", "b");
        let names = Posting::BOTH.map(|it| leg.account(it).unwrap().name().to_string());
        assert_eq!((names, leg.sender.as_str()), (["a/c1", "b"].map(String::from), "a"));
    }

    #[test]
    fn a_plain_leg_keeps_its_bytes_and_all_others_have_one_length() {
        let plain = transfer("a", "b");
        let Leg { kind, sender, receiver, instrument, amount, lot, memo, .. } = &plain;
        let before = postcard::to_stdvec(&(kind, sender, receiver, instrument, amount, lot, memo));
        assert_eq!(postcard::to_stdvec(&plain), before);
        let longest = format!("b/{}", "x".repeat(35));
        let lengths = [("a/1", "b"), ("a", "b/22"), ("a/333", &longest)].map(|(from, to)| {
            let legs = vec![transfer(from, to), plain.clone()];
            let bytes = postcard::to_stdvec(&legs).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(legs));
            bytes.len()
        });
        assert_eq!(lengths, [lengths[0]; 3]);
    }

    #[test]
    fn a_leg_has_only_one_encoding() {
        let mut bytes = postcard::to_stdvec(&transfer("a/Q", "b")).unwrap();
        *bytes.iter_mut().find(|it| **it == b'Q').unwrap() = 0;
        assert!(postcard::from_bytes::<Leg>(&bytes).is_err());
    }
}
