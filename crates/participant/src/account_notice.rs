//! What participants tell themselves, and each other, about the states of accounts.

use ledger::{
    Account, AccountName, AccountScope, AccountSetting, AccountState, Instrument, Offset, Party,
    SubAccount, one_width,
};
use serde::{Deserialize, Serialize};
use stream::DedupKey;

use crate::Notice;

/// It counts only if it is alone in its part, so a party's history has one change at each offset.
#[derive(Clone, Serialize, Deserialize)]
pub enum AccountNotice {
    /// From a party's host to itself. If the core refuses it, it lets the `nonce` pass as a barrier.
    Set {
        party: Party,
        scope: SentScope,
        state: AccountState,
        as_of: Option<Offset>,
        ids: SettingIds,
        nonce: u64,
    },
    /// From an issuer's host to the owner's, and to itself: a holding has had this state since `set_at`.
    Told { holding: SentScope, is_frozen: bool, set_at: Offset },
    /// In format 7, from a node to itself, until the core has looked at every open instruction since a state last changed.
    Review,
}

impl From<AccountNotice> for Notice {
    fn from(notice: AccountNotice) -> Self {
        Self::Accounts(notice.into())
    }
}

/// Keyed hashes: of a setting's party and id, and of what it asks for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SettingIds {
    pub id: DedupKey,
    pub terms: DedupKey,
}

/// An [`AccountScope`] in a message, whose length does not tell which sub-account is meant.
#[derive(Clone, Serialize, Deserialize)]
pub struct SentScope {
    owner: Option<Party>,
    #[serde(with = "one_width")]
    sub_account: Option<SubAccount>,
    instrument: Option<Instrument>,
}

impl SentScope {
    pub fn of(scope: &AccountScope) -> Self {
        let (owner, sub_account) = scope.account().map(|it| (it.party, it.sub_account)).unzip();
        Self { owner, sub_account: sub_account.flatten(), instrument: scope.instrument().cloned() }
    }

    pub fn read(&self) -> AccountScope {
        let name = self.owner.as_ref().map(|it| AccountName::new(it, &self.sub_account));
        match (name, self.instrument.clone()) {
            (Some(name), None) => AccountScope::Account(name),
            (Some(name), Some(instrument)) => {
                AccountScope::Holding(Account::named(name, instrument))
            }
            (None, Some(instrument)) => AccountScope::Instrument(instrument),
            (None, None) => AccountScope::Everything,
        }
    }
}

impl AccountNotice {
    pub fn set(
        setting: &AccountSetting,
        as_of: Option<Offset>,
        ids: SettingIds,
        nonce: u64,
    ) -> Self {
        let (party, scope) = (setting.party.clone(), SentScope::of(&setting.scope));
        Self::Set { party, scope, state: setting.state, as_of, ids, nonce }
    }
}
