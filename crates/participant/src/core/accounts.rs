//! Opening, freezing and closing accounts, by [their rules](crate::accounts).
//!
//! **Invariant: a setting takes effect at most once, and the log alone decides whether it does.** So a late copy,
//! at either twin, lifts no later freeze.
//!
//! **Invariant: the owner's node comes to know the state that an issuer last gave a holding.** The issuer's node keeps a row
//! until the log shows that it has told that state, and the owner's takes only one that is later than its own.
//!
//! Votes go by the rows from the change's own offset. Open instructions follow as they do any [bar](super::bars).

use ledger::{Account, AccountChange, AccountScope, AccountSetting, AccountState, Offset, Party};
use store::StoreError;
use stream::{Delivery, MemberId};

use crate::account_notice::{AccountNotice, SettingIds};
use crate::core::Step;
use crate::state::schema::{
    ACCOUNT_CHANGES, ACCOUNT_STATES, Bar, HOLDING_STATES, Reopening, SETTINGS, SettingRecord,
    StateRecord, UNTOLD_STATES,
};
use crate::{CallError, Topic, accounts};

impl Step<'_> {
    pub(super) fn on_account_notice(
        &mut self,
        notice: &AccountNotice,
        Delivery { sender, timestamp: now, .. }: &Delivery,
    ) -> Result<(), StoreError> {
        let is_own = *sender == self.context.me();
        match notice {
            AccountNotice::Set { party, scope, state, as_of, ids, nonce }
                if is_own && self.context.hosts(party) =>
            {
                let setting =
                    AccountSetting { party: party.clone(), scope: scope.read(), state: *state };
                self.effects.touched.push(Topic::Accounts(party.clone()));
                match self.take_setting(&setting, *as_of, *ids, *now) {
                    Ok(true) => Ok(()),
                    Ok(false) | Err(CallError::Problem(_)) => self.pass_barrier(*nonce),
                    Err(CallError::Store(error)) => Err(error),
                }
            }
            AccountNotice::Told { holding, is_frozen, set_at } => {
                let AccountScope::Holding(holding) = holding.read() else { return Ok(()) };
                let state = if *is_frozen { AccountState::Frozen } else { AccountState::Open };
                self.on_told_state(&holding, StateRecord { state, set_at: *set_at }, *sender, *now)
            }
            AccountNotice::Review if is_own => self.review_accounts(*now),
            _ => Ok(()),
        }
    }

    /// Returns whether its id is now used up.
    fn take_setting(
        &mut self,
        setting: &AccountSetting,
        as_of: Option<Offset>,
        SettingIds { id, terms }: SettingIds,
        now: Offset,
    ) -> Result<bool, CallError> {
        if SETTINGS.get(&self.db, &id)?.is_some() {
            return Ok(true);
        }
        let state = accounts::judge(&self.db, self.context, setting, as_of)?;
        let mut undecided =
            self.funds.pending_requests.iter().flat_map(|it| it.legs_that_may_commit());
        if setting.state == AccountState::Closed
            && undecided.any(|leg| accounts::rules_out(setting, leg))
        {
            return Ok(false);
        }
        drop(undecided);
        SETTINGS.insert(&mut self.db, &id, &SettingRecord { terms, at: now });
        if let Some(state) = state {
            self.set_state(setting, StateRecord { state, set_at: now })?;
        }
        Ok(true)
    }

    fn set_state(
        &mut self,
        AccountSetting { party, scope, .. }: &AccountSetting,
        record @ StateRecord { state, set_at: now }: StateRecord,
    ) -> Result<(), StoreError> {
        match scope {
            AccountScope::Account(name) => {
                let before = accounts::account_state(&self.db, self.context, name)?;
                let stored =
                    ACCOUNT_STATES.get(&self.db, name)?.map_or(AccountState::Open, |it| it.state);
                self.context.has_account_states = true;
                ACCOUNT_STATES.put(&mut self.db, name, &record);
                if before != Some(state) || stored != state {
                    let change = AccountChange {
                        offset: now,
                        account: name.clone(),
                        instrument: None,
                        state,
                    };
                    self.add_account_change(party, &change);
                }
                match before {
                    Some(before) if before != state => {
                        if before == AccountState::Closed && self.context.is_revised() {
                            self.lift_bar(Bar::Closed(name.clone()), now)?;
                        }
                        self.follow_state(Bar::Account(name.clone()), state, now)
                    }
                    Some(_) => Ok(()),
                    // No call can have named it yet.
                    None => {
                        self.context.accounts_opened += 1;
                        Ok(())
                    }
                }
            }
            AccountScope::Holding(holding) => {
                if let Ok(host) = self.context.directory.host(&holding.owner)
                    && host != self.context.me()
                {
                    UNTOLD_STATES.put(&mut self.db, &(host, holding.clone()), &());
                    self.instructions.reminders.wake();
                }
                self.set_holding_state(holding, party, record, now)
            }
            AccountScope::Instrument(_) | AccountScope::Everything => {
                let instrument = scope.instrument().cloned();
                self.reopen(Reopening { issuer: party.clone(), instrument, at: now })
            }
        }
    }

    fn on_told_state(
        &mut self,
        holding: &Account,
        told: StateRecord,
        sender: MemberId,
        now: Offset,
    ) -> Result<(), StoreError> {
        let directory = &self.context.directory;
        let issuer = directory.issuer(&holding.instrument).ok();
        let issuer = issuer.filter(|it| directory.is_hosted_by(it, sender));
        let Some((issuer, host)) = issuer.zip(directory.host(&holding.owner).ok()) else {
            return Ok(());
        };
        let known = HOLDING_STATES.get(&self.db, holding)?.map(|it| it.set_at);
        if sender == self.context.me() {
            if known == Some(told.set_at) {
                UNTOLD_STATES.delete(&mut self.db, &(host, holding.clone()));
                self.effects.touched.push(Topic::Accounts(issuer));
            }
            self.instructions.reminders.wake();
        } else if host == self.context.me() && known < Some(told.set_at) {
            self.set_holding_state(holding, &issuer, told, now)?;
        }
        Ok(())
    }

    fn set_holding_state(
        &mut self,
        holding: &Account,
        issuer: &Party,
        record: StateRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let before = accounts::holding_state(&self.db, self.context, holding)?;
        let was_awaited = accounts::awaits_word_of_issuer(&self.db, self.context, holding)?;
        let stored =
            HOLDING_STATES.get(&self.db, holding)?.map_or(AccountState::Open, |it| it.state);
        HOLDING_STATES.put(&mut self.db, holding, &record);
        self.context.has_account_states = true;
        if [before, stored] == [record.state; 2] {
            return if was_awaited {
                self.lift_bar(Bar::Holding(holding.clone()), now)
            } else {
                Ok(())
            };
        }
        let (account, instrument) = (holding.name(), Some(holding.instrument.clone()));
        let change = AccountChange { offset: now, account, instrument, state: record.state };
        for party in [&holding.owner, issuer] {
            if self.context.hosts(party) {
                self.add_account_change(party, &change);
            }
        }
        match self.context.hosts(&holding.owner) {
            true => self.follow_state(Bar::Holding(holding.clone()), record.state, now),
            false => Ok(()),
        }
    }

    fn add_account_change(&mut self, party: &Party, change: &AccountChange) {
        ACCOUNT_CHANGES.put(&mut self.db, &(party.clone(), change.offset), change);
        self.effects.touched.push(Topic::Instructions(party.clone()));
    }

    fn follow_state(
        &mut self,
        bar: Bar,
        state: AccountState,
        now: Offset,
    ) -> Result<(), StoreError> {
        if state == AccountState::Open { self.lift_bar(bar, now) } else { self.impose_bar(now) }
    }
}
