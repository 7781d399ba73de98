//! The states of accounts.

use ledger::{
    AccountChange, AccountScope, AccountSetting, AccountState, AccountStatus, Offset, Problem,
};

use super::{convert_all, invalid, optional, or_empty};
use crate::v1;
use crate::v1::account_status::State;

impl From<AccountState> for State {
    fn from(state: AccountState) -> Self {
        match state {
            AccountState::Open => Self::Open,
            AccountState::Frozen => Self::Frozen,
            AccountState::Closed => Self::Closed,
        }
    }
}

fn state(state: State) -> Result<AccountState, Problem> {
    match state {
        State::Open => Ok(AccountState::Open),
        State::Frozen => Ok(AccountState::Frozen),
        State::Closed => Ok(AccountState::Closed),
        State::Unspecified => {
            Err(invalid("The `state` is `STATE_OPEN`, `STATE_FROZEN` or `STATE_CLOSED`"))
        }
    }
}

impl From<&AccountSetting> for v1::SetAccountRequest {
    fn from(AccountSetting { party, scope, state }: &AccountSetting) -> Self {
        Self {
            party: party.to_string(),
            account: scope.account_text(),
            state: State::from(*state).into(),
            instrument: or_empty(scope.instrument()),
            ..Self::default()
        }
    }
}

impl TryFrom<&v1::SetAccountRequest> for AccountSetting {
    type Error = Problem;

    fn try_from(request: &v1::SetAccountRequest) -> Result<Self, Problem> {
        let scope = AccountScope::parse(&request.account, optional(&request.instrument)?)?;
        let setting = Self { party: request.party.parse()?, scope, state: state(request.state())? };
        setting.check().map(|()| setting)
    }
}

impl From<AccountStatus> for v1::AccountStatus {
    fn from(status: AccountStatus) -> Self {
        Self {
            account: status.account.into(),
            state: State::from(status.state).into(),
            frozen_instruments: convert_all(status.frozen_instruments),
            frozen_by_resumption: status.is_frozen_by_resumption,
        }
    }
}

impl TryFrom<v1::AccountStatus> for AccountStatus {
    type Error = Problem;

    fn try_from(status: v1::AccountStatus) -> Result<Self, Problem> {
        Ok(Self {
            account: status.account.parse()?,
            state: state(status.state())?,
            is_frozen_by_resumption: status.frozen_by_resumption,
            frozen_instruments: status
                .frozen_instruments
                .iter()
                .map(|it| it.parse())
                .collect::<Result<_, _>>()?,
        })
    }
}

impl From<AccountChange> for v1::AccountChange {
    fn from(AccountChange { offset, account, instrument, state }: AccountChange) -> Self {
        let (account, state) = (account.into(), State::from(state).into());
        Self { offset: offset.0, account, state, instrument: or_empty(instrument) }
    }
}

impl TryFrom<v1::AccountChange> for AccountChange {
    type Error = Problem;

    fn try_from(change: v1::AccountChange) -> Result<Self, Problem> {
        Ok(Self {
            offset: Offset(change.offset),
            account: change.account.parse()?,
            instrument: optional(&change.instrument)?,
            state: state(change.state())?,
        })
    }
}
