//! Mandates: one party's standing permission for another to submit its trades.

use std::ops::{BitOr, BitOrAssign};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Amount, Code, Instrument, LegKind, Offset, Party, Problem};

/// The most pairs of grantee and instrument that one call may grant or revoke.
pub const MAX_MANDATE_CHANGES: usize = 10_000;

/// Within its terms, the grantee may act for the grantor at will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub grantee: Party,
    pub instruments: Vec<Instrument>,
    pub terms: MandateTerms,
}

impl Mandate {
    /// A change that has this beside the grant renews the mandate.
    pub fn revocation(&self) -> Revocation {
        Revocation { grantee: self.grantee.clone(), instruments: self.instruments.clone() }
    }
}

/// They apply to each instrument by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MandateTerms {
    pub rights: Rights,
    /// The most that one trade may take from the grantor, or bring to it.
    pub limit: Amount,
    /// The most that all trades together may take from the grantor, and the most that they may
    /// bring to it. A grant keeps what has been used. Only a revocation or a lapse starts the count afresh.
    pub total_limit: Option<Amount>,
    /// In a grant, zero keeps the expiry of a mandate that has a total. Any other then lasts a day.
    pub expires_at: Offset,
}

impl MandateTerms {
    /// Without a limit on the total.
    pub fn new(rights: impl Into<Rights>, limit: Amount, expires_at: Offset) -> Self {
        Self { rights: rights.into(), limit, total_limit: None, expires_at }
    }

    pub fn with_total_limit(self, total_limit: Amount) -> Self {
        Self { total_limit: Some(total_limit), ..self }
    }

    /// Whether they allow one trade that needs these rights and moves this sum, the total limit aside.
    pub fn cover(&self, rights: Rights, sum: u128, requested_at: Offset) -> bool {
        self.rights.include(rights) && sum <= self.limit.into() && requested_at <= self.expires_at
    }
}

/// What a grantee may do in the grantor's name. No right implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Make the grantor the receiver of any leg. For an issuer, that includes accepting a redemption.
    Receive,
    /// Transfer the grantor's holdings to anybody.
    Send,
    /// Create holdings of an instrument that the grantor issues.
    Issue,
    /// Destroy the grantor's holdings.
    Redeem,
}

impl Right {
    pub const ALL: [Self; 4] = [Self::Receive, Self::Send, Self::Issue, Self::Redeem];

    /// The right that the sender of such a leg must have given.
    pub fn of_sender(kind: LegKind) -> Self {
        match kind {
            LegKind::Transfer => Self::Send,
            LegKind::Issue { .. } => Self::Issue,
            LegKind::Redeem => Self::Redeem,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Receive => "receive",
            Self::Send => "send",
            Self::Issue => "issue",
            Self::Redeem => "redeem",
        }
    }
}

impl FromStr for Right {
    type Err = Problem;

    fn from_str(name: &str) -> Result<Self, Problem> {
        let unknown =
            || Problem::new(Code::InvalidRequest, "A right is receive, send, issue or redeem");
        Self::ALL.into_iter().find(|right| right.as_str() == name).ok_or_else(unknown)
    }
}

/// A set of rights, such as `Right::Receive | Right::Send`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rights(u8);

impl Rights {
    /// What a mandate gives that names no rights in the API.
    pub const TRANSFER: Self = Self(1 << Right::Receive as u8 | 1 << Right::Send as u8);

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn include(self, needed: impl Into<Self>) -> bool {
        self | needed == self
    }

    pub fn iter(self) -> impl Iterator<Item = Right> {
        Right::ALL.into_iter().filter(move |right| self.include(*right))
    }
}

impl From<Right> for Rights {
    fn from(right: Right) -> Self {
        Self(1 << right as u8)
    }
}

impl FromIterator<Right> for Rights {
    fn from_iter<I: IntoIterator<Item = Right>>(rights: I) -> Self {
        rights.into_iter().fold(Self::default(), BitOr::bitor)
    }
}

impl<R: Into<Rights>> BitOr<R> for Rights {
    type Output = Self;

    fn bitor(self, more: R) -> Self {
        Self(self.0 | more.into().0)
    }
}

impl<R: Into<Rights>> BitOrAssign<R> for Rights {
    fn bitor_assign(&mut self, more: R) {
        *self = *self | more;
    }
}

impl BitOr for Right {
    type Output = Rights;

    fn bitor(self, other: Self) -> Rights {
        Rights::from(self) | other
    }
}

/// What committed trades have used of a mandate's total limit, in one instrument.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MandateUsage {
    /// Transferred from the grantor, issued in its name, or redeemed from it.
    pub sent: u64,
    pub received: u64,
}

/// A mandate as its grantor is shown it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MandateStatus {
    pub mandate: Mandate,
    /// Of each of its instruments. Only a mandate with a total limit is counted, by its grantor's node.
    pub used: Option<MandateUsage>,
    /// The log has been resumed since it was granted, so it allows nothing until it is granted again.
    pub is_frozen: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub grantee: Party,
    /// Empty means all that are granted.
    pub instruments: Vec<Instrument>,
}
