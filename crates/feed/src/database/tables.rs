//! Creates the tables, and adds to those that an earlier release has made or an earlier dump has put back.
//!
//! A restore in place leaves alone whatever its dump does not know. So each table and each column is looked for by itself.

use tokio_postgres::Transaction;
use tokio_postgres::error::SqlState;

use super::{LOCK, texts};
use crate::FeedError;

/// The number in `schema.sql`.
const SCHEMA_VERSION: i32 = 1;
/// The tables to which `schema.sql` gives a primary key.
const KEYED: [&str; 7] =
    ["progress", "trades", "legs", "receipts", "instruction_changes", "movements", "balances"];
/// These have one too, and are missing from what an earlier release has made.
const KEYED_LATER: [&str; 5] =
    ["offer_changes", "offer_progress", "shared_feeds", "account_changes", "event_changes"];
pub const BATCHES_NEED: &str = "a netting batch needs harbourline.trades.trade_number in the primary keys (drop any \
    foreign key or view of yours that depends on those, and run the feed once as the owner of the tables)";

pub async fn prepare_tables(
    transaction: &Transaction<'_>,
    has_seen_tables: bool,
) -> Result<(), FeedError> {
    transaction.batch_execute(LOCK).await?;
    let facts = "SELECT current_setting('server_encoding'), ARRAY (
        SELECT tablename::text FROM pg_tables WHERE schemaname = 'harbourline')";
    let facts = transaction.query_typed_one(facts, &[]).await?;
    // In any other encoding, a counterparty could stop the feed with one letter of a memo.
    if facts.try_get::<_, &str>(0)? != "UTF8" {
        return Err(FeedError::Refused("its encoding is not UTF8".into()));
    }
    let tables: Vec<&str> = facts.try_get(1)?;
    let later = KEYED_LATER.into_iter().filter(|it| tables.contains(it));
    let keyed = Vec::from_iter(KEYED.into_iter().chain(later));
    if has_seen_tables || tables.iter().any(|it| keyed.contains(it)) {
        check_restored(transaction, &keyed).await?;
    }
    for (table, script) in [
        ("version", include_str!("../schema.sql")),
        ("offer_changes", include_str!("../offers.sql")),
        ("shared_feeds", include_str!("../shared_feeds.sql")),
        (
            "offer_progress",
            concat!(include_str!("../offer_progress.sql"), include_str!("../latest_offers.sql")),
        ),
        ("account_changes", include_str!("../accounts.sql")),
        ("event_changes", include_str!("../events.sql")),
    ] {
        if !tables.contains(&table) {
            transaction
                .batch_execute(script)
                .await
                .map_err(|it| cannot_create(&format!("the table harbourline.{table}"), it))?;
        }
    }
    add_columns(transaction).await?;
    // A published table without a key allows no DELETE, unless its whole row is its identity.
    let lacks_identity = "SELECT FROM pg_class
        WHERE oid = 'gaps'::regclass AND relreplident = 'd' AND pg_has_role(relowner, 'USAGE')";
    if !transaction.query_typed(lacks_identity, &[]).await?.is_empty() {
        transaction.batch_execute("ALTER TABLE gaps REPLICA IDENTITY FULL").await?;
    }
    // The table has no key, so a restore may have added a second row.
    match transaction.query_typed_one("SELECT max(version) FROM version", &[]).await?.try_get(0)? {
        SCHEMA_VERSION => Ok(()),
        other => Err(FeedError::Refused(format!(
            "its tables are of version {other}, and this build writes version {SCHEMA_VERSION}"
        ))),
    }
}

