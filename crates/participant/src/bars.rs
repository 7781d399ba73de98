//! Which [bars](crate::core::bars) stand behind an instruction's obstacles, and which have been lifted.

use ledger::{AccountState, EventKey, Obstacle, PaymentId};
use store::{Read, StoreError};

use crate::state::schema::{
    Bar, EVENT_PAYMENTS, InstructionKey, Resource, STOPPED_GROUPS, StoppedGroup,
};
use crate::{Context, accounts, events};

/// Whether a bar may be behind it.
pub fn is_stop(obstacle: &Obstacle) -> bool {
    obstacle.is_suspension() || *obstacle == Obstacle::Frozen
}

/// All whose lifting may end one of these. A maturity is never lifted, and what its party gives again is looked at then.
pub fn behind<'a>(
    db: &dyn Read,
    context: &Context,
    case: &InstructionKey,
    obstacles: impl IntoIterator<Item = &'a Obstacle>,
) -> Result<Vec<Bar>, StoreError> {
    let (mut bars, directory) = (Vec::new(), &context.directory);
    let mut add = |bar| bars.extend((!bars.contains(&bar)).then_some(bar));
    for obstacle in obstacles {
        match obstacle {
            Obstacle::PartySuspended(it) => add(Bar::SuspendedParty(it.clone())),
            Obstacle::InstrumentSuspended(it) => add(Bar::SuspendedInstrument(it.clone())),
            Obstacle::NodeSuspended(it) => {
                directory.host(it).into_iter().for_each(|host| add(Bar::SuspendedNode(host)));
            }
            Obstacle::Account(it) if stands(db, context, &Bar::Closed(it.name()))? => {
                add(Bar::Closed(it.name()));
            }
            Obstacle::Account(it) => {
                add(Bar::Account(it.name()));
                add(Bar::Holding(it.clone()));
                if context.ticket().is_some() {
                    add(Bar::ResumedParty(it.owner.clone()));
                    if let Ok(issuer) = directory.issuer(&it.instrument) {
                        add(Bar::ResumedParty(issuer));
                        add(Bar::ResumedInstrument(it.instrument.clone()));
                    }
                }
            }
            Obstacle::Frozen => {
                if PaymentId::is(&case.1.id)
                    && let Some(payment) = EVENT_PAYMENTS.get(db, case)?
                {
                    add(Bar::ResumedEvent(EventKey { issuer: case.0.clone(), id: payment.event }));
                }
            }
            _ => {}
        }
    }
    Ok(bars)
}

/// What a resumption has frozen stands as the bar of the account or of the holding.
pub fn stands(db: &dyn Read, context: &Context, bar: &Bar) -> Result<bool, StoreError> {
    let state = |name| accounts::account_state(db, context, name);
    Ok(match bar {
        Bar::SuspendedParty(it) => context.directory.is_party_suspended(it),
        Bar::SuspendedInstrument(it) => context.directory.is_instrument_suspended(it),
        Bar::SuspendedNode(it) => context.keyring.roster().is_suspended(*it),
        Bar::Account(it) => state(it)? != Some(AccountState::Open),
        Bar::Closed(it) => state(it)?.is_none_or(|it| it == AccountState::Closed),
        Bar::Holding(it) => {
            accounts::holding_state(db, context, it)? != AccountState::Open
                || accounts::awaits_word_of_issuer(db, context, it)?
        }
        Bar::ResumedEvent(it) => events::is_stopped(db, context, it)?,
        Bar::ResumedParty(_) | Bar::ResumedInstrument(_) => false,
    })
}

/// The groups that have claims on the resource and have yet to be woken, although nothing stops them.
pub fn going_on(
    db: &dyn Read,
    context: &Context,
    resource: &Resource,
) -> Result<Vec<StoppedGroup>, StoreError> {
    let mut found = Vec::new();
    let groups = context.waking.map(|_| STOPPED_GROUPS.get(db, resource)).transpose()?;
    'groups: for group in groups.flatten().unwrap_or_default().into_keys() {
        for bar in &group.bars {
            if stands(db, context, bar)? {
                continue 'groups;
            }
        }
        found.push(group);
    }
    Ok(found)
}
