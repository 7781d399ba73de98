//! The roster, and the protocol version that is stored beside it.

use base::version::{Feature, Protocol};
use commit::Roster;
use store::{Read, StoreError, Transaction};

use crate::state::schema::{
    LAST_RESUMPTION, NETTING_AGENT, PROTOCOL, RECENT_CHANGES, ROSTER, VERSION,
};

pub fn read_roster(db: &dyn Read) -> Result<Option<Roster>, StoreError> {
    let Some(mut roster) = ROSTER.get(db, &())? else { return Ok(None) };
    roster.charter.protocol = PROTOCOL.get(db, &())?.unwrap_or(Protocol::OLDEST);
    let only_the_last = [(roster.charter.last, [0; 8])];
    roster.charter.recent = RECENT_CHANGES.get(db, &())?.unwrap_or(only_the_last.into());
    roster.netting_agent = NETTING_AGENT.get(db, &())?;
    if let Some((resumption, renewal)) = LAST_RESUMPTION.get(db, &())? {
        (roster.last_resumption, roster.charter.renewal) = (Some(resumption), renewal);
    }
    Ok(Some(roster))
}

/// The write that applies an upgrade also raises the store's version. So after a crash the store is
/// either wholly from before the upgrade, or refused by the builds that lack it.
pub fn write_roster(db: &mut Transaction, roster: &Roster) {
    ROSTER.put(db, &(), roster);
    if let Some(agent) = &roster.netting_agent {
        NETTING_AGENT.put(db, &(), agent);
    }
    if let Some(resumption) = roster.last_resumption {
        LAST_RESUMPTION.put(db, &(), &(resumption, roster.charter.renewal));
    }
    if roster.protocol().allows(Feature::StoredProtocol) {
        PROTOCOL.put(db, &(), &roster.protocol());
        RECENT_CHANGES.put(db, &(), &roster.charter.recent);
        VERSION.put(db, &(), &roster.protocol().version().mark());
    }
}
