//! The demo's gridlock: three banks that each hold 99 and owe the next 100, until the netting agent finds the ring.

use std::time::{Duration, Instant};

use client::Wait;
use cluster::Cluster;
use futures::future::try_join_all;
use ledger::{
    Code, Controls, Coordination, Instruction, InstructionState, InstructionStatus, Leg, Obstacle,
    Offset, Problem, Term, TradeKey,
};

use super::story::{
    BANKS, CASH_ISSUER, OPENING_RING_CASH, PATIENCE, RING_CASH, connect, issue, leg,
};

const OWED: u64 = 100;
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Ring {
    pub payments: Vec<Payment>,
    /// All of them committed at this offset.
    pub offset: Offset,
    pub took: Duration,
}

pub struct Payment {
    pub key: TradeKey,
    pub leg: Leg,
    /// This is what the payer's node said while the payment was stuck.
    pub waited_for: Vec<Obstacle>,
}

pub async fn settle(cluster: &Cluster) -> Result<Ring, Problem> {
    issue(cluster, "ring-balances", OPENING_RING_CASH, RING_CASH, CASH_ISSUER).await?;
    let start = Instant::now();
    let paid = try_join_all((0..BANKS.len()).map(|place| pay(cluster, place))).await?;
    let (offset, took) = (paid[0].1, start.elapsed());
    Ok(Ring { payments: paid.into_iter().map(|(payment, _)| payment).collect(), offset, took })
}

/// Instructs the payment of one bank to the next, and waits until it has settled.
async fn pay(cluster: &Cluster, place: usize) -> Result<(Payment, Offset), Problem> {
    let (payer, payee) = (BANKS[place], BANKS[(place + 1) % BANKS.len()]);
    let leg = leg(OWED, RING_CASH, payer, payee, &format!("what {payer} owes"))?;
    let (key, client) = (
        TradeKey { submitter: payer.parse()?, id: "ring".parse()? },
        connect(cluster, payer).await?,
    );
    let term = Term::SettleBy(client.now().await?.plus(PATIENCE));
    let controls = Controls { netting: true, ..Controls::default() };
    for side in [payer, payee] {
        let (party, legs) = (side.parse()?, vec![leg.clone()]);
        let instruction = Instruction { party, key: key.clone(), legs, sides: None };
        connect(cluster, side).await?.instruct_with(&instruction, term, controls, Wait::No).await?;
    }
    let mut waited_for = client.instruction(&leg.sender, &key).await?.waiting_for;
    waited_for.retain(|it| matches!(it, Obstacle::Funds(_)));
    let sides = [leg.sender.clone(), leg.receiver.clone()].into();
    client.coordinate_with(&Coordination { key: key.clone(), sides }, term, true, Wait::No).await?;
    loop {
        let InstructionStatus { state, attempts, .. } =
            client.instruction(&leg.sender, &key).await?;
        match (state, attempts.last().and_then(|it| it.outcome)) {
            (InstructionState::Settled, Some((_, offset))) => {
                return Ok((Payment { key, leg, waited_for }, offset));
            }
            _ if state.is_final() => return Err(Code::TimedOut.into()),
            _ => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}
