//! A few trades a second, through the public API. No participant is needed by every kind, so
//! whichever one stops, some kinds go on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use client::{Client, Order, Wait};
use cluster::Cluster;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use ledger::{Code, Coordination, Instruction, Leg, Party, Problem, Trade, TradeKey};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::story::{BANKS, BOND, CASH, CASH_ISSUER, REGISTRAR, connect, leg};

const PERIOD: Duration = Duration::from_millis(200);
/// A trade is sent once and given up after this, which also bounds how many are under way.
const PATIENCE: Duration = Duration::from_secs(4);
const REMEMBERED_OUTCOMES: usize = 1000;
/// One trade in so many is for more than its sender has.
const UNFUNDED_ONE_IN: usize = 47;

struct Kind {
    title: &'static str,
    /// Each leg's instrument, and its sender and receiver among [`BANKS`]. Every other round they
    /// swap, so that nobody runs dry.
    legs: &'static [(&'static str, usize, usize)],
    is_instructed: bool,
}

const KINDS: [Kind; 6] = [
    Kind { title: "Bonds against cash", legs: &[(CASH, 0, 1), (BOND, 1, 0)], is_instructed: false },
    Kind { title: "Cash payment", legs: &[(CASH, 1, 2)], is_instructed: false },
    Kind { title: "Bond delivery", legs: &[(BOND, 2, 0)], is_instructed: false },
    Kind {
        title: "Three banks at once",
        legs: &[(CASH, 0, 1), (BOND, 1, 2), (CASH, 2, 0)],
        is_instructed: false,
    },
    Kind {
        title: "Matched instructions",
        legs: &[(CASH, 2, 1), (BOND, 1, 2)],
        is_instructed: true,
    },
    Kind { title: "Cash payment", legs: &[(CASH, 0, 2)], is_instructed: false },
];

/// What became of the latest trades, by their numbers, as their submitters heard it.
#[derive(Default)]
pub struct Traffic(Mutex<BTreeMap<usize, Outcome>>);

struct Outcome {
    at: Instant,
    problem: Option<Code>,
}

impl Traffic {
    /// Ends only if it cannot begin.
    pub async fn run(&self, cluster: &Cluster) -> Result<(), Problem> {
        let mut clients = BTreeMap::new();
        for bank in BANKS {
            clients.insert(bank.parse()?, connect(cluster, bank).await?);
        }
        let mut ticks = tokio::time::interval(PERIOD);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        let (mut under_way, mut number) = (FuturesUnordered::new(), 0);
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    under_way.push(self.play(&clients, number));
                    number += 1;
                }
                Some(()) = under_way.next() => {}
            }
        }
    }

    async fn play(&self, clients: &BTreeMap<Party, Client>, number: usize) {
        let settled = tokio::time::timeout(PATIENCE, settle(clients, number)).await;
        let problem = settled.map_or(Some(Code::Unavailable), |it| it.err().map(|it| it.code));
        let mut outcomes = self.0.lock();
        outcomes.insert(number, Outcome { at: Instant::now(), problem });
        if outcomes.len() > REMEMBERED_OUTCOMES {
            outcomes.pop_first();
        }
    }

    /// The kinds of trade, and the outcomes in the order that their trades were sent.
    pub fn json(&self) -> Value {
        let kinds = KINDS.iter().map(|Kind { title, legs, .. }| {
            let needs = legs.iter().flat_map(|(instrument, from, to)| {
                [
                    BANKS[*from],
                    BANKS[*to],
                    if *instrument == CASH { CASH_ISSUER } else { REGISTRAR },
                ]
            });
            json!({ "title": title, "needs": BTreeSet::from_iter(needs) })
        });
        let outcomes = self.0.lock();
        let outcomes = outcomes.iter().map(|(number, Outcome { at, problem })| {
            let (age_ms, problem) = (at.elapsed().as_millis(), problem.map(|code| code.as_str()));
            json!({ "age_ms": age_ms, "kind": number % KINDS.len(), "problem": problem })
        });
        json!({ "kinds": Value::from_iter(kinds), "outcomes": Value::from_iter(outcomes) })
    }
}

async fn settle(clients: &BTreeMap<Party, Client>, number: usize) -> Result<(), Problem> {
    let legs = legs(number)?;
    let key =
        TradeKey { submitter: legs[0].sender.clone(), id: format!("T{}", number + 1).parse()? };
    let submitter = &clients[&key.submitter];
    let expires_at = submitter.now().await?.plus(PATIENCE);
    let order = if KINDS[number % KINDS.len()].is_instructed {
        let sides = BTreeSet::from_iter(legs.iter().map(|leg| leg.sender.clone()));
        try_join_all(sides.iter().map(async |party| {
            let side = Instruction {
                party: party.clone(),
                key: key.clone(),
                legs: legs.clone(),
                sides: None,
            };
            clients[party].send(&side.into(), expires_at, Wait::No).await
        }))
        .await?;
        Order::from(Coordination { key, sides })
    } else {
        Order::from(Trade { key, legs })
    };
    let status = submitter.send(&order, expires_at, Wait::ForOutcome).await?;
    status.state.problem().map_or(Ok(()), Err)
}

fn legs(number: usize) -> Result<Vec<Leg>, Problem> {
    let is_unfunded = (number + 1).is_multiple_of(UNFUNDED_ONE_IN);
    let bonds = rand::random_range(1..50) * if is_unfunded { 1_000_000 } else { 10 };
    let is_swapped = number / KINDS.len() % 2 == 1;
    let legs = KINDS[number % KINDS.len()].legs.iter().map(|&(instrument, from, to)| {
        let (from, to) = if is_swapped { (to, from) } else { (from, to) };
        let amount = if instrument == CASH { bonds * 995 / 10 } else { bonds };
        // Unique, so that a search of the disks finds this leg and no other.
        let memo = format!("ref {:08X}", rand::random::<u32>());
        leg(amount, instrument, BANKS[from], BANKS[to], &memo)
    });
    legs.collect()
}
