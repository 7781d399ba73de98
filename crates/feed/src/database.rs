//! One connection to PostgreSQL, on which every transaction is a compare-and-set of the feed's offset and parties.
//!
//! A pooler may give each transaction to another session. So no setting, lock or prepared statement
//! outlasts its transaction.

mod holes;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ledger::{AccountChange, Balance, Offset, Party};
use serde_json::{Value, json};
use tokio_postgres::IsolationLevel::ReadCommitted;
use tokio_postgres::Transaction;
use tokio_postgres::types::{ToSql, Type};

use self::tables::{BATCHES_NEED, has_column, prepare_for_batches, prepare_tables};
use crate::FeedError;
use crate::connection::Connection;
use crate::events::EventChanges;
use crate::rows::{Rows, account_row};

/// It keeps two feeds from creating the tables, or from taking a party on, at once.
const LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('harbourline feed'))";
/// The tables that grow with the party's history.
const HISTORY: [&str; 9] = [
    "trades",
    "legs",
    "receipts",
    "instruction_changes",
    "offer_changes",
    "account_changes",
    "event_changes",
    "movements",
    "gaps",
];
const MEND_GAPS_EVERY: Duration = Duration::from_secs(3);

/// What a node still knows of a party's time that it has pruned.
pub struct Remains {
    pub party: Party,
    /// What it owned or had issued at the end.
    pub balances: Vec<Balance>,
    pub account_changes: Vec<AccountChange>,
}

pub struct Database {
    connection: Connection,
    /// Its row of `progress`. For one party's feed, this is the party.
    feed: String,
    /// Those whose rows are whole up to the offset.
    parties: BTreeSet<Party>,
    offset: Offset,
    /// Its row of `offer_progress`, which only one party's feed has.
    offers_offset: Offset,
    /// An earlier release may have left holes after this offset. It is `None` once they have been filled.
    unchecked_after: Option<Offset>,
    /// Whether `progress` has the column `checked_offset`, which keeps that for the next start.
    keeps_checks: bool,
    holds_batches: bool,
    mended_at: Option<Instant>,
}

