//! Which [bars](crate::core::bars) stand behind an instruction's obstacles.

use ledger::{EventKey, Obstacle, PaymentId};
use store::{Read, StoreError};

use crate::Context;
use crate::state::schema::{Bar, EVENT_PAYMENTS, InstructionKey};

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
