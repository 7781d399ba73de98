//! Whether an account is open, frozen or closed, and how its owner or an issuer changes that.

use serde::{Deserialize, Serialize};

use crate::{Account, AccountName, Code, Instrument, Offset, Party, Problem};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountState {
    Open,
    /// It can be credited, and not debited.
    Frozen,
    /// It is empty, and can be neither.
    Closed,
}

impl AccountState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Frozen => "frozen",
            Self::Closed => "closed",
        }
    }
}

/// What has a state. The owner's states and an issuer's are apart, so neither lifts the other's freeze.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum AccountScope {
    /// Its owner sets the whole account.
    Account(AccountName),
    /// An issuer sets what one account holds of one instrument.
    Holding(Account),
    /// An issuer opens all holdings that it has not frozen, after a resumed log has frozen them.
    Instrument(Instrument),
    /// A party opens all that only a resumed log has frozen: its accounts, and the holdings of all that it issues.
    Everything,
}

impl AccountScope {
    /// What stands for every account in a call.
    pub const EVERY_ACCOUNT: &str = "*";

    /// Reads a call's `account` and `instrument`.
    pub fn parse(account: &str, instrument: Option<Instrument>) -> Result<Self, Problem> {
        Ok(match (account, instrument) {
            (Self::EVERY_ACCOUNT, Some(instrument)) => Self::Instrument(instrument),
            (Self::EVERY_ACCOUNT, None) => Self::Everything,
            (_, Some(instrument)) => Self::Holding(Account::named(account.parse()?, instrument)),
            (_, None) => Self::Account(account.parse()?),
        })
    }

    pub fn account(&self) -> Option<AccountName> {
        match self {
            Self::Account(name) => Some(name.clone()),
            Self::Holding(holding) => Some(holding.name()),
            Self::Instrument(_) | Self::Everything => None,
        }
    }

    /// The `account` of a call.
    pub fn account_text(&self) -> String {
        self.account().map_or(Self::EVERY_ACCOUNT.into(), String::from)
    }

    pub fn instrument(&self) -> Option<&Instrument> {
        match self {
            Self::Account(_) | Self::Everything => None,
            Self::Holding(Account { instrument, .. }) | Self::Instrument(instrument) => {
                Some(instrument)
            }
        }
    }
}

/// What one party asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountSetting {
    pub party: Party,
    pub scope: AccountScope,
    pub state: AccountState,
}

impl AccountSetting {
    /// The owner's setting.
    pub fn of_own(account: AccountName, state: AccountState) -> Self {
        Self { party: account.party.clone(), scope: AccountScope::Account(account), state }
    }

    /// What each party asks for after a resumption, once it has frozen and closed again what it means to.
    pub fn reopening(party: Party) -> Self {
        Self { party, scope: AccountScope::Everything, state: AccountState::Open }
    }

    /// Whether the party issues the instrument is for a node to check.
    pub fn check(&self) -> Result<(), Problem> {
        let broken = match (&self.scope, self.state) {
            (AccountScope::Account(name), _) if name.party != self.party => {
                "Only its owner sets a whole account. An issuer also gives its `instrument`"
            }
            (AccountScope::Holding(_), AccountState::Closed) => {
                "Only its owner closes an account, and then gives no `instrument`"
            }
            (
                AccountScope::Instrument(_) | AccountScope::Everything,
                AccountState::Frozen | AccountState::Closed,
            ) => "The account `*` can only be opened. Governance suspends a whole instrument",
            _ => return Ok(()),
        };
        Err(Problem::new(Code::InvalidRequest, broken))
    }
}

/// One line of a party's accounts, or of those that an issuer has frozen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountStatus {
    pub account: AccountName,
    /// As its owner has set it. An issuer is not told that, and is shown `Frozen`.
    pub state: AccountState,
    /// It was open, and is frozen only because the log has been resumed since.
    pub is_frozen_by_resumption: bool,
    /// Those whose issuers have frozen what it holds of them.
    pub frozen_instruments: Vec<Instrument>,
}

/// One entry of the history of a party's accounts, and of the freezes that it has made as an issuer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountChange {
    pub offset: Offset,
    pub account: AccountName,
    /// It is set if the change is that instrument's issuer's.
    pub instrument: Option<Instrument>,
    pub state: AccountState,
}