impl Database {
    /// Creates the tables if they are not there, unless the feed `has_seen_tables`. `founded` tells this ledger
    /// from any other. It always tries to write, and so fails on a standby.
    pub async fn open(
        mut connection: Connection,
        feed: &str,
        founded: Offset,
        has_seen_tables: bool,
    ) -> Result<Self, FeedError> {
        let mut transaction = begin(&mut connection).await?;
        prepare_tables(&transaction, has_seen_tables).await?;
        let holds_batches = prepare_for_batches(&mut transaction).await?;
        let (party, founded) = (feed.to_owned(), column(founded));
        let first = "INSERT INTO progress VALUES ($1, $2, 0) ON CONFLICT DO NOTHING";
        transaction.execute_typed(first, &[text(&party), bigint(&founded)]).await?;
        let progress =
            "SELECT ledger_founded, ledger_offset FROM progress WHERE party = $1 FOR UPDATE";
        let progress = transaction.query_typed_one(progress, &[text(&party)]).await?;
        if progress.try_get::<_, i64>(0)? != founded {
            let why = format!("it holds the history of {party} on another ledger");
            return Err(FeedError::Refused(why));
        }
        let offset = Offset(progress.try_get::<_, i64>(1)?.cast_unsigned());
        let mut offers_offset = offset;
        let parties: BTreeSet<Party> = match feed.parse::<Party>() {
            Ok(only) => {
                let offers = "INSERT INTO offer_progress AS old VALUES ($1, 0) ON CONFLICT (party)
                    DO UPDATE SET ledger_offset = least(old.ledger_offset, $2) RETURNING ledger_offset";
                let offers = transaction
                    .query_typed_one(offers, &[text(&party), bigint(&column(offset))])
                    .await?;
                offers_offset = Offset(offers.try_get::<_, i64>(0)?.cast_unsigned());
                let taken = "SELECT party FROM shared_feeds WHERE party = ANY($1)";
                check_none(&transaction, taken, &[party.as_str()]).await?;
                [only].into()
            }
            Err(_) => {
                let listed = "SELECT party FROM shared_feeds WHERE feed = $1";
                let rows = transaction.query_typed(listed, &[text(&party)]).await?;
                let names =
                    rows.iter().map(|it| it.try_get(0)).collect::<Result<Vec<&str>, _>>()?;
                names.iter().filter_map(|it| it.parse().ok()).collect()
            }
        };
        let keeps_checks = has_column(&transaction, "progress", "checked_offset").await?;
        let checked =
            if keeps_checks { holes::checked_offset(&transaction, &party).await? } else { None };
        let unchecked_after = (checked != Some(offset))
            .then(|| checked.filter(|it| *it < offset).unwrap_or_default());
        if unchecked_after.is_some() {
            let names = Vec::from_iter(parties.iter().map(Party::as_str));
            holes::clear(&transaction, &holes::LEFT_BY_RESTORES, &names, offset).await?;
        }
        transaction.commit().await?;
        Ok(Self {
            connection,
            feed: party,
            parties,
            offset,
            offers_offset,
            unchecked_after,
            keeps_checks,
            holds_batches,
            mended_at: None,
        })
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn parties(&self) -> &BTreeSet<Party> {
        &self.parties
    }

    /// How many rows these `events` come to in a write for these `parties`.
    pub fn rows_of<'a>(
        &self,
        events: &EventChanges,
        parties: impl IntoIterator<Item = &'a Party>,
    ) -> usize {
        let new = parties.into_iter().filter(|it| !self.parties.contains(it)).count();
        new * events.count_after(Offset::ZERO)
            + self.parties.len() * events.count_after(self.offset)
    }

    /// `rows` are all that happened after [`Self::offset`], up to `through`. A party that is new to the feed must have had nothing before.
    pub async fn append(
        &mut self,
        rows: BTreeMap<Party, Rows>,
        events: &EventChanges,
        through: Offset,
    ) -> Result<(), FeedError> {
        let (after, parties) = (self.offset, Vec::from_iter(rows.keys().cloned()));
        let mut tables = BTreeMap::<_, Vec<Value>>::new();
        for (party, rows) in rows {
            for (table, mut rows) in rows.by_table() {
                rows.iter_mut().for_each(|row| row["party"] = party.as_str().into());
                tables.entry(table).or_default().extend(rows);
            }
        }
        if !self.holds_batches
            && tables.get("trades").into_iter().flatten().any(|it| it["trade_number"] != 1)
        {
            return Err(FeedError::Refused(BATCHES_NEED.into()));
        }
        self.move_to(through, &parties, events, async |transaction, parties| {
            for (table, rows) in tables {
                let insert = format!(
                    "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1)"
                );
                transaction.execute_typed(&insert, &[(&Value::from(rows), Type::JSON)]).await?;
            }
            add_to_balances(transaction, parties, after, 1).await
        })
        .await
    }

