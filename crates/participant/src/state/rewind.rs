//! Going back to the state after an earlier flush, for a node whose log has been resumed from before all of its backups.
//!
//! Each flush stores the rows that it changes as they were before it, for as long as history is kept.
//!
//! **Invariant: a rewound store has just the rows that the store had after that flush,** but for what has been pruned since.
//! So it reads on as its twin does. That holds for a new table without any change here. Two kinds are spared the copies:
//! those that are only ever [appended](APPENDED) to, and the [marks](MARKS) of pruning, which is not undone.
//! Nor is a new row listed if it [says itself](is_made_after) that it is new.

use std::ops::Range;

use hashbrown::HashSet;
use ledger::Offset;
use serde::{Deserialize, Serialize};
use store::progress::{self, OWN_ROWS};
use store::{Changes, Read, Row, Sorted, Store, StoreError};
use stream::Position;

use crate::state::schema::{
    CHANGE_COUNTS, CHANGES, CHANGES_PRUNED, CONTRACTS, EARLIER_OFFER_CHANGES, HOLDINGS, HORIZON,
    INSTRUCTION_RECORDS, INSTRUCTIONS, InstructionRecord, LATEST_UPDATES, MATCH_TIMES,
    OFFER_CHANGES, OFFER_CHANGES_PRUNED, OFFER_COUNTS, OFFER_LINKS, POSITION, PRUNED_THROUGH,
    TRADES, TradeRecord, UNDO, UPDATES,
};

/// Other rows say where each of these ends.
const APPENDED: [u8; 6] = [
    UPDATES.tag(),
    CHANGES.tag(),
    EARLIER_OFFER_CHANGES.tag(),
    OFFER_CHANGES.tag(),
    CONTRACTS.tag(),
    UNDO.tag(),
];
const MARKS: [u8; 4] =
    [HORIZON.tag(), PRUNED_THROUGH.tag(), CHANGES_PRUNED.tag(), OFFER_CHANGES_PRUNED.tag()];
/// A row of these is made with or after the instruction's record, which has the same key.
const BESIDE_RECORDS: [u8; 2] = [OFFER_LINKS.tag(), MATCH_TIMES.tag()];
/// Then come the offset of the flush, and the number of the page.
const PREFIX: [u8; 2] = [OWN_ROWS, b'u'];
const ROWS_PER_PAGE: usize = 256;
const ROWS_PER_WRITE: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Page<'a> {
    /// Of the flush.
    position: Position,
    /// The offset of the last flush before it that changed anything. If that has no page, no rewind passes this one.
    follows: Offset,
    /// In the order of their keys.
    #[serde(borrow)]
    rows: Vec<EarlierRow<'a>>,
}

/// How much of its key is that of the row before, the rest of its key, and the value that it had.
type EarlierRow<'a> = (usize, &'a [u8], Option<&'a [u8]>);

/// A key, and its value unless it is deleted.
type Write = (Vec<u8>, Option<Vec<u8>>);

fn key(flush: Offset, page: u32) -> Vec<u8> {
    [&PREFIX[..], &flush.0.to_be_bytes(), &page.to_be_bytes()].concat()
}

/// The pages of the flushes before that offset.
pub(crate) fn keys_before(offset: Offset) -> Range<Vec<u8>> {
    key(Offset::ZERO, 0)..key(offset, 0)
}

fn decode(bytes: &[u8]) -> Result<Page<'_>, StoreError> {
    postcard::from_bytes(bytes)
        .map_err(|_| StoreError::Damaged("a page of earlier rows cannot be decoded".into()))
}

/// Whether a store that had read only through `offset` cannot have had this row. Those that can tell stay for ever,
/// and their keys would be much of the pages.
fn is_made_after(offset: Offset, key: &[u8], value: &[u8]) -> bool {
    use commit::codec::decode;
    key[0] == TRADES.tag() && decode::<TradeRecord>(value).is_ok_and(|it| offset < it.requested_at)
        || key[0] == INSTRUCTION_RECORDS.tag()
            && decode::<InstructionRecord>(value).is_ok_and(|it| offset < it.filed_at)
}

