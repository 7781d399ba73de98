//! A cluster that prunes its log eagerly, in which bank-a never stops buying from bank-b.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::{Client, Holdings, ReadAt};
use cluster::{Cluster, Consortium};
use futures::StreamExt;
use ledger::{Contract, Leg, LegKind, Offset, Outcome, Trade, TradeState, Update};
use shell::Health;
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, timeout};
use tokio_util::sync::CancellationToken;

use crate::disks::files;
use crate::s3::{self, S3};
use crate::support::trading::{balance, commit, fund, leg, party, trade, trust};
use crate::support::{self, PATIENCE, TestCluster, eager, eventually};

pub const CANARY: &str = "canary-9f2c41d7";
const CASH: u64 = 1_000_000_000;
const BONDS: u64 = 1_000_000;
/// A steady load, whatever the machine could do.
const PACE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Objects {
    Directory,
    S3,
}

pub struct Business {
    pub test: TestCluster,
    s3: Option<S3>,
    /// Every outcome that the buyer has been told.
    told: Arc<Mutex<Vec<Update>>>,
    closing: CancellationToken,
    buyer: JoinHandle<()>,
}

/// All that a party's node says about it up to an offset.
#[derive(Debug, PartialEq)]
pub struct Books {
    pub history: Vec<Update>,
    contracts: Vec<Contract>,
}

pub fn consortium() -> Consortium {
    eager(support::consortium(3))
}

fn purchase(id: &str) -> Trade {
    let cash =
        Leg { memo: CANARY.to_owned().try_into().unwrap(), ..leg("bank-a", "bank-b", "EUR", 100) };
    trade("bank-a", id, vec![cash, leg("bank-b", "bank-a", "XS0001", 1)])
}

impl Business {
    pub async fn open(objects: Objects, mut consortium: Consortium) -> Self {
        let s3 = if objects == Objects::S3 { Some(S3::start().await) } else { None };
        consortium.objects = s3.as_ref().map(S3::config);
        let mut test = TestCluster::init(&consortium);
        test.nodes.set_environment(s3::ENVIRONMENT);
        test.nodes.start_all().await.unwrap();

        let cluster = test.cluster();
        fund(cluster, "bank-a", "EUR", CASH).await;
        fund(cluster, "bank-b", "XS0001", BONDS).await;
        trust(cluster, "bank-b", "bank-a", &["EUR", "XS0001"]).await;
        // No later trade touches these, so they can come from nowhere but an old part of a backup.
        trust(cluster, "bank-a", "registrar", &["LU0001"]).await;
        let units = leg("registrar", "bank-a", "LU0001", 5_000);
        let units = Leg { kind: LegKind::Issue { contracts: 5_000 }, ..units };
        commit(cluster, trade("registrar", "units", vec![units])).await;

        let (told, closing) = (Arc::default(), CancellationToken::new());
        let buying = keep_buying(test.client("bank-a").await, Arc::clone(&told), closing.clone());
        Self { test, s3, told, closing, buyer: tokio::spawn(buying) }
    }

    pub fn cluster(&self) -> &Cluster {
        self.test.cluster()
    }

    pub fn objects_folder(&self) -> PathBuf {
        self.s3.as_ref().map_or_else(|| self.cluster().objects_dir(), S3::folder)
    }

    /// For a directory, as a share that is not mounted would be.
    pub fn set_backups_away(&self, is_away: bool) {
        let [here, away] = ["backups", "away"].map(|name| self.objects_folder().join(name));
        match &self.s3 {
            Some(s3) => s3.set_away(is_away),
            None if is_away => std::fs::rename(here, away).unwrap(),
            None => {
                // A put that was under way may have made the folder anew.
                while std::fs::rename(&away, &here).is_err() {
                    std::fs::remove_dir_all(&here).unwrap();
                }
            }
        }
    }

    pub fn commits(&self) -> Vec<Update> {
        let told = self.told.lock().unwrap();
        told.iter().filter(|update| update.outcome == Outcome::Committed).cloned().collect()
    }

    /// Waits for that many more, and returns the offset of the last.
    pub async fn more_commits(&self, count: usize) -> Offset {
        let index = self.commits().len() + count - 1;
        eventually("more trades commit", async || Some(self.commits().get(index)?.offset)).await
    }

    /// No segment that begins before here is left in the archive, unless its deletion is under way.
    pub fn pruned_through(&self) -> Offset {
        let markers = files(&self.objects_folder().join("archive/pruned"));
        Offset(markers.iter().filter_map(time_in_name).max().unwrap_or(0))
    }