    /// Records a gap between two offsets for each of these parties, and one movement for each balance that differs from these at its end.
    pub async fn skip(
        &mut self,
        (after, offset): (Offset, Offset),
        remains: Vec<Remains>,
        events: &EventChanges,
    ) -> Result<(), FeedError> {
        let parties = Vec::from_iter(remains.iter().map(|it| it.party.clone()));
        let rows = |of: fn(&Remains) -> Vec<Value>| {
            Value::from_iter(remains.iter().flat_map(|it| {
                of(it).into_iter().map(|mut row| {
                    row["party"] = it.party.as_str().into();
                    row
                })
            }))
        };
        let balances = rows(|it| it.balances.iter().map(|it| json!(it)).collect());
        let changes = rows(|it| it.account_changes.iter().map(account_row).collect());
        self.move_to(offset, &parties, events, async |transaction, parties| {
            let gap = "INSERT INTO gaps SELECT unnest($1), $2, $3";
            let (start, end) = (column(after), column(offset));
            transaction.execute_typed(gap, &[texts(&parties), bigint(&start), bigint(&end)]).await?;
            add_missing(transaction, "account_changes", &changes).await?;
            let differences = "
                INSERT INTO movements
                SELECT party, $2, owner, instrument,
                    coalesce(new.amount, 0) - coalesce(old.amount, 0),
                    coalesce(new.amount_in_lots, 0) - coalesce(old.amount_in_lots, 0)
                FROM json_populate_recordset(NULL::balances, $3) AS new
                FULL JOIN (SELECT * FROM balances WHERE party = ANY($1)) AS old USING (party, owner, instrument)
                WHERE (new.amount, new.amount_in_lots) IS DISTINCT FROM (old.amount, old.amount_in_lots)";
            let values = [texts(&parties), bigint(&end), (&balances, Type::JSON)];
            transaction.execute_typed(differences, &values).await?;
            add_to_balances(transaction, parties, after, 1).await
        })
        .await
    }

    /// Takes back all that came after `offset`, and keeps a copy of it in `abandoned`.
    pub async fn undo_after(mut self, offset: Offset) -> Result<(), FeedError> {
        let offset = offset.min(self.offset);
        let parties = Vec::from_iter(self.parties.iter().cloned());
        let names = &Vec::from_iter(parties.iter().map(Party::as_str))[..];
        let cut = "SELECT party, min(after_offset) FROM gaps
                   WHERE party = ANY($1) AND ledger_offset > $2 GROUP BY party";
        let transaction = begin(&mut self.connection).await?;
        let cut = transaction.query_typed(cut, &[texts(&names), bigint(&column(offset))]).await?;
        transaction.commit().await?;
        // A gap is one movement, so a party's rows cannot stand at an offset within it. A party that is left with
        // no rows at all is taken on anew, so that the others keep theirs.
        let (mut offset, mut emptied) = (offset, Vec::new());
        for gap in &cut {
            match Offset(gap.try_get::<_, i64>(1)?.cast_unsigned()) {
                Offset::ZERO => emptied.push(gap.try_get::<_, &str>(0)?),
                start => offset = offset.min(start),
            }
        }
        if !emptied.is_empty() && emptied.len() == parties.len() {
            (offset, emptied) = (Offset::ZERO, Vec::new());
        }
        self.move_to(offset, &parties, &EventChanges::default(), async |transaction, parties| {
            add_to_balances(transaction, parties, offset, -1).await?;
            if !emptied.is_empty() {
                let release = "DELETE FROM shared_feeds WHERE party = ANY($1)";
                transaction.execute_typed(release, &[texts(&&emptied[..])]).await?;
            }
            for table in HISTORY.into_iter().filter(|it| *it != "gaps" || !cut.is_empty()) {
                let undo = format!(
                    "WITH gone AS (DELETE FROM {table} WHERE party = ANY($1) AND ledger_offset > $2 RETURNING *)
                     INSERT INTO abandoned SELECT party, '{table}', to_jsonb(gone) FROM gone"
                );
                transaction.execute(&undo, &[&parties, &column(offset)]).await?;
            }
            Ok(())
        })
        .await
    }

