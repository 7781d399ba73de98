//! What the states of accounts allow. Votes, assessments and calls all ask here, and read only rows that the log changes.
//!
//! **Invariant: a node approves no debit of an account that it knows to be frozen, and no leg that names one of its own
//! that is not open or frozen.** No trade commits without the owner's node and the issuer's, and each knows its own party's
//! freezes from the offset at which they are sequenced. So a freeze needs no other node to take effect.
//!
//! **Invariant: no debit rests on an opening from before the last resumption.** The lost history may have had a freeze.
//! Even the first, so every account is frozen until its owner opens it again, and every holding until its issuer does.
//! One opening of `*` does both for a party, and lifts no freeze that the log has. `models::accounts` checks the rule.

use commit::Reason;
use ledger::{
    Account, AccountChange, AccountName, AccountScope, AccountSetting, AccountState, Code,
    Instrument, Leg, Obstacle, Offset, Party, Posting, Problem,
};
use seal::Authority;
use store::{Read, StoreError};

use crate::state::change_rule::{self, Asked, Past, Verdict};
use crate::state::schema::{
    ACCOUNT_CHANGES, ACCOUNT_STATES, HOLDING_STATES, HOLDINGS, INSTRUMENTS_REOPENED, LocalTrade,
    PARTIES_REOPENED, REVISED_AT,
};
use crate::{CallError, Context};

/// Why this node must reject a trade, if its accounts rule it out. Ask only once its parties are known to have agreed.
///
/// An account that is not open looks like missing consent, and a freeze like a lack of what the leg names.
pub fn objection(
    db: &dyn Read,
    context: &Context,
    trade: &LocalTrade,
) -> Result<Option<Reason>, StoreError> {
    let (is_under_mandates, mut shortage) = (trade.authority == Authority::Mandates, None);
    for leg in trade.legs().filter(|leg| may_be_barred(context, leg)) {
        // No mandate debits a sub-account.
        if is_under_mandates
            && leg.sub_accounts.sender.is_some()
            && leg.sender != trade.key.submitter
            && context.stores(&leg.sender, &leg.instrument)
        {
            return Ok(Some(Reason::NoMandate));
        }
        for posting in Posting::BOTH {
            match bar(db, context, leg, posting)? {
                None => {}
                Some(AccountState::Frozen) if leg.lot.is_some() && context.is_revised() => {
                    shortage = shortage.or(Some(Reason::UnknownLot));
                }
                Some(AccountState::Frozen) => shortage = Some(Reason::InsufficientFunds),
                Some(_) if is_under_mandates => return Ok(Some(Reason::NoMandate)),
                Some(_) if trade.waits() => return Ok(Some(Reason::Postponed)),
                Some(_) => return Ok(Some(Reason::InstructionMismatch)),
            }
        }
    }
    Ok(shortage)
}

/// The party's own accounts for which its node would now reject these legs, or an issuer's as far as this one knows.
pub fn obstacles<'a>(
    db: &dyn Read,
    context: &Context,
    party: &Party,
    legs: impl Iterator<Item = &'a Leg>,
) -> Result<Vec<Obstacle>, StoreError> {
    let mut found = Vec::new();
    for leg in legs.filter(|leg| may_be_barred(context, leg)) {
        for posting in Posting::BOTH.into_iter().filter(|it| leg.side(*it) == party) {
            let debited = leg.account(posting).filter(|_| posting == Posting::Debit);
            if bar(db, context, leg, posting)?.is_some()
                || debited.map_or(Ok(false), |it| awaits_word_of_issuer(db, context, &it))?
            {
                let obstacle = leg.account(posting).map(Obstacle::Account);
                found.extend(obstacle.filter(|it| !found.contains(it)));
            }
        }
    }
    Ok(found)
}

/// On a log that was never resumed, at a node that has never had an account's state set, a leg between main accounts costs only this test.
#[inline]
fn may_be_barred(context: &Context, leg: &Leg) -> bool {
    context.has_account_states || !leg.sub_accounts.is_empty() || context.ticket().is_some()
}

/// The state that rules out one end of a leg, as far as this node answers for it. Unopened counts as closed.
fn bar(
    db: &dyn Read,
    context: &Context,
    leg: &Leg,
    posting: Posting,
) -> Result<Option<AccountState>, StoreError> {
    let Some(account) = leg.account(posting) else { return Ok(None) };
    let state = match context.hosts(&account.owner) {
        true => account_state(db, context, &account.name())?.unwrap_or(AccountState::Closed),
        false => AccountState::Open,
    };
    let state = match (state, posting) {
        (AccountState::Frozen, Posting::Credit) => AccountState::Open,
        (AccountState::Open, Posting::Debit) => holding_state(db, context, &account)?,
        _ => state,
    };
    Ok(Some(state).filter(|it| *it != AccountState::Open))
}

