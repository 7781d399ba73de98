//! A cluster in which trades never stop, by all three ways in, and every one of them must commit.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use client::{Client, Order};
use cluster::{Cluster, Consortium, LocalParticipant};
use ledger::{Coordination, Instruction, Offset, Outcome, TradeState, TradeStatus};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::support::trading::{balance, fund, leg, party, trade, trust};
use crate::support::{self, PATIENCE, TestCluster, eventually, harbourline, success};

const FUNDS: u64 = 1_000_000_000;
const PACE: Duration = Duration::from_millis(10);
const WAYS_IN: usize = 3;

/// As [`support::consortium`], but `custodian` has two replicas, and the log is soon pruned.
pub struct Market {
    pub test: TestCluster,
    /// It connected before any change, and has kept the registry of that time.
    pub buyer: Client,
    commits: Arc<[AtomicU64; WAYS_IN]>,
    closing: CancellationToken,
    traders: Vec<JoinHandle<()>>,
}

impl Market {
    pub async fn open() -> Self {
        let test = TestCluster::start_with(&consortium()).await;
        let cluster = test.cluster();
        fund(cluster, "bank-a", "EUR", FUNDS).await;
        fund(cluster, "bank-b", "XS0001", FUNDS).await;
        trust(cluster, "bank-b", "bank-a", &["EUR", "XS0001"]).await;
        let (buyer, seller) = (test.client("bank-a").await, test.client("bank-b").await);
        let (commits, closing) = (Arc::default(), CancellationToken::new());
        let traders = (0..WAYS_IN).map(|way| {
            let clients = (buyer.clone(), seller.clone());
            tokio::spawn(keep_trading(way, clients, Arc::clone(&commits), closing.clone()))
        });
        let market = Self { traders: traders.collect(), test, buyer, commits, closing };
        market.more_commits().await;
        market
    }

    /// As it is now.
    pub fn cluster(&self) -> Cluster {
        Cluster::load(self.test.dir()).unwrap()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command.args(words.split(' ')).env("HARBOURLINE_DIR", self.test.dir());
        command
    }

    /// Returns once trades have committed after the change, too.
    pub async fn govern(&self, words: &str) -> Offset {
        let made = success(&mut self.command(&format!("govern {words}")));
        self.more_commits().await;
        Offset(made["offset"].as_u64().unwrap())
    }

    pub async fn more_commits(&self) {
        let counts = || self.commits.each_ref().map(|count| count.load(Ordering::Relaxed));
        let before = counts();
        eventually("more trades commit", async || {
            assert!(!self.traders.iter().any(JoinHandle::is_finished), "a trade did not commit");
            counts().iter().zip(before).all(|(now, before)| *now >= before + 3).then_some(())
        })
        .await;
    }

    pub async fn pruned_past(&self, offset: Offset) {
        let markers = self.cluster().objects_dir().join("archive/pruned");
        eventually("the log is pruned", async || {
            let mut names = std::fs::read_dir(&markers).ok()?.flatten().map(|it| it.file_name());
            names.find(|name| name.to_string_lossy().parse().is_ok_and(|it| Offset(it) > offset))
        })
        .await;
    }

    /// Checks that the books hold exactly the trades that were made.
    pub async fn close(mut self) {
        self.more_commits().await;
        self.closing.cancel();
        for trader in self.traders.drain(..) {
            timeout(PATIENCE, trader).await.unwrap().unwrap();
        }
        let bought: u64 = self.commits.iter().map(|count| count.load(Ordering::Relaxed)).sum();
        let (cluster, at) = (self.cluster(), self.buyer.offset().await.unwrap());
        assert_eq!(balance(&cluster, "bank-a", "XS0001", at).await, bought);
        assert_eq!(balance(&cluster, "bank-b", "XS0001", at).await, FUNDS - bought);
        assert_eq!(balance(&cluster, "bank-b", "EUR", at).await, 100 * bought);
    }
}

/// The nodes that a command has started belong to no supervisor.
impl Drop for Market {
    fn drop(&mut self) {
        self.traders.iter().for_each(JoinHandle::abort);
        self.test.nodes.kill_all();
        let _ = self.command("down").output();
    }
}

fn consortium() -> Consortium {
    let participants = support::participants()
        .into_iter()
        .map(|it| LocalParticipant { replicas: if it.name == "custodian" { 2 } else { 1 }, ..it });
    support::eager(Consortium::local(3, participants, support::instruments()).unwrap())
}

pub fn outcome(status: &TradeStatus) -> Option<Outcome> {
    let TradeState::Decided(update) = &status.state else { return None };
    Some(update.outcome)
}

async fn keep_trading(
    way: usize,
    (buyer, seller): (Client, Client),
    commits: Arc<[AtomicU64; WAYS_IN]>,
    closing: CancellationToken,
) {
    for number in (0..).take_while(|_| !closing.is_cancelled()) {
        let legs = vec![leg("bank-a", "bank-b", "EUR", 100), leg("bank-b", "bank-a", "XS0001", 1)];
        let trade = trade("bank-a", &format!("buy-{way}-{number}"), legs);
        let status = match way {
            0 => buyer.settle(Order::Sealed(trade)).await,
            1 => buyer.settle(Order::Plain(trade)).await,
            _ => {
                let (key, sides) = (trade.key, [party("bank-a"), party("bank-b")]);
                let side = |party| Instruction {
                    party,
                    key: key.clone(),
                    legs: trade.legs.clone(),
                    sides: None,
                };
                let [buys, sells] = sides.clone().map(side);
                let coordination = Coordination { key, sides: sides.into() };
                let all = tokio::try_join!(
                    buyer.settle(buys),
                    seller.settle(sells),
                    buyer.settle(coordination)
                );
                all.map(|(_, at_the_seller, _)| at_the_seller)
            }
        };
        let status = status.unwrap();
        assert_eq!(outcome(&status), Some(Outcome::Committed), "{status:?}");
        commits[way].fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(PACE).await;
    }
}
