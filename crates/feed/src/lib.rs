//! Change data capture: keeps one party's trades, instructions, balances and receipts in PostgreSQL.
//!
//! **Invariant.** The tables hold everything up to the offset in `progress`, once, and nothing later.
//! That holds because rows and offset are written in one transaction, which first checks that the
//! offset is the one from which the rows were read. The feed keeps nothing else. After any doubt it
//! asks the database where it stands, so a crash, a second feed or a database that was restored from
//! a backup all come to the same.

mod connection;
mod conninfo;
mod database;
mod offers;
mod passfile;
mod patience;
mod rows;
mod tls;
mod verifier;

use std::convert::Infallible;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use client::{Client, Holdings, Profile, ReadAt, TradeQuery, UpdateBatch};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Code, Offset, Outcome, Party, Problem, TradeKey, Update};
use tokio::sync::mpsc;

pub use crate::connection::DatabaseConfig;
use crate::database::Database;
use crate::patience::Patience;
use crate::rows::Rows;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Batches whose receipts are fetched at once, and receipts that are fetched at once for each.
const CONCURRENT_BATCHES: usize = 16;
const CONCURRENT_RECEIPTS: usize = 16;
/// The most batches that wait for the database, and that go into one transaction.
const QUEUED_BATCHES: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    #[error("{0}")]
    Node(#[from] Problem),
    /// The database cannot be used at present, or is not where this feed left it.
    #[error("{0}")]
    Interrupted(String),
    /// An operator must see to the database or its address.
    #[error("{0}")]
    Refused(String),
}

impl FeedError {
    fn bad_file(setting: &str, path: &Path, why: impl Display) -> Self {
        Self::Refused(format!("{}, its `{setting}`, cannot be read: {why}", path.display()))
    }
}

pub struct Feed {
    /// It is read again after every failure, so that a renewed token needs no restart.
    pub profile_file: PathBuf,
    pub party: Party,
    pub database: DatabaseConfig,
    /// Whether to go on from the node's balances if it has pruned history that the database lacks.
    pub accepts_gaps: bool,
}