/// The pages for a flush that takes the store from `before` to `position`. Format 7 must find every new row listed.
pub(crate) fn pages(
    before: &dyn Read,
    changes: &Sorted,
    position: Position,
    lists_all: bool,
) -> Result<Changes, StoreError> {
    let is_changed = |key: &[u8]| changes.binary_search_by_key(&key, |it| it.0).is_ok();
    // Pruning alone removes an instruction's legs and leaves its record as it is. A copy would outlast the history.
    let is_pruning = |key: &[u8], value: Option<&[u8]>| {
        (key[0], value) == (INSTRUCTIONS.tag(), None)
            && !is_changed(&[&[INSTRUCTION_RECORDS.tag()], &key[1..]].concat())
    };
    let follows = Offset(progress::last_change(before)?);
    let (mut earlier, mut unlisted_records) = (Vec::new(), HashSet::new());
    for (index, &(key, value)) in changes.iter().enumerate() {
        if APPENDED.contains(&key[0]) || MARKS.contains(&key[0]) || is_pruning(key, value) {
            continue;
        }
        let was = if changes.is_new(index) { None } else { before.get(key)? };
        if was.is_none() && !lists_all && value.is_some_and(|it| is_made_after(follows, key, it)) {
            unlisted_records.extend((key[0] == INSTRUCTION_RECORDS.tag()).then(|| &key[1..]));
        } else if was.as_deref() != value {
            earlier.push((key, was));
        }
    }
    earlier.retain(|(key, _)| {
        !(BESIDE_RECORDS.contains(&key[0]) && unlisted_records.contains(&key[1..]))
    });
    let mut pages = Changes::new();
    for (number, chunk) in (0..).zip(earlier.chunks(ROWS_PER_PAGE)) {
        let mut last: &[u8] = &[];
        let rows = chunk.iter().map(|(key, was)| {
            let shared = std::mem::replace(&mut last, key)
                .iter()
                .zip(*key)
                .take_while(|(a, b)| a == b)
                .count();
            (shared, &key[shared..], was.as_deref())
        });
        let page = Page { position, follows, rows: rows.collect() };
        pages.insert(key(position.offset, number), Some(commit::codec::encode(&page)));
    }
    Ok(pages)
}

/// The way from a store's last flush back to an earlier one.
pub struct Rewind<'a> {
    db: &'a dyn Read,
    /// Where that one leaves the store.
    pub position: Position,
    /// The flushes after it, latest first.
    undone: Vec<Offset>,
}

impl<'a> Rewind<'a> {
    /// To the last flush up to that offset. `None` if the store's history does not reach that.
    pub fn plan(db: &'a dyn Read, offset: Offset) -> Result<Option<Self>, StoreError> {
        let horizon = HORIZON.get(db, &())?.unwrap_or_default();
        let (mut flush, mut undone) = (Offset(progress::last_change(db)?), Vec::new());
        while horizon <= flush
            && let Some(page) = db.get(&key(flush, 0))?
        {
            let Page { position, follows, .. } = decode(&page)?;
            if flush <= offset {
                return Ok(Some(Self { db, position, undone }));
            }
            if flush <= follows {
                break;
            }
            undone.push(std::mem::replace(&mut flush, follows));
        }
        Ok(None)
    }