    /// Waits until no segment with anything up to `offset` is left.
    pub async fn pruned_past(&self, offset: Offset) {
        eventually("the log is pruned", async || {
            let is_marked = self.pruned_through() > offset;
            let segments = files(&self.objects_folder().join("archive/segments"));
            let is_gone = segments.iter().filter_map(time_in_name).all(|after| after > offset.0);
            (is_marked && is_gone).then_some(())
        })
        .await;
    }

    /// A sequencer serves the last three segments or so from memory, even once the archive is pruned.
    pub async fn outrun_the_sequencers_memory(&self) {
        self.pruned_past(self.more_commits(40).await).await;
    }

    pub async fn health_when(
        &self,
        node: &str,
        what: &str,
        is_so: impl Fn(&Health) -> bool,
    ) -> Health {
        let address = &self.cluster().node(node).unwrap().health;
        eventually(what, async || shell::health::probe(address).await.ok().filter(&is_so)).await
    }

    pub async fn waits_for(&self, node: &str, words: &str) {
        let is_so = |health: &Health| {
            !health.ready && health.waiting_for.as_ref().is_some_and(|it| it.contains(words))
        };
        self.health_when(node, &format!("{node} waits for {words}"), is_so).await;
    }

    pub fn times_logged(&self, node: &str, words: &str) -> usize {
        self.test.log(node).matches(words).count()
    }

    pub async fn books(&self, name: &str, at: Offset) -> Books {
        let (client, party) = (self.test.client(name).await, party(name));
        let (mut updates, mut history) = (client.follow(&party, Offset::ZERO), Vec::new());
        loop {
            let batch = timeout(PATIENCE, updates.next()).await.unwrap().unwrap().unwrap();
            history.extend(batch.updates.into_iter().filter(|update| update.offset <= at));
            if batch.offset >= at {
                break;
            }
        }
        let holdings = Holdings::of(&party).at(ReadAt::Exactly(at));
        let read = async || client.contract_page(&holdings, 10_000, None).await.ok();
        Books { history, contracts: eventually("the contracts are read", read).await.contracts }
    }

    /// Checks that business goes on, and that the books are exactly what the buyer was ever told.
    pub async fn close(mut self) {
        self.more_commits(10).await;
        self.closing.cancel();
        timeout(PATIENCE, &mut self.buyer).await.unwrap().unwrap();
        let (cluster, commits) = (self.cluster(), self.commits());
        let (at, bought) = (commits.last().unwrap().offset, commits.len() as u64);

        for name in ["bank-a", "bank-b", "central-bank", "registrar"] {
            let shown = self.books(name, at).await.history.into_iter().filter(|update| {
                update.outcome == Outcome::Committed && update.trade_id.as_str().starts_with("buy-")
            });
            let key = |update: Update| (update.trade_id, update.offset);
            assert!(
                shown.map(key).eq(commits.iter().cloned().map(key)),
                "{name}'s history differs"
            );
        }
        for update in [&commits[0], &commits[commits.len() / 2]] {
            assert_eq!(commit(cluster, purchase(update.trade_id.as_str())).await, *update);
        }
        assert_eq!(balance(cluster, "bank-a", "EUR", at).await, CASH - 100 * bought);
        assert_eq!(balance(cluster, "bank-b", "EUR", at).await, 100 * bought);
        assert_eq!(balance(cluster, "bank-a", "XS0001", at).await, bought);
        assert_eq!(balance(cluster, "bank-b", "XS0001", at).await, BONDS - bought);
        assert_eq!(balance(cluster, "bank-a", "LU0001", at).await, 5_000);
        self.test.nodes.check().unwrap();
    }
}

pub fn time_in_name(file: impl AsRef<std::path::Path>) -> Option<u64> {
    file.as_ref().file_name()?.to_str()?.parse().ok()
}

async fn keep_buying(buyer: Client, told: Arc<Mutex<Vec<Update>>>, closing: CancellationToken) {
    let mut pace = tokio::time::interval(PACE);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for number in (0..).take_while(|_| !closing.is_cancelled()) {
        pace.tick().await;
        let status = buyer.settle(purchase(&format!("buy-{number}"))).await.unwrap();
        if let TradeState::Decided(update) = status.state {
            told.lock().unwrap().push(update);
        }
    }
}