    /// `write` changes rows of these `parties`, which from then on are this feed's.
    /// Those that are new to it get all of the `events`, and its earlier parties those after [`Self::offset`].
    async fn move_to(
        &mut self,
        offset: Offset,
        parties: &[Party],
        events: &EventChanges,
        write: impl AsyncFnOnce(&Transaction, &[&str]) -> Result<(), FeedError>,
    ) -> Result<(), FeedError> {
        let transaction = begin(&mut self.connection).await?;
        let set = if self.keeps_checks {
            "UPDATE progress SET ledger_offset = $3,
                checked_offset = CASE WHEN checked_offset >= least($2, $3) THEN $3 ELSE checked_offset END
             WHERE party = $1 AND ledger_offset = $2"
        } else {
            "UPDATE progress SET ledger_offset = $3 WHERE party = $1 AND ledger_offset = $2"
        };
        let (from, to) = (column(self.offset), column(offset));
        let values = [text(&self.feed), bigint(&from), bigint(&to)];
        if transaction.execute_typed(set, &values).await? == 0 {
            return Err(FeedError::Interrupted("another feed writes this party's rows".into()));
        }
        if self.feed.parse::<Party>().is_err() {
            // Taking a party on leaves the offset as it is. At one offset parties are only added, so their number tells.
            let count = "SELECT count(*) FROM shared_feeds WHERE feed = $1";
            let count = transaction.query_typed_one(count, &[text(&self.feed)]).await?;
            if usize::try_from(count.try_get::<_, i64>(0)?) != Ok(self.parties.len()) {
                return Err(FeedError::Interrupted("another feed has taken a party on".into()));
            }
        }
        let has_all_offers = self.offset.min(offset) <= self.offers_offset;
        if has_all_offers {
            let set = "UPDATE offer_progress SET ledger_offset = $2 WHERE party = $1";
            transaction.execute_typed(set, &[text(&self.feed), bigint(&to)]).await?;
        }
        if self.mended_at.is_none_or(|it| it.elapsed() > MEND_GAPS_EVERY) {
            mend_gaps(&transaction, &Vec::from_iter(self.parties.iter().map(Party::as_str)))
                .await?;
            self.mended_at = Some(Instant::now());
        }
        let new = Vec::from_iter(
            parties.iter().filter(|it| !self.parties.contains(it)).map(Party::as_str),
        );
        if !new.is_empty() {
            transaction.batch_execute(LOCK).await?;
            check_none(&transaction, "SELECT party FROM progress WHERE party = ANY($1)", &new)
                .await?;
            let adopt = "INSERT INTO shared_feeds SELECT unnest($1), $2 ON CONFLICT DO NOTHING";
            transaction.execute_typed(adopt, &[texts(&&new[..]), text(&self.feed)]).await?;
            holes::clear(&transaction, &holes::KEPT_BY_NODES, &new, Offset::ZERO).await?;
            add_events(&transaction, new, events, Offset::ZERO).await?;
        }
        if offset > self.offset {
            add_events(&transaction, self.parties.iter().map(Party::as_str), events, self.offset)
                .await?;
        }
        write(&transaction, &Vec::from_iter(parties.iter().map(Party::as_str))).await?;
        transaction.commit().await?;
        self.parties.extend(parties.iter().cloned());
        self.offset = offset;
        if has_all_offers {
            self.offers_offset = offset;
        }
        Ok(())
    }
}

async fn begin(connection: &mut Connection) -> Result<Transaction<'_>, FeedError> {
    // At a stricter level, a statement that has waited for a lock would not see what its holder has written.
    let transaction =
        connection.client.build_transaction().isolation_level(ReadCommitted).start().await?;
    // A feed whose machine has vanished must not keep the next one waiting for its locks.
    let settings = "SET LOCAL search_path = harbourline;
                    SET LOCAL idle_in_transaction_session_timeout = '10s'";
    transaction.batch_execute(settings).await?;
    Ok(transaction)
}

/// A statement whose parameters come with their types need not be prepared under a name.
type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);

fn text(value: &(impl AsRef<str> + ToSql + Sync)) -> Parameter<'_> {
    (value, Type::TEXT)
}

fn texts<'a>(values: &'a &[&str]) -> Parameter<'a> {
    (values, Type::TEXT_ARRAY)
}

