//! Cache warming, for a store that is being restored.
//!
//! The core reads one row after another, and would wait for the object store at each. But the trades that
//! it is about to replay are like the last ones in its backup: the same parties submit them, under the
//! next ids, and pay from the same accounts. So all that those would read is fetched first, in parallel.

use std::collections::BTreeMap;

use store::{LsmStore, StoreError};

use crate::state::pool;
use crate::state::schema::{CONTRACTS, HOLDINGS, TRADES};

/// How many of the latest rows of a table are looked at.
const MAX_ROWS: usize = 500_000;
/// About as many accounts' contracts as the cache has room for.
const MAX_ACCOUNTS: usize = 1_024;
const KEYS_AT_ONCE: usize = 512;

/// It changes how long reads take, and never what they give.
pub fn warm_up(store: &LsmStore) -> Result<(), StoreError> {
    if store.is_whole() {
        return Ok(());
    }
    let (latest, mut last_ids) = (store.latest(), BTreeMap::new());
    for row in TRADES.with_prefix(&latest, &()).take(MAX_ROWS) {
        let (key, record) = row?;
        let last =
            last_ids.entry(key.submitter.clone()).or_insert((record.requested_at, key.clone()));
        if last.0 < record.requested_at {
            *last = (record.requested_at, key);
        }
    }
    let mut keys = Vec::from_iter(last_ids.values().map(|(_, key)| TRADES.encode(key)));

    let accounts = HOLDINGS.with_prefix(&latest, &()).take(MAX_ROWS);
    let mut accounts = accounts.collect::<Result<Vec<_>, _>>()?;
    accounts.sort_by_key(|(_, holding)| std::cmp::Reverse(holding.changed_at));
    for (account, holding) in accounts.into_iter().take(MAX_ACCOUNTS) {
        let starts = pool::possible_starts(holding.front);
        keys.extend(starts.map(|start| CONTRACTS.encode(&(account.clone(), start))));
    }
    keys.chunks(KEYS_AT_ONCE).try_for_each(|keys| store.prefetch(keys))
}
