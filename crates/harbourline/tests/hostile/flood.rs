//! A member sends all that it can, and honest trades keep committing meanwhile.
//!
//! That none is ever held, and how much may overtake one, is for the sequencer's `tests::paces`, where no machine starves a node.

use std::time::{Duration, Instant};

use client::{Client, Wait};
use commit::Message;
use commit::codec::encode;
use ledger::{Code, Outcome, TradeState, Update};
use stream::{Class, Event, MemberId, Submission, Timestamp};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::starvation::Starvation;
use crate::support::links::link;
use crate::support::trading::{commit, leg, trade};
use crate::support::{PATIENCE, TestCluster, eventually};
use crate::{market, member};

/// Trades go on until the flood has lasted this long in the log, so that a backlog has time to grow.
const FLOOD_LASTS: Duration = Duration::from_secs(5);
const LEAST_TRADES: usize = 20;
/// A sealed part opens with its encapsulation.
const ENCAPSULATION_BYTES: usize = 32;
/// A member that is this far behind is silent.
const SILENCE_BUILDS_FOR: Duration = Duration::from_secs(1);

/// What costs its readers most for each byte: a request, for the mediator and for every node that
/// the honest trades need, with parts just long enough that each must try its key on them.
fn small_request(market: &TestCluster, class: Class) -> Submission {
    let common = encode(&Message::Request).into();
    let nodes = ["bank-a", "custodian", "central-bank", "bank-c"].map(|node| member(market, node));
    let recipients = nodes.into_iter().chain([MemberId::MEDIATOR]);
    let mut parts = Vec::from_iter(recipients.map(|member| (member, vec![9; 64].into())));
    parts.sort();
    Submission { class, expires_at: Timestamp::MAX, once: None, common, parts }
}

/// A reader remembers the key for each encapsulation, so only a new one costs it a key exchange.
fn with_new_encapsulations(submission: &Submission) -> Submission {
    let parts = submission.parts.iter().map(|(recipient, part)| {
        let encapsulation: [u8; ENCAPSULATION_BYTES] = rand::random();
        (*recipient, [&encapsulation, &part[ENCAPSULATION_BYTES..]].concat().into())
    });
    Submission { parts: parts.collect(), ..submission.clone() }
}

async fn flood((sender, mut events): (link::Sender, link::Receiver), submission: Submission) {
    while let Some(event) = events.recv().await {
        if let Event::Batch(batch) = event {
            // Or the sequencer would hold it to the pace of its own silence.
            sender.has_read(&batch);
        }
        while sender.send(with_new_encapsulations(&submission)).is_ok() {}
    }
}

/// Has `bank-a` pay `bank-b` during an attack.
pub struct Payer<'a> {
    market: &'a TestCluster,
    starvation: Starvation,
}

impl<'a> Payer<'a> {
    /// Call it before the attack begins.
    pub fn new(market: &'a TestCluster) -> Self {
        Self { market, starvation: Starvation::watch(market) }
    }

    /// How often `bank-a`'s node has held or refused a call: for a silent node, and for anything else.
    async fn admission_stops(&self) -> [f64; 2] {
        let health = &self.market.cluster().node("bank-a").unwrap().health;
        let scrape = async || shell::health::scrape(health).await.ok();
        let text = eventually("it is scraped", scrape).await;
        [true, false].map(|is_for_silence| {
            let series = text.lines().filter(|line| {
                line.starts_with("harbourline_admission_stops_total")
                    && line.contains("NODE_SILENT") == is_for_silence
            });
            let counts = series.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
            counts.reduce(|all, count| all + count).expect("the series is there from the start")
        })
    }

    /// Sends once, as `settle` would hide `NODE_SILENT` by trying again. The node would hide it too, by
    /// holding the call, so its count of those must not rise. The one excuse is that the machine had just
    /// starved a node, which then was silent indeed. The trade must then commit all the same, but shows
    /// nothing of the attack, and so is not returned.
    pub async fn pay_unrefused(&self, client: &Client, id: &str) -> Option<Update> {
        let trade = trade("bank-a", id, vec![leg("bank-a", "bank-b", "EUR", 1)]);
        let (before, began) = (self.admission_stops().await, Instant::now());
        let sent =
            async { client.submit_sealed(&trade, client.expiry().await?, Wait::ForOutcome).await };
        let answer = timeout(PATIENCE, sent).await.expect("the trade is decided");
        self.market.nodes.check().expect("every node is running");
        let after = self.admission_stops().await;
        let was_stopped = after != before;
        if was_stopped {
            let is_excused =
                after[1] == before[1] && self.starvation.was_seen_since(began - SILENCE_BUILDS_FOR);
            assert!(is_excused, "the trade was stopped, {before:?} to {after:?}: {answer:?}");
            println!("{id} was stopped while the machine starved a node");
        }
        match answer.map(|status| status.state) {
            Ok(TradeState::Decided(update)) if update.outcome == Outcome::Committed => {
                (!was_stopped).then_some(update)
            }
            Err(problem) if was_stopped && problem.code == Code::NodeSilent => {
                commit(self.market.cluster(), trade).await;
                None
            }
            answer => panic!("the trade did not commit at its first try: {answer:?}"),
        }
    }
}

