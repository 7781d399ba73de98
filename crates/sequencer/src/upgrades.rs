//! The protocol version that a stretch of the log has put in force.
//!
//! **Invariant.** A replica neither stores nor applies an upgrade to a version that its build lacks. It
//! stops there, so it never acknowledges or serves an entry that it might misread.

use base::version::{Mismatch, Protocol};
use stream::{Amendment, Class, LastResumption, Ticket};

use crate::entry::{Base, Entry};

pub fn check(protocol: Protocol) -> Result<(), Mismatch> {
    protocol.version().check("the log")
}

/// The newest protocol in `base` and `entries`, or else the oldest that there is. Entries are searched
/// only where their count of changes to the registry differs from `known_changes`, or moves on.
///
/// A log that was founded with no signed registry has the protocol of a new ledger, as its charter does.
pub fn newest<'a>(
    base: Option<&Base>,
    entries: impl IntoIterator<Item = &'a Entry>,
    mut known_changes: u64,
) -> Protocol {
    let of_change = |common: &[u8]| match Ticket::in_record(common) {
        Some(_) => Some(LastResumption::protocol(common)),
        None => Amendment::decode(common)?.protocol(),
    };
    let mut newest = Protocol::OLDEST;
    if let Some(base) = base.filter(|it| it.checkpoint.id.index > 0) {
        let protocols = base.registry.iter().filter_map(|it| of_change(&it.submission.common));
        newest = protocols.max().unwrap_or_default();
    }
    for entry in entries {
        let Some(count) = entry.stamp().map(|it| it.registry_count) else { continue };
        let is_first = entry.id.index == 1;
        if std::mem::replace(&mut known_changes, count) != count || is_first {
            let change = entry.records().and_then(|mut records| records.pop());
            let change = change.filter(|it| it.class == Class::Registry);
            let protocol = change.and_then(|it| of_change(it.common));
            newest = protocol.or(is_first.then(Protocol::default)).unwrap_or(newest).max(newest);
        }
    }
    newest
}