async fn add_columns(transaction: &Transaction<'_>) -> Result<(), FeedError> {
    let mut has_added = false;
    if !has_column(transaction, "offer_changes", "trade_date").await? {
        let script =
            concat!(include_str!("../offer_accounts.sql"), include_str!("../latest_offers.sql"));
        let lacking = "the accounts' columns of harbourline.offer_changes";
        transaction.batch_execute(script).await.map_err(|it| cannot_create(lacking, it))?;
        has_added = true;
    }
    // Only its owner can add a column. Until then, the feed does without these.
    for (table, column, kind) in
        [("trades", "event_id", "text"), ("progress", "checked_offset", "bigint")]
    {
        let owned = format!(
            "SELECT FROM pg_class WHERE oid = '{table}'::regclass AND pg_has_role(relowner, 'USAGE')"
        );
        if !has_column(transaction, table, column).await?
            && !transaction.query_typed(&owned, &[]).await?.is_empty()
        {
            transaction.batch_execute(&format!("ALTER TABLE {table} ADD {column} {kind}")).await?;
            has_added = true;
        }
    }
    if has_added && has_column(transaction, "progress", "checked_offset").await? {
        transaction.batch_execute("UPDATE progress SET checked_offset = NULL").await?;
    }
    Ok(())
}

pub async fn has_column(
    transaction: &Transaction<'_>,
    table: &str,
    column: &str,
) -> Result<bool, FeedError> {
    let found = format!(
        "SELECT FROM pg_attribute WHERE attrelid = '{table}'::regclass AND attname = '{column}'"
    );
    Ok(!transaction.query_typed(&found, &[]).await?.is_empty())
}

/// A restore adds its rows to any that it finds, and makes the keys last. So nothing is written until those are there.
async fn check_restored(transaction: &Transaction<'_>, keyed: &[&str]) -> Result<(), FeedError> {
    let lacking = "SELECT name FROM unnest($1) AS name WHERE NOT EXISTS (
        SELECT FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
        WHERE relnamespace = to_regnamespace('harbourline') AND relname = name AND indisprimary)";
    let lacking = transaction.query_typed(lacking, &[texts(&keyed)]).await?;
    let Some(row) = lacking.first() else { return Ok(()) };
    let table: &str = row.try_get(0)?;
    Err(FeedError::Interrupted(format!(
        "harbourline.{table} or its primary key is missing, so the feed waits for a restore (to \
         begin afresh, drop the schema and start the feed again)"
    )))
}

/// Returns whether the tables' keys have `trade_number` now. Only their owner can add it, and only a batch needs it.
pub async fn prepare_for_batches(transaction: &mut Transaction<'_>) -> Result<bool, FeedError> {
    // A restore makes the function first and its triggers last, and would stop at any that the feed had made.
    let facts = "SELECT bool_and(pg_has_role(relowner, 'USAGE')) AND has_schema_privilege('harbourline', 'CREATE'),
            to_regproc('harbourline.first_trade') IS NOT NULL,
            bool_and(pg_get_indexdef(indexrelid) LIKE '%trade_number%')
        FROM pg_class JOIN pg_index ON indrelid = pg_class.oid AND indisprimary
        WHERE indrelid IN ('trades'::regclass, 'legs'::regclass, 'receipts'::regclass)";
    let facts = transaction.query_typed_one(facts, &[]).await?;
    let [is_owner, has_function, has_keys]: [bool; 3] =
        [facts.try_get(0)?, facts.try_get(1)?, facts.try_get(2)?];
    if is_owner && !(has_function && has_column(transaction, "trades", "trade_number").await?) {
        transaction.batch_execute(include_str!("../batches.sql")).await?;
    }
    if has_keys || !is_owner {
        return Ok(has_keys);
    }
    let attempt = transaction.savepoint("keys").await?;
    match attempt.batch_execute(include_str!("../batch_keys.sql")).await {
        Ok(()) => Ok(attempt.commit().await.map(|()| true)?),
        Err(error) if error.code() == Some(&SqlState::DEPENDENT_OBJECTS_STILL_EXIST) => {
            tracing::warn!("{BATCHES_NEED}");
            Ok(attempt.rollback().await.map(|()| false)?)
        }
        Err(error) => Err(error.into()),
    }
}

fn cannot_create(lacking: &str, error: tokio_postgres::Error) -> FeedError {
    if error.code() != Some(&SqlState::INSUFFICIENT_PRIVILEGE) {
        return error.into();
    }
    FeedError::Unfit(format!(
        "it lacks {lacking}, which this role may not create (run the feed once \
         as the owner of the schema and its tables, and grant this role the new tables)"
    ))
}