impl Feed {
    /// Outlasts any outage of the node or the database, and ends only with what no retry can cure.
    pub async fn run(&self) -> Result<Infallible, FeedError> {
        let (mut last_complaint, mut patience) = (String::new(), Patience::default());
        let mut first_host = 0;
        let mut profile = Profile::load(&self.profile_file)?;
        loop {
            let Err(error) = self.copy(&profile, &mut first_host, &mut patience).await;
            // A file that is being replaced may be unreadable for a moment.
            let renewed = Profile::load(&self.profile_file).ok().filter(|it| *it != profile);
            let complaint = match error {
                FeedError::Interrupted(why) => why,
                FeedError::Node(problem) if problem.retryable() || renewed.is_some() => {
                    problem.to_string()
                }
                error => return Err(error),
            };
            profile = renewed.unwrap_or(profile);
            if complaint != last_complaint {
                tracing::warn!(why = complaint, "the feed is interrupted, and keeps trying");
                last_complaint = complaint;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Copies the party's stream for as long as one connection to the database lasts.
    async fn copy(
        &self,
        profile: &Profile,
        first_host: &mut usize,
        patience: &mut Patience,
    ) -> Result<Infallible, FeedError> {
        // A client remembers the offsets that it has seen, which the ledger may since have given up.
        let client = Client::connect(profile).await?;
        let source = Source { client, party: &self.party, is_delayed: AtomicBool::new(false) };
        let founded = source.client.founded_at().await?;
        let mut database = self.open(founded, first_host, patience).await?;
        loop {
            tracing::info!(party = %self.party, after = %database.offset(), "feeding");
            let Err(error) = source.follow(&mut database, patience).await;
            let FeedError::Node(Problem { code, earliest_offset: Some(earliest), .. }) = error
            else {
                return Err(error);
            };
            match code {
                Code::HistoryPruned if self.accepts_gaps => {
                    source.skip_gap(&mut database, patience, earliest).await?;
                }
                Code::OffsetAbandoned => {
                    patience.wait_for(database.undo_after(earliest)).await?;
                    let why = format!("the ledger has given up history after offset {earliest}");
                    return Err(FeedError::Interrupted(why));
                }
                _ => return Err(error),
            }
        }
    }

    /// Opens the first server that can be used. It moves `first_host` past that one, so that a server
    /// which lets the feed in and then fails does not keep it from the others.
    async fn open(
        &self,
        founded: Offset,
        first_host: &mut usize,
        patience: &mut Patience,
    ) -> Result<Database, FeedError> {
        let (hosts, mut failures) = (self.database.hosts(), Vec::new());
        for (index, host) in hosts.iter().enumerate().cycle().skip(*first_host).take(hosts.len()) {
            let servers = host.resolve().await.map_err(|error| failures.push((host, error)));
            for server in servers.unwrap_or_default() {
                let opening = async {
                    let connection = self.database.connect(&server).await?;
                    patience.wait_for(Database::open(connection, &self.party, founded)).await
                };
                match opening.await {
                    Ok(database) => {
                        *first_host = index + 1;
                        return Ok(database);
                    }
                    Err(error) => failures.push((host, error)),
                }
            }
        }
        let why = Vec::from_iter(failures.iter().map(|(host, why)| format!("at {host}, {why}")));
        let is_hopeless = failures.iter().all(|it| matches!(it.1, FeedError::Refused(_)));
        Err(if is_hopeless { FeedError::Refused } else { FeedError::Interrupted }(why.join("; ")))
    }
}

/// A party's node, from which the feed reads.
struct Source<'a> {
    client: Client,
    party: &'a Party,
    /// Whether the log has said that calls are being repeated.
    is_delayed: AtomicBool,
}

impl Source<'_> {
    /// Reading and writing run side by side, and whatever arrives during a write goes into the next.
    async fn follow(
        &self,
        database: &mut Database,
        patience: &mut Patience,
    ) -> Result<Infallible, FeedError> {
        let (queue, mut queued) = mpsc::channel(QUEUED_BATCHES);
        let batches = self.client.follow_everything(self.party, database.offset());
        let read = batches
            .map_ok(|batch| self.with_receipts(batch))
            .try_buffered(CONCURRENT_BATCHES)
            .for_each(async |batch| _ = queue.send(batch).await);
        let write = async {
            let mut waiting = Vec::new();
            loop {
                queued.recv_many(&mut waiting, QUEUED_BATCHES).await;
                let (mut rows, mut through) = (Rows::default(), database.offset());
                let ending = waiting.drain(..).try_for_each(|read| {
                    let (batch, receipts) = read?;
                    rows.add(&batch, receipts);
                    through = through.max(batch.offset);
                    Ok::<_, Problem>(())
                });
                let gets_further = through > database.offset();
                patience.wait_for(database.append(rows, through)).await?;
                if gets_further {
                    *patience = Patience::default();
                }
                ending?;
            }
        };
        // The stream ends only after a problem, which the writer returns in its turn.
        let (mut read, mut write) = (std::pin::pin!(read), std::pin::pin!(write));
        tokio::select! {
            () = &mut read => write.await,
            error = &mut write => error,
        }
    }

    /// With the receipt of each update that is a commit, as JSON.
    async fn with_receipts(
        &self,
        batch: UpdateBatch,
    ) -> Result<(UpdateBatch, Vec<Option<String>>), Problem> {
        let receipts = stream::iter(&batch.updates).map(|update| self.receipt(update));
        let receipts = receipts.buffered(CONCURRENT_RECEIPTS).try_collect().await?;
        Ok((batch, receipts))
    }

    async fn receipt(&self, update: &Update) -> Result<Option<String>, Problem> {
        if update.outcome != Outcome::Committed {
            return Ok(None);
        }
        let key = TradeKey { submitter: update.submitter.clone(), id: update.trade_id.clone() };
        let query =
            TradeQuery { min_offset: Some(update.offset), ..TradeQuery::new(self.party, &key) };
        // Stolen keys can commit twice under one id, and the node's answer is then about the first.
        // That may have been pruned, or the party may have had no part in it.
        let receipt = match self.persist(|| self.client.receipt(&query)).await {
            Err(Problem { code: Code::NotCommitted, .. }) => return Ok(None),
            Err(Problem { code: Code::HistoryPruned, earliest_offset: Some(earliest), .. })
                if earliest < update.offset =>
            {
                return Ok(None);
            }
            answer => answer?,
        };
        let is_of_this_commit = receipt.finality.committed_at == update.offset;
        let json = json_api::to_json(&api::v1::Receipt::from(receipt));
        Ok(is_of_this_commit.then(|| String::from_utf8_lossy(&json).into_owned()))
    }

    /// Repeats one call in place. To start again from the database's offset would throw away what the
    /// calls beside it have fetched, and under a quota no batch might ever be whole.
    async fn persist<T, F>(&self, call: impl Fn() -> F) -> Result<T, Problem>
    where
        F: Future<Output = Result<T, Problem>>,
    {
        loop {
            match call().await {
                Err(problem) if problem.retryable() => {
                    if !self.is_delayed.swap(true, Relaxed) {
                        tracing::warn!(why = %problem, "the feed is delayed, and keeps trying");
                    }
                    let delay = problem.retry_after.unwrap_or_default().max(RETRY_AFTER);
                    tokio::time::sleep(delay).await;
                }
                answer => return answer,
            }
        }
    }

    /// Goes on from the oldest balances that the node still has, which may move on meanwhile.
    async fn skip_gap(
        &self,
        database: &mut Database,
        patience: &mut Patience,
        mut to: Offset,
    ) -> Result<(), FeedError> {
        loop {
            let [own, issued] = [Holdings::of, Holdings::issued_by]
                .map(|holdings| holdings(self.party).at(ReadAt::Exactly(to)));
            let balances = |holdings| self.persist(move || self.client.balances(holdings));
            match tokio::try_join!(balances(&own), balances(&issued)) {
                Ok((own, issued)) => {
                    tracing::warn!(after = %database.offset(), %to, "skipping pruned history");
                    let others = issued.value.into_iter().filter(|it| it.owner != *self.party);
                    let skip = database.skip_to(to, own.value.into_iter().chain(others));
                    return patience.wait_for(skip).await;
                }
                Err(Problem {
                    code: Code::HistoryPruned, earliest_offset: Some(later), ..
                }) => {
                    to = later;
                }
                // It has been given up since the node named it. A new stream will say where to go on.
                Err(problem) if problem.code == Code::OffsetAbandoned => {
                    return Err(FeedError::Interrupted(problem.to_string()));
                }
                Err(problem) => return Err(problem.into()),
            }
        }
    }
}