/// `taken` finds those of the `parties` that a feed of the other kind writes.
async fn check_none(
    transaction: &Transaction<'_>,
    taken: &str,
    parties: &[&str],
) -> Result<(), FeedError> {
    let rows = transaction.query_typed(taken, &[texts(&parties)]).await?;
    let Some(row) = rows.first() else { return Ok(()) };
    let party: &str = row.try_get(0)?;
    Err(FeedError::Refused(format!("{party} cannot be fed into it both by itself and with --all")))
}

fn bigint(value: &i64) -> Parameter<'_> {
    (value, Type::INT8)
}

async fn add_missing(
    transaction: &Transaction<'_>,
    table: &str,
    rows: &Value,
) -> Result<(), FeedError> {
    let insert = format!(
        "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1) ON CONFLICT DO NOTHING"
    );
    transaction.execute_typed(&insert, &[(rows, Type::JSON)]).await?;
    Ok(())
}

/// Each party gets a row for each change after that offset. Only the database ever holds that product.
async fn add_events(
    transaction: &Transaction<'_>,
    parties: impl IntoIterator<Item = &str>,
    events: &EventChanges,
    after: Offset,
) -> Result<(), FeedError> {
    if events.count_after(after) == 0 {
        return Ok(());
    }
    let insert = "
        INSERT INTO event_changes
        SELECT fed, ledger_offset, issuer, event_id, state, kind, instrument, currency,
            rate_numerator, rate_denominator, record_at, pay_from
        FROM unnest($1) AS fed, json_populate_recordset(NULL::event_changes, $2::json)
        ON CONFLICT DO NOTHING";
    let parties = Vec::from_iter(parties);
    transaction
        .execute_typed(insert, &[texts(&&parties[..]), text(&events.json_after(after))])
        .await?;
    Ok(())
}

/// Sees that no gap counts what other rows have too.
async fn mend_gaps(transaction: &Transaction<'_>, parties: &[&str]) -> Result<(), FeedError> {
    let suspects = "SELECT party FROM gaps WHERE party = ANY($1) GROUP BY party, after_offset, ledger_offset
        HAVING count(*) > 1 OR EXISTS (SELECT FROM movements WHERE movements.party = gaps.party
            AND movements.ledger_offset > gaps.after_offset AND movements.ledger_offset < gaps.ledger_offset)";
    let rows = transaction.query_typed(suspects, &[texts(&parties)]).await?;
    let suspects = rows.iter().map(|it| it.try_get(0)).collect::<Result<Vec<&str>, _>>()?;
    if suspects.is_empty() {
        return Ok(());
    }
    let clear = "UPDATE balances SET amount = 0, amount_in_lots = 0 WHERE party = ANY($1)";
    for step in [
        include_str!("later_gap.sql"),
        include_str!("repair.sql"),
        include_str!("refill.sql"),
        clear,
    ] {
        transaction.execute_typed(step, &[texts(&&suspects[..])]).await?;
    }
    add_to_balances(transaction, &suspects, Offset::ZERO, 1).await
}

/// Adds the movements after an offset to the balances, or with a `sign` of -1 takes them off.
async fn add_to_balances(
    transaction: &Transaction<'_>,
    parties: &[&str],
    after: Offset,
    sign: i64,
) -> Result<(), FeedError> {
    let add = "
        INSERT INTO balances AS old
        SELECT party, owner, instrument, $3 * sum(amount), $3 * sum(amount_in_lots)
        FROM movements WHERE party = ANY($1) AND ledger_offset > $2 GROUP BY party, owner, instrument
        ON CONFLICT (party, owner, instrument) DO UPDATE SET
            amount = old.amount + excluded.amount,
            amount_in_lots = old.amount_in_lots + excluded.amount_in_lots";
    transaction
        .execute_typed(add, &[texts(&parties), bigint(&column(after)), bigint(&sign)])
        .await?;
    Ok(())
}

/// An offset counts microseconds, so it fits.
fn column(offset: Offset) -> i64 {
    offset.0.cast_signed()
}