/// What the log has of the flood.
#[derive(Default)]
struct Sequenced {
    /// For each submission, the times of its like, in order.
    times: [Vec<Timestamp>; 2],
    through: Timestamp,
}

impl Sequenced {
    fn between(&self, from: Timestamp, to: Timestamp) -> [usize; 2] {
        let count = |times: &Vec<_>, end| times.partition_point(|time| *time <= end);
        self.times.each_ref().map(|times| count(times, to) - count(times, from))
    }
}

/// Reads as the mediator, which alone is sent all of the flood. It never reports how far it has
/// read, so it neither makes room for the flood nor answers for a mediator that has fallen behind.
fn watch_flood(
    market: &TestCluster,
    submissions: &[Submission; 2],
    tasks: &mut JoinSet<()>,
) -> watch::Receiver<Sequenced> {
    let ((sender, mut events), flooder) = (link(market, "mediator-0"), member(market, "bank-c"));
    let commons = submissions.each_ref().map(|submission| submission.common.clone());
    let (sequenced, watched) = watch::channel(Sequenced::default());
    tasks.spawn(async move {
        let _keeps_the_link = sender;
        while let Some(event) = events.recv().await {
            let Event::Batch(batch) = event else { continue };
            sequenced.send_modify(|sequenced| {
                for (times, common) in sequenced.times.iter_mut().zip(&commons) {
                    let own = batch.deliveries.iter().filter(|it| it.sender == flooder);
                    times.extend(own.filter(|it| it.common == common).map(|it| it.timestamp));
                }
                sequenced.through = batch.through.offset;
            });
        }
    });
    watched
}

/// Each submission has a link of its own, and each kind must keep reaching the log.
async fn trade_during_flood(market: &TestCluster, submissions: [Submission; 2]) {
    market.nodes.stop("bank-c").await.unwrap();
    let (payer, mut tasks) = (Payer::new(market), JoinSet::new());
    let sequenced = watch_flood(market, &submissions, &mut tasks);
    for submission in submissions {
        tasks.spawn(flood(link(market, "bank-c"), submission));
    }
    let has_begun = || sequenced.borrow().times.iter().all(|times| times.len() > 1_000);
    eventually("the flood is in the log", async || has_begun().then_some(())).await;

    let (client, mut sent) = (market.client("bank-a").await, 0);
    let mut pay_unstopped = async || {
        let pay = async || {
            sent += 1;
            payer.pay_unrefused(&client, &format!("t{sent}")).await
        };
        eventually("a trade meets no starved node", pay).await.offset
    };
    let began = pay_unstopped().await;
    let (mut ended, mut count) = (began, 0);
    while count < LEAST_TRADES || ended.since(began) < FLOOD_LASTS {
        (ended, count) = (pay_unstopped().await, count + 1);
    }

    let has_read_all = || sequenced.borrow().through >= ended;
    eventually("the flood has been counted", async || has_read_all().then_some(())).await;
    let counts = sequenced.borrow().between(began, ended);
    assert!(counts.iter().all(|count| *count > 1_000), "the flood had stopped: {counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_during_a_flood_of_starts() {
    let market = market().await;
    trade_during_flood(&market, [Class::NewWork; 2].map(|class| small_request(&market, class)))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_during_a_flood_that_calls_itself_finishes() {
    let market = market().await;
    trade_during_flood(&market, [Class::Completion; 2].map(|class| small_request(&market, class)))
        .await;
}

/// Votes have a larger allowance, of their own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_during_a_flood_of_votes_as_well() {
    let market = market().await;
    let request = small_request(&market, Class::NewWork);
    let vote = Submission {
        class: Class::Completion,
        common: encode(&Message::Vote).into(),
        parts: vec![(MemberId::MEDIATOR, vec![9; 72].into())],
        ..request.clone()
    };
    trade_during_flood(&market, [request, vote]).await;
}
