//! Writes what an earlier release has left out of the rows behind the feed's offset.
//!
//! Such a release moves `progress.ledger_offset` and leaves `checked_offset`, and its dump puts back a table without that
//! column. So the two are equal only while no other release has had a hand in the rows.

use ledger::{Offset, Party};
use serde_json::Value;
use tokio_postgres::Transaction;
use tokio_postgres::types::Type;

use super::{Database, add_events, add_missing, begin, bigint, column, has_column, text, texts};
use crate::FeedError;
use crate::events::EventChanges;

/// The dump of an earlier release does not know these tables, so they keep their later rows when it is restored in place.
pub const LEFT_BY_RESTORES: [&str; 3] = ["offer_changes", "account_changes", "event_changes"];
/// A node prunes none of these.
pub const KEPT_BY_NODES: [&str; 2] = ["account_changes", "event_changes"];

impl Database {
    /// Offers are whole up to here, which is before [`Self::offset`] if a feed of format 4 has written the tables.
    pub fn offers_offset(&self) -> Offset {
        self.offers_offset
    }

    /// Adds those of the `changes` that are missing, up to `through`. If `is_gap`, some before that are lost.
    pub async fn fill_in_offers(
        &mut self,
        changes: Vec<Value>,
        through: Offset,
        is_gap: bool,
    ) -> Result<(), FeedError> {
        let (party, end) = (self.feed.clone(), column(through));
        let changes = Value::from_iter(changes.into_iter().map(|mut row| {
            row["party"] = party.as_str().into();
            row
        }));
        let write = async |transaction: &Transaction, _: &[&str]| {
            add_missing(transaction, "offer_changes", &changes).await?;
            let values = [text(&party), bigint(&end)];
            let set = "UPDATE offer_progress SET ledger_offset = $2 WHERE party = $1 AND ledger_offset < $2";
            if transaction.execute_typed(set, &values).await? > 0 && is_gap {
                transaction.execute_typed("INSERT INTO gaps VALUES ($1, $2, $2)", &values).await?;
            }
            Ok(())
        };
        self.stay(write).await?;
        self.offers_offset = through;
        Ok(())
    }

    pub fn unchecked_after(&self) -> Option<Offset> {
        self.unchecked_after
    }

    pub async fn fill_in_account_changes(&mut self, changes: Value) -> Result<(), FeedError> {
        self.stay(async |transaction, _| {
            add_missing(transaction, "account_changes", &changes).await
        })
        .await
    }

    /// The parties that have changes of offers without accounts after an offset, with the first and the last of those.
    pub async fn offers_without_accounts(
        &mut self,
        after: Offset,
    ) -> Result<Vec<(Party, Offset, Offset)>, FeedError> {
        let parties = Vec::from_iter(self.parties.iter().map(Party::as_str));
        let holes = "SELECT party, min(ledger_offset), max(ledger_offset) FROM offer_changes
            WHERE party = ANY($1) AND ledger_offset > $2 AND account IS NULL GROUP BY party";
        let transaction = begin(&mut self.connection).await?;
        let rows =
            transaction.query_typed(holes, &[texts(&&parties[..]), bigint(&column(after))]).await?;
        transaction.commit().await?;
        let mut holes = Vec::new();
        for row in rows {
            let offset = |index| row.try_get::<_, i64>(index).map(|it| Offset(it.cast_unsigned()));
            let (first, last) = (offset(1)?, offset(2)?);
            holes.extend(row.try_get::<_, &str>(0)?.parse().ok().map(|it| (it, first, last)));
        }
        Ok(holes)
    }

    pub async fn fill_in_accounts_of_offers(
        &mut self,
        party: &Party,
        changes: Vec<Value>,
    ) -> Result<(), FeedError> {
        let set = "
            UPDATE offer_changes AS old SET account = new.account, counterparty_account = new.counterparty_account,
                common_id = new.common_id, trade_date = new.trade_date
            FROM json_populate_recordset(NULL::offer_changes, $2) AS new
            WHERE (old.party, old.ledger_offset, old.number, old.offer_number) = ($1, new.ledger_offset, new.number, new.offer_number)
                AND old.account IS NULL";
        let (party, changes) = (party.as_str(), Value::from(changes));
        self.stay(async |transaction, _| {
            transaction.execute_typed(set, &[text(&party), (&changes, Type::JSON)]).await?;
            Ok(())
        })
        .await
    }

    /// Records that the node has pruned the accounts of offers from `first` to `last`, unless a gap says so already.
    pub async fn lose_accounts_of_offers(
        &mut self,
        party: &Party,
        (first, last): (Offset, Offset),
    ) -> Result<(), FeedError> {
        let gap = "INSERT INTO gaps SELECT $1, $3, $3 WHERE NOT EXISTS (
            SELECT FROM gaps WHERE party = $1 AND after_offset = ledger_offset AND ledger_offset BETWEEN $2 AND $3)";
        let (party, first, last) = (party.as_str(), column(first), column(last));
        self.stay(async |transaction, _| {
            transaction.execute_typed(gap, &[text(&party), bigint(&first), bigint(&last)]).await?;
            Ok(())
        })
        .await
    }

    /// Adds the `events` after that offset, names them in their payments, and notes that no hole is left.
    pub async fn finish_check(
        &mut self,
        events: &EventChanges,
        after: Offset,
    ) -> Result<(), FeedError> {
        let (feed, parties, keeps_checks) =
            (self.feed.clone(), self.parties.clone(), self.keeps_checks);
        let parties = &Vec::from_iter(parties.iter().map(Party::as_str))[..];
        self.stay(async |transaction, _| {
            add_events(transaction, parties.iter().copied(), events, after).await?;
            if has_column(transaction, "trades", "event_id").await? {
                let name = include_str!("../event_ids.sql");
                transaction.execute_typed(name, &[texts(&parties), bigint(&column(after))]).await?;
            }
            if keeps_checks {
                let set = "UPDATE progress SET checked_offset = ledger_offset WHERE party = $1";
                transaction.execute_typed(set, &[text(&feed)]).await?;
            }
            Ok(())
        })
        .await?;
        self.unchecked_after = None;
        Ok(())
    }

    /// A transaction that leaves the offset and the parties as they are.
    async fn stay(
        &mut self,
        write: impl AsyncFnOnce(&Transaction, &[&str]) -> Result<(), FeedError>,
    ) -> Result<(), FeedError> {
        self.move_to(self.offset, &[], &EventChanges::default(), write).await
    }
}

pub async fn checked_offset(
    transaction: &Transaction<'_>,
    feed: &str,
) -> Result<Option<Offset>, FeedError> {
    let checked = "SELECT checked_offset FROM progress WHERE party = $1";
    let checked: Option<i64> =
        transaction.query_typed_one(checked, &[text(&feed)]).await?.try_get(0)?;
    Ok(checked.map(|it| Offset(it.cast_unsigned())))
}

/// Deletes the rows after an offset.
pub async fn clear(
    transaction: &Transaction<'_>,
    tables: &[&str],
    parties: &[&str],
    after: Offset,
) -> Result<(), FeedError> {
    for table in tables {
        let delete = format!("DELETE FROM {table} WHERE party = ANY($1) AND ledger_offset > $2");
        transaction.execute_typed(&delete, &[texts(&parties), bigint(&column(after))]).await?;
    }
    Ok(())
}