/// For an account of a party here. It is `None` if that has never been opened.
pub fn account_state(
    db: &dyn Read,
    context: &Context,
    name: &AccountName,
) -> Result<Option<AccountState>, StoreError> {
    let (state, set_at) = match ACCOUNT_STATES.get(db, name)? {
        Some(record) => (record.state, record.set_at),
        None if name.sub_account.is_none() => (AccountState::Open, Offset::ZERO),
        None => return Ok(None),
    };
    Ok(Some(match state {
        AccountState::Open if context.was_resumed_after(set_at) => {
            frozen_if(awaits_party(db, context, &name.party)?)
        }
        state => state,
    }))
}

/// As its issuer has set it. Only at the issuer's node does a resumption freeze it.
pub fn holding_state(
    db: &dyn Read,
    context: &Context,
    holding: &Account,
) -> Result<AccountState, StoreError> {
    Ok(match HOLDING_STATES.get(db, holding)? {
        Some(it) if it.state == AccountState::Frozen || !context.was_resumed_after(it.set_at) => {
            it.state
        }
        _ => frozen_if(awaits_issuer(db, context, &holding.instrument)?),
    })
}

fn frozen_if(is_frozen: bool) -> AccountState {
    if is_frozen { AccountState::Frozen } else { AccountState::Open }
}

/// Whether a resumption has frozen the holdings of an instrument whose issuer is here, and has yet to open all of them.
pub fn awaits_issuer(
    db: &dyn Read,
    context: &Context,
    instrument: &Instrument,
) -> Result<bool, StoreError> {
    let issuer = context.ticket().and_then(|_| context.directory.issuer(instrument).ok());
    let Some(issuer) = issuer.filter(|it| context.hosts(it)) else { return Ok(false) };
    Ok(awaits_party(db, context, &issuer)?
        && context.was_resumed_after(INSTRUMENTS_REOPENED.get(db, instrument)?.unwrap_or_default()))
}

/// Whether a resumption has frozen a holding whose issuer is elsewhere, and has yet to say that it has opened that.
/// Issuers say so only from format 8, so an earlier resumption does not count. One that puts format 8 in force does.
pub fn awaits_word_of_issuer(
    db: &dyn Read,
    context: &Context,
    holding: &Account,
) -> Result<bool, StoreError> {
    let issuer = context.ticket().and_then(|_| context.directory.issuer(&holding.instrument).ok());
    let Some(issuer) = issuer.filter(|it| !context.hosts(it)) else { return Ok(false) };
    let resumed_at = context.keyring.roster().last_resumption.map(|it| it.at);
    let is_stale = |at: Option<Offset>| context.was_resumed_after(at.unwrap_or_default());
    Ok(awaits_party(db, context, &issuer)?
        && REVISED_AT.get(db, &())?.is_some_and(|it| resumed_at.is_some_and(|at| it <= at))
        && is_stale(INSTRUMENTS_REOPENED.get(db, &holding.instrument)?)
        && is_stale(HOLDING_STATES.get(db, holding)?.map(|it| it.set_at)))
}

/// Whether the log has been resumed since a party here, or an issuer, last opened `*`.
pub fn awaits_party(db: &dyn Read, context: &Context, party: &Party) -> Result<bool, StoreError> {
    Ok(context.ticket().is_some()
        && context.was_resumed_after(PARTIES_REOPENED.get(db, party)?.unwrap_or_default()))
}

