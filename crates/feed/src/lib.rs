//! Change data capture: keeps the trades, instructions, balances and receipts of one party, or of all of a node's, in PostgreSQL.
//!
//! **Invariant.** The tables hold everything up to the offset in `progress`, once, and nothing later.
//! That holds because rows and offset are written in one transaction, which first checks that the
//! offset and the parties are those for which the rows were read. The feed keeps nothing else. After any doubt it
//! asks the database where it stands, so a crash, a second feed or a database that was restored from
//! a backup all come to the same.

mod connection;
mod conninfo;
mod database;
mod events;
mod failures;
mod offers;
mod passed_over;
mod passfile;
mod patience;
mod rows;
mod tls;
mod verifier;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use client::{
    Accounts, AllUpdatesBatch, Client, Holdings, Profile, ReadAt, Subscription, TradeQuery,
};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Code, Offset, Outcome, Party, Problem, TradeKey, Update};
use tokio::sync::mpsc;

pub use crate::connection::DatabaseConfig;
use crate::database::{Database, Remains};
use crate::patience::Patience;
use crate::rows::Rows;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Batches whose receipts are fetched at once, and receipts that are fetched at once for each.
const CONCURRENT_BATCHES: usize = 16;
const CONCURRENT_RECEIPTS: usize = 16;
/// The most batches that wait for the database, and that go into one transaction.
const QUEUED_BATCHES: usize = 256;
const WANTED: Subscription =
    Subscription { allegements: false, instructions: true, offers: true, accounts: true };

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    #[error("{0}")]
    Node(#[from] Problem),
    /// The database cannot be used at present, or is not where this feed left it.
    #[error("{0}")]
    Interrupted(String),
    /// Something is missing or not allowed. At the start that is a mistake, but a feed that has seen its tables waits.
    #[error("{0}")]
    Unfit(String),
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
    /// `None` stands for all of the node's parties that the token may read.
    pub party: Option<Party>,
    pub database: DatabaseConfig,
    /// Whether to go on from the node's balances if it has pruned history that the database lacks.
    pub accepts_gaps: bool,
}

