//! Legs, and the trades that are made of them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AccountName, Amount, Code, Instrument, LotName, Party, Problem, SubAccounts, TradeId};

pub const MAX_LEGS: usize = 64;
pub const MAX_MEMO_BYTES: usize = 4096;
/// Bounds how long one bulk issue keeps a node busy.
pub const MAX_CONTRACTS_ISSUED: u64 = 100_000;
/// No node sees all of an instructed trade, so each leg keeps to its share.
const MAX_CONTRACTS_INSTRUCTED: u64 = MAX_CONTRACTS_ISSUED / MAX_LEGS as u64;

/// Text for a leg's stakeholders alone. It has no `Display`, and its `Debug` hides it, so that it
/// cannot slip into a log.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Memo(String);

impl Memo {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Memo {
    type Error = Problem;

    fn try_from(text: String) -> Result<Self, Problem> {
        if text.len() > MAX_MEMO_BYTES {
            return Err(Problem::new(Code::TooLarge, "A memo has at most 4,096 bytes"));
        }
        Ok(Self(text))
    }
}

impl From<Memo> for String {
    fn from(memo: Memo) -> String {
        memo.0
    }
}

impl fmt::Debug for Memo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Memo({} bytes)", self.0.len())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LegKind {
    Transfer,
    /// Creates the amount, as this many contracts. The issuer counts as the sender.
    Issue {
        contracts: u32,
    },
    /// Destroys the amount. The issuer counts as the receiver.
    Redeem,
}

/// A leg's kind and its sub-accounts, as they are encoded. Without any, it has the bytes of the kind alone.
#[derive(Clone, Serialize, Deserialize)]
pub enum EncodedKind {
    Transfer,
    Issue { contracts: u32 },
    Redeem,
    WithSubAccounts(LegKind, SubAccounts),
}

impl EncodedKind {
    #[inline]
    pub fn of(leg: &Leg) -> Self {
        match leg.kind {
            kind if !leg.sub_accounts.is_empty() => {
                Self::WithSubAccounts(kind, leg.sub_accounts.clone())
            }
            LegKind::Transfer => Self::Transfer,
            LegKind::Issue { contracts } => Self::Issue { contracts },
            LegKind::Redeem => Self::Redeem,
        }
    }

    #[inline]
    pub fn into_parts(self) -> (LegKind, SubAccounts) {
        match self {
            Self::Transfer => (LegKind::Transfer, SubAccounts::NONE),
            Self::Issue { contracts } => (LegKind::Issue { contracts }, SubAccounts::NONE),
            Self::Redeem => (LegKind::Redeem, SubAccounts::NONE),
            Self::WithSubAccounts(kind, sub_accounts) => (kind, sub_accounts),
        }
    }
}

/// It is written from references, and read into values.
#[derive(Serialize, Deserialize)]
struct EncodedLeg<P = Party, I = Instrument, L = LotName, M = Memo> {
    kind: EncodedKind,
    sender: P,
    receiver: P,
    instrument: I,
    amount: Amount,
    lot: Option<L>,
    memo: M,
}

impl Serialize for Leg {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { sender, receiver, instrument, amount, lot, memo, .. } = self;
        let (kind, amount, lot) = (EncodedKind::of(self), *amount, lot.as_ref());
        EncodedLeg { kind, sender, receiver, instrument, amount, lot, memo }.serialize(serializer)
    }
}

impl TryFrom<EncodedLeg> for Leg {
    type Error = &'static str;

    #[inline]
    fn try_from(encoded: EncodedLeg) -> Result<Self, Self::Error> {
        let EncodedLeg { kind, sender, receiver, instrument, amount, lot, memo } = encoded;
        if matches!(&kind, EncodedKind::WithSubAccounts(_, named) if named.is_empty()) {
            return Err("a leg has only one encoding");
        }
        let (kind, sub_accounts) = kind.into_parts();
        Ok(Self { kind, sender, receiver, instrument, amount, lot, memo, sub_accounts })
    }
}

/// One movement of one instrument. Its stakeholders are sender, receiver and issuer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "EncodedLeg")]
pub struct Leg {
    pub kind: LegKind,
    pub sender: Party,
    pub receiver: Party,
    pub instrument: Instrument,
    pub amount: Amount,
    /// If set, the leg moves this one contract whole, and `amount` must be its size.
    pub lot: Option<LotName>,
    pub memo: Memo,
    pub sub_accounts: SubAccounts,
}

