//! Tells the operator which openings, freezes and closures a resumed log has lost, as far as the abandoned store has them.
//!
//! No vote depends on this, since twins may have read different parts of what was lost.

use std::error::Error;
use std::fmt::Write;
use std::path::Path;

use ledger::{AccountChange, Offset};

use crate::store_version;

const FILE: &str = "lost-account-changes.csv";

/// The names go into a file beside that store's own, and not into the log.
pub fn report(evidence: &Path, lost_after: Offset) {
    let file = evidence.join(FILE);
    let list = || -> Result<usize, Box<dyn Error>> {
        let changes =
            participant::account_changes_after(&store_version::look_at(evidence)?, lost_after)?;
        let mut text = "offset,account,instrument,state\n".to_owned();
        for AccountChange { offset, account, instrument, state } in &changes {
            let instrument = instrument.as_ref().map_or("", |it| it.as_str());
            writeln!(text, "{offset},{account},{instrument},{}", state.as_str())?;
        }
        if !changes.is_empty() {
            std::fs::write(&file, text)?;
        }
        Ok(changes.len())
    };
    match list() {
        Ok(0) => {}
        Ok(count) => {
            tracing::error!(count, ?file, "changes of accounts were lost, so tell their parties")
        }
        Err(why) => tracing::warn!(%why, "cannot list the changes of accounts that were lost"),
    }
}