impl Feed {
    /// Outlasts any outage of the node or the database, and ends only with what no retry can cure.
    pub async fn run(&self) -> Result<Infallible, FeedError> {
        let (mut last_complaint, mut patience) = (String::new(), Patience::default());
        let mut last_host = None;
        let mut profile = Profile::load(&self.profile_file)?;
        loop {
            let Err(error) = self.copy(&profile, &mut last_host, &mut patience).await;
            // A file that is being replaced may be unreadable for a moment.
            let renewed = Profile::load(&self.profile_file).ok().filter(|it| *it != profile);
            let complaint = match error {
                FeedError::Interrupted(why) | FeedError::Unfit(why) => why,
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
            patience.pause().await;
        }
    }

    /// Copies the party's stream for as long as one connection to the database lasts.
    async fn copy(
        &self,
        profile: &Profile,
        last_host: &mut Option<usize>,
        patience: &mut Patience,
    ) -> Result<Infallible, FeedError> {
        // A client remembers the offsets that it has seen, which the ledger may since have given up.
        let client = Client::connect(profile).await?;
        let source =
            Source { client, party: self.party.as_ref(), is_delayed: AtomicBool::new(false) };
        let founded = source.client.founded_at().await?;
        // No party's name has an asterisk.
        let feed = match &self.party {
            Some(party) => party.to_string(),
            None => format!("*{}", source.client.participant().await?),
        };
        let mut database = self.open(&feed, founded, last_host, patience).await?;
        loop {
            tracing::info!(party = feed, after = %database.offset(), "feeding");
            let feeding = async {
                match &self.party {
                    Some(party) => source.fill_in_offers(party, &mut database, patience).await?,
                    None => {
                        source.take_on_parties(&mut database, patience, self.accepts_gaps).await?
                    }
                }
                source.fill_in_holes(&mut database, patience).await?;
                source.follow(&mut database, patience).await
            };
            let Err(error) = feeding.await;
            let FeedError::Node(Problem { code, earliest_offset: Some(earliest), .. }) = error
            else {
                return Err(error);
            };
            if code == Code::HistoryPruned {
                source
                    .client
                    .check_all_have_pruned(source.party, database.offset(), WANTED)
                    .await?;
            }
            match code {
                Code::HistoryPruned if self.accepts_gaps => {
                    let (parties, gap) =
                        (database.parties().clone(), (database.offset(), earliest));
                    source.skip_gap(&mut database, patience, &parties, gap).await?;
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

    /// Opens the first server that can be used. It begins after the one that it opened last, so that a server
    /// which lets the feed in and then fails does not keep it from the others.
    async fn open(
        &self,
        feed: &str,
        founded: Offset,
        last_host: &mut Option<usize>,
        patience: &mut Patience,
    ) -> Result<Database, FeedError> {
        let (hosts, mut failures) = (self.database.hosts(), Vec::new());
        let (first_host, has_seen_tables) = (last_host.map_or(0, |it| it + 1), last_host.is_some());
        for (index, host) in hosts.iter().enumerate().cycle().skip(first_host).take(hosts.len()) {
            let servers = host.resolve().await.map_err(|error| failures.push((host, error)));
            for server in servers.unwrap_or_default() {
                let opening = async {
                    let connection = self.database.connect(&server).await?;
                    patience
                        .wait_for(Database::open(connection, feed, founded, has_seen_tables))
                        .await
                };
                match opening.await {
                    Ok(database) => {
                        *last_host = Some(index);
                        return Ok(database);
                    }
                    Err(error) => failures.push((host, error)),
                }
            }
        }
        let why = Vec::from_iter(failures.iter().map(|(host, why)| format!("at {host}, {why}")));
        let is_hopeless = failures.iter().all(|it| match it.1 {
            FeedError::Unfit(_) => !has_seen_tables,
            FeedError::Refused(_) => true,
            FeedError::Node(_) | FeedError::Interrupted(_) => false,
        });
        Err(if is_hopeless { FeedError::Refused } else { FeedError::Interrupted }(why.join("; ")))
    }
}

/// A party's node, from which the feed reads.
struct Source<'a> {
    client: Client,
    party: Option<&'a Party>,
    /// Whether the log has said that calls are being repeated.
    is_delayed: AtomicBool,
}

impl Source<'_> {
    /// Makes sure that a feed of all parties has just those that the token may read, since another token may read others.
    async fn take_on_parties(
        &self,
        database: &mut Database,
        patience: &mut Patience,
        accepts_gaps: bool,
    ) -> Result<(), FeedError> {
        let offset = database.offset();
        // The node may lag, and lack parties that its twin has fed.
        self.client.catch_up().await?;
        let readable = self.client.access().await?.read;
        for lost in database.parties().difference(&readable) {
            // The ledger may have given up the very change that added it.
            if self
                .client
                .look_up(&client::NameQuery::of_parties([lost.clone()]))
                .await?
                .directory
                .parties
                .contains(lost)
            {
                return Err(FeedError::Refused(format!(
                    "it has {lost}, which the token may no longer read"
                )));
            }
        }
        let new = stream::iter(readable.difference(database.parties()).cloned());
        let new =
            new.map(async |party| self.has_history(&party, offset).await.map(|it| (party, it)));
        let new: Vec<_> = new.buffered(CONCURRENT_BATCHES).try_collect().await?;
        let older = BTreeSet::from_iter(new.iter().filter(|it| it.1).map(|it| it.0.clone()));
        let events =
            self.event_changes(new.first().map(|it| &it.0), (Offset::ZERO, offset)).await?;
        match older.first() {
            Some(party) if !accepts_gaps => {
                let why = format!(
                    "it lacks the earlier history of {party}, which only --accept-gaps passes over"
                );
                return Err(FeedError::Refused(why));
            }
            Some(_) => {
                let remains = self.remains(&older, (Offset::ZERO, offset)).await?;
                let size = database.rows_of(&events, &older);
                patience
                    .wait_for_rows(size, database.skip((Offset::ZERO, offset), remains, &events))
                    .await?;
            }
            None => {}
        }
        let rows = BTreeMap::from_iter(new.into_iter().map(|(party, _)| (party, Rows::default())));
        let size = database.rows_of(&events, rows.keys());
        patience.wait_for_rows(size, database.append(rows, &events, offset)).await
    }

    /// Whether the party's stream has, or may have had, anything up to that offset.
    async fn has_history(&self, party: &Party, through: Offset) -> Result<bool, Problem> {
        let (mut batches, mut reached) =
            (self.client.follow_everything(party, Offset::ZERO), Offset::ZERO);
        while reached < through {
            let batch = match batches.try_next().await {
                Err(Problem { code: Code::HistoryPruned, .. }) => return Ok(true),
                batch => batch?.expect("the stream ends only with a problem"),
            };
            let offsets = [
                batch.updates.first().map(|it| it.offset),
                batch.instructions.first().map(|it| it.offset),
                batch.offers.first().map(|it| it.offset),
                batch.account_changes.first().map(|it| it.offset),
            ];
            if offsets.into_iter().flatten().any(|it| it <= through) {
                return Ok(true);
            }
            reached = batch.offset;
        }
        Ok(false)
    }

    /// Reading and writing run side by side, and whatever arrives during a write goes into the next.
    async fn follow(
        &self,
        database: &mut Database,
        patience: &mut Patience,
    ) -> Result<Infallible, FeedError> {
        let (queue, mut queued) = mpsc::channel(QUEUED_BATCHES);
        let batches = match self.party {
            Some(party) => (self.client.follow_everything(party, database.offset()))
                .map_ok(|it| AllUpdatesBatch {
                    offset: it.offset,
                    parties: vec![(party.clone(), it)],
                })
                .boxed(),
            None => self.client.follow_all(database.offset(), WANTED),
        };
        let read = batches
            .map_ok(|batch| self.with_receipts(batch))
            .try_buffered(CONCURRENT_BATCHES)
            .for_each(async |batch| _ = queue.send(batch).await);
        let write = async {
            let mut waiting = Vec::new();
            loop {
                queued.recv_many(&mut waiting, QUEUED_BATCHES).await;
                let (mut rows, mut through) = (BTreeMap::<_, Rows>::new(), database.offset());
                let ending = waiting.drain(..).try_for_each(|read| {
                    let (batch, receipts) = read?;
                    let mut receipts = receipts.into_iter();
                    for (party, batch) in batch.parties {
                        let own = receipts.by_ref().take(batch.updates.len()).collect();
                        rows.entry(party).or_default().add(&batch, own);
                    }
                    through = through.max(batch.offset);
                    Ok::<_, Problem>(())
                });
                let gets_further = through > database.offset();
                let known = database.parties();
                let has_new = rows.keys().any(|it| !known.contains(it));
                let after = if has_new { Offset::ZERO } else { database.offset() };
                let events =
                    self.event_changes(rows.keys().chain(known).next(), (after, through)).await?;
                let size = database.rows_of(&events, rows.keys());
                patience.wait_for_rows(size, database.append(rows, &events, through)).await?;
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
        batch: AllUpdatesBatch,
    ) -> Result<(AllUpdatesBatch, Vec<Option<String>>), Problem> {
        let updates = batch
            .parties
            .iter()
            .flat_map(|(party, it)| it.updates.iter().map(move |update| (party, update)));
        let receipts = stream::iter(updates).map(|(party, update)| self.receipt(party, update));
        let receipts = receipts.buffered(CONCURRENT_RECEIPTS).try_collect().await?;
        Ok((batch, receipts))
    }

    async fn receipt(&self, party: &Party, update: &Update) -> Result<Option<String>, Problem> {
        if update.outcome != Outcome::Committed {
            return Ok(None);
        }
        let key = TradeKey { submitter: update.submitter.clone(), id: update.trade_id.clone() };
        let query = TradeQuery { min_offset: Some(update.offset), ..TradeQuery::new(party, &key) };
        // Stolen keys can commit twice under one id, and the node's answer is then about the first.
        // That may have been pruned, or the party may have had no part in it.
        let receipt: api::v1::Receipt =
            match self.persist(|| self.client.receipt_to_keep(&query)).await {
                Err(Problem { code: Code::NotCommitted, .. }) => return Ok(None),
                Err(Problem {
                    code: Code::HistoryPruned, earliest_offset: Some(earliest), ..
                }) if earliest < update.offset => {
                    return Ok(None);
                }
                answer => answer?,
            };
        let is_of_this_commit = Offset(receipt.committed_at) == update.offset;
        let json = json_api::to_json(&receipt);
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

    async fn remains(
        &self,
        parties: &BTreeSet<Party>,
        (after, at): (Offset, Offset),
    ) -> Result<Vec<Remains>, Problem> {
        let of_party = async |party: &Party| {
            let [own, issued] =
                [Holdings::of(party).in_accounts(Accounts::All), Holdings::issued_by(party)]
                    .map(|it| it.at(ReadAt::Exactly(at)));
            let balances = |holdings| self.persist(move || self.client.balances(holdings));
            let (own, issued) = tokio::try_join!(balances(&own), balances(&issued))?;
            let others = issued.value.into_iter().filter(|it| it.owner.party != *party);
            let account_changes = self.account_changes(party, (after, at)).try_concat().await?;
            let balances = own.value.into_iter().chain(others).collect();
            Ok(Remains { party: party.clone(), balances, account_changes })
        };
        stream::iter(parties).map(&of_party).buffered(CONCURRENT_BATCHES).try_collect().await
    }

    /// Goes on from the oldest balances that the node still has, which may move on meanwhile.
    async fn skip_gap(
        &self,
        database: &mut Database,
        patience: &mut Patience,
        parties: &BTreeSet<Party>,
        (after, mut to): (Offset, Offset),
    ) -> Result<(), FeedError> {
        loop {
            match self.remains(parties, (after, to)).await {
                Ok(remains) => {
                    tracing::warn!(%after, %to, "skipping pruned history");
                    let events = self.event_changes(parties.first(), (after, to)).await?;
                    let size = database.rows_of(&events, parties);
                    return patience
                        .wait_for_rows(size, database.skip((after, to), remains, &events))
                        .await;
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