impl Leg {
    /// A payment by amount, without a memo, between two main accounts.
    pub fn transfer(
        sender: Party,
        receiver: Party,
        instrument: Instrument,
        amount: Amount,
    ) -> Self {
        Self::between(sender.into(), receiver.into(), instrument, amount)
    }

    /// The same between any two accounts.
    pub fn between(
        from: AccountName,
        to: AccountName,
        instrument: Instrument,
        amount: Amount,
    ) -> Self {
        let (kind, lot, memo) = (LegKind::Transfer, None, Memo::default());
        let sub_accounts = SubAccounts { sender: from.sub_account, receiver: to.sub_account };
        let (sender, receiver) = (from.party, to.party);
        Self { kind, sender, receiver, instrument, amount, lot, memo, sub_accounts }
    }

    pub fn is_issue(&self) -> bool {
        matches!(self.kind, LegKind::Issue { .. })
    }

    pub fn has_side(&self, party: &Party) -> bool {
        self.sender == *party || self.receiver == *party
    }

    /// The name under which the receiver gets the lot, if the leg gives it one.
    pub fn lot_received(&self) -> Option<LotName> {
        match self.kind {
            LegKind::Issue { .. } => self.lot.clone(),
            LegKind::Transfer => self.lot.as_ref().map(LotName::successor),
            LegKind::Redeem => None,
        }
    }

    /// The rules for a leg of an instrument that `issuer` issues.
    pub fn check(&self, issuer: &Party) -> Result<(), Problem> {
        let broken = match (self.kind, &self.lot) {
            (LegKind::Issue { .. }, _) if self.sender != *issuer => "Only the issuer can issue",
            (LegKind::Redeem, _) if self.receiver != *issuer => "Only the issuer can redeem",
            (LegKind::Issue { .. }, _) if self.sub_accounts.sender.is_some() => {
                "An issue debits no account, so its sender is the issuer's name alone"
            }
            (LegKind::Redeem, _) if self.sub_accounts.receiver.is_some() => {
                "A redemption credits no account, so its receiver is the issuer's name alone"
            }
            (LegKind::Issue { contracts }, Some(lot)) if contracts != 1 || lot.transfers != 0 => {
                "A lot is issued as one contract, under a plain label"
            }
            (LegKind::Issue { contracts }, None)
                if !(1..=self.amount.get()).contains(&contracts.into()) =>
            {
                "Each issued contract needs at least one unit"
            }
            _ => return Ok(()),
        };
        Err(Problem::new(Code::InvalidRequest, broken))
    }

    /// The further limit on a leg of a new instruction.
    pub fn check_instructed(&self) -> Result<(), Problem> {
        match self.kind {
            LegKind::Issue { contracts } if u64::from(contracts) > MAX_CONTRACTS_INSTRUCTED => {
                let rule = "An instructed leg issues at most 1,562 contracts. Use several legs, or a mandate";
                Err(Problem::new(Code::TooLarge, rule))
            }
            _ => Ok(()),
        }
    }

    /// The limits on a trade's size. What holds for a whole trade holds for any part of it.
    pub fn check_size<'a>(legs: impl ExactSizeIterator<Item = &'a Self>) -> Result<(), Problem> {
        if legs.len() > MAX_LEGS {
            return Err(Problem::new(Code::TooLarge, "A trade has at most 64 legs"));
        }
        let issued = legs.map(|leg| match leg.kind {
            LegKind::Issue { contracts } => u64::from(contracts),
            LegKind::Transfer | LegKind::Redeem => 0,
        });
        if issued.sum::<u64>() > MAX_CONTRACTS_ISSUED {
            return Err(Problem::new(Code::TooLarge, "A trade issues at most 100,000 contracts"));
        }
        Ok(())
    }
}

pub(crate) fn check_legs(legs: &[Leg]) -> Result<(), Problem> {
    if legs.is_empty() {
        return Err(Problem::new(Code::InvalidRequest, "There must be at least one leg"));
    }
    Leg::check_size(legs.iter())
}

/// Identifies a trade across the whole ledger. It has one outcome, for ever.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TradeKey {
    /// For an instructed trade, its coordinator.
    pub submitter: Party,
    pub id: TradeId,
}

/// Legs that settle together or not at all, handed in whole under mandates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trade {
    pub key: TradeKey,
    pub legs: Vec<Leg>,
}

impl Trade {
    pub fn check(&self) -> Result<(), Problem> {
        check_legs(&self.legs)
    }
}