    /// Fills an empty store, and leaves the other as it is.
    pub fn write_to(&self, store: &dyn Store) -> Result<(), StoreError> {
        let (db, through) = (self.db, self.position.offset);
        let rows = db.scan(Vec::new()..key(Offset(through.0 + 1), 0));
        write_all(store, rows.map(|row| row.map(|(key, value)| (key, Some(value)))))?;
        for flush in &self.undone {
            for row in db.scan(key(*flush, 0)..key(*flush, u32::MAX)) {
                let (bytes, mut key, mut earlier) = (row?.1, Vec::new(), Changes::new());
                for (shared, rest, was) in decode(&bytes)?.rows {
                    key.truncate(shared);
                    key.extend(rest);
                    earlier.insert(key.clone(), was.map(Vec::from));
                }
                store.write(&earlier)?;
            }
        }
        let rewound = store.snapshot();
        for keys in appended_since(db, &*rewound)? {
            write_all(store, db.scan(keys).map(|row| row.map(|(key, _)| (key, None))))?;
        }
        for keys in [TRADES.keys(&(), &()), INSTRUCTION_RECORDS.keys(&(), &())] {
            write_all(store, rewound.scan(keys).flat_map(|row| unlisted_deletions(row, through)))?;
        }
        // Flushes that only moved the position may have followed.
        let (member, _) = POSITION
            .get(db, &())?
            .ok_or_else(|| StoreError::Damaged("it has no position".into()))?;
        let position = commit::codec::encode(&(member, self.position));
        let mut last = Changes::from([(POSITION.encode(&()), Some(position))]);
        progress::record(&mut last, through.0);
        store.write(&last)
    }
}

/// What goes with a row that no page has listed, if it is from after that offset.
fn unlisted_deletions(
    row: Result<Row, StoreError>,
    through: Offset,
) -> Vec<Result<Write, StoreError>> {
    match row {
        Ok((key, value)) if is_made_after(through, &key, &value) => {
            let beside = BESIDE_RECORDS.iter().filter(|_| key[0] == INSTRUCTION_RECORDS.tag());
            let tags = beside.chain([&key[0]]);
            tags.map(|tag| Ok(([&[*tag], &key[1..]].concat(), None))).collect()
        }
        Ok(_) => Vec::new(),
        Err(error) => vec![Err(error)],
    }
}

/// The keys beyond the ends that `earlier` has.
fn appended_since(now: &dyn Read, earlier: &dyn Read) -> Result<Vec<Range<Vec<u8>>>, StoreError> {
    let mut keys = Vec::new();
    for row in LATEST_UPDATES.with_prefix(now, &()) {
        let party = row?.0;
        let after = LATEST_UPDATES.get(earlier, &party)?.map_or(0, |it| it.offset.0 + 1);
        keys.push(UPDATES.keys(&(party.clone(), Offset(after)), &party));
    }
    for row in CHANGE_COUNTS.with_prefix(now, &()) {
        let party = row?.0;
        let count = CHANGE_COUNTS.get(earlier, &party)?.unwrap_or_default();
        keys.push(CHANGES.keys(&(party.clone(), count), &party));
    }
    for row in OFFER_COUNTS.with_prefix(now, &()) {
        let party = row?.0;
        let count = OFFER_COUNTS.get(earlier, &party)?.unwrap_or_default().changes;
        keys.push(EARLIER_OFFER_CHANGES.keys(&(party.clone(), count), &party));
        keys.push(OFFER_CHANGES.keys(&(party.clone(), count), &party));
    }
    for row in HOLDINGS.with_prefix(now, &()) {
        let (account, holding) = row?;
        let was = HOLDINGS.get(earlier, &account)?.unwrap_or_default();
        if was.changed_at < holding.changed_at {
            keys.push(CONTRACTS.keys(&(account.clone(), was.end()), &account));
            keys.push(UNDO.keys(&(account.clone(), Offset(was.changed_at.0 + 1)), &account));
        }
    }
    Ok(keys)
}

fn write_all(
    store: &dyn Store,
    mut changes: impl Iterator<Item = Result<Write, StoreError>>,
) -> Result<(), StoreError> {
    loop {
        let some: Changes = changes.by_ref().take(ROWS_PER_WRITE).collect::<Result<_, _>>()?;
        if some.is_empty() {
            return Ok(());
        }
        store.write(&some)?;
    }
}