/// Returns the state to write, or `None` if the setting succeeds and alters nothing. It follows
/// [the rule for changes](change_rule): only an opening must have seen what came before it.
pub fn judge(
    db: &dyn Read,
    context: &Context,
    setting: &AccountSetting,
    as_of: Option<Offset>,
) -> Result<Option<AccountState>, CallError> {
    check(context, setting)?;
    let (present, changed_at) = match &setting.scope {
        AccountScope::Account(name) => {
            (account_state(db, context, name)?, ACCOUNT_STATES.get(db, name)?.map(|it| it.set_at))
        }
        AccountScope::Holding(it) => {
            (Some(holding_state(db, context, it)?), HOLDING_STATES.get(db, it)?.map(|it| it.set_at))
        }
        AccountScope::Instrument(it) => (Some(frozen_if(awaits_issuer(db, context, it)?)), None),
        AccountScope::Everything => {
            (Some(frozen_if(awaits_party(db, context, &setting.party)?)), None)
        }
    };
    match (setting.state, present, &setting.scope) {
        (AccountState::Open, ..) => {}
        (_, None, _) => return Err(unknown(&setting.party).into()),
        // A freeze lets no credit in that a closure keeps out.
        (_, Some(AccountState::Closed), _) => return Ok(present),
        (AccountState::Closed, _, AccountScope::Account(name)) if !is_empty(db, name)? => {
            return Err(Problem::new(Code::AccountNotEmpty, "The account was not closed").into());
        }
        (state, ..) => return Ok(Some(state)),
    }
    let resumed_at = context.keyring.roster().last_resumption.map(|it| it.at);
    // What only a resumption has frozen has no row, and has been changed all the same.
    let changed_at = changed_at.or(resumed_at.filter(|_| present == Some(AccountState::Frozen)));
    let is_met = present == Some(AccountState::Open);
    let asked = Asked { as_of, if_revision: None, stops: false, insists: false, is_met };
    match change_rule::judge(asked, Past { changed_at, revision: 0, resumed_at }) {
        Verdict::Take => Ok(Some(AccountState::Open)),
        Verdict::Met => Ok(None),
        Verdict::Conflict => Err(unseen(as_of).into()),
    }
}

/// All that needs no row.
pub fn check(context: &Context, setting: &AccountSetting) -> Result<(), Problem> {
    setting.check()?;
    setting.scope.account().map(|it| context.directory.host(&it.party)).transpose()?;
    let Some(instrument) = setting.scope.instrument() else { return Ok(()) };
    let issuer = context.directory.issuer(instrument)?;
    if issuer == setting.party {
        return Ok(());
    }
    let message = format!(
        "{instrument} is issued by {issuer}, which alone freezes and opens holdings of it. To set a whole \
         account of your own, give no `instrument`."
    );
    Err(Problem { message, ..Code::NotIssuer.into() })
}

fn is_empty(db: &dyn Read, name: &AccountName) -> Result<bool, StoreError> {
    for row in HOLDINGS.scan(db, HOLDINGS.keys_of_account(name)) {
        let (_, holding) = row?;
        if holding.pooled.contracts + holding.lots.contracts > 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether a leg moves what the setting is about in a way that it rules out.
pub fn rules_out(AccountSetting { scope, state, .. }: &AccountSetting, leg: &Leg) -> bool {
    let postings: &[_] = match state {
        AccountState::Open => &[],
        AccountState::Frozen => &[Posting::Debit],
        AccountState::Closed => &Posting::BOTH,
    };
    postings.iter().filter_map(|it| leg.account(*it)).any(|account| {
        scope.account() == Some(account.name())
            && scope.instrument().is_none_or(|it| *it == account.instrument)
    })
}

/// Those of all parties here, oldest first. It is for a store whose later history has been given up.
pub fn account_changes_after(
    db: &dyn Read,
    offset: Offset,
) -> Result<Vec<AccountChange>, StoreError> {
    let mut changes = Vec::new();
    for row in ACCOUNT_CHANGES.with_prefix(db, &()) {
        changes.extend(Some(row?.1).filter(|it| offset < it.offset));
    }
    changes.sort_by_key(|it| it.offset);
    changes.dedup();
    Ok(changes)
}

/// The name is not echoed, since an error may be logged.
pub fn unknown(party: &Party) -> Problem {
    Problem::new(
        Code::UnknownAccount,
        format!("{party} has never opened a sub-account of that name"),
    )
}

fn unseen(as_of: Option<Offset>) -> Problem {
    let message = match as_of {
        Some(_) => {
            "The account has been frozen or closed after `as_of`, so it was not opened. List the accounts again before you decide."
        }
        None => {
            "The account has been frozen or closed, so it was not opened. List the accounts, and give that listing's `offset` as `as_of`."
        }
    };
    Problem { message: message.into(), ..Code::IdConflict.into() }
}

/// Whether the store has any row that could bar a leg between main accounts.
pub fn has_states(db: &dyn Read) -> Result<bool, StoreError> {
    Ok(ACCOUNT_STATES.with_prefix(db, &()).next().transpose()?.is_some()
        || HOLDING_STATES.with_prefix(db, &()).next().transpose()?.is_some())
}
