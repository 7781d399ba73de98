//! Bank A buys a bond from bank B, and seals the trade itself, so that no node is handed all of it.
//!
//! With the cluster of the README running:
//!
//! ```sh
//! cargo run -p harbourline-client --example settle my-cluster
//! ```

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use futures::TryStreamExt;
use harbourline_client::ledger::{
    Amount, Leg, LegKind, Mandate, MandateTerms, Party, Problem, Right, Trade, TradeId, TradeKey,
};
use harbourline_client::{Client, Holdings, Profile, ReadAt};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let cluster = std::env::args().nth(1).ok_or("Name the cluster's folder")?;
    Ok(buy_a_bond(Path::new(&cluster)).await?)
}

pub async fn buy_a_bond(cluster: &Path) -> Result<(), Problem> {
    let buyer = Member::connect(cluster, "bank-a").await?;
    let seller = Member::connect(cluster, "bank-b").await?;
    let id: TradeId = format!("rust-{:08x}", rand::random::<u32>()).parse()?;

    // Give each side what it will deliver. Nobody receives anything without its consent.
    for (issuer, owner, instrument, amount) in
        [("central-bank", &buyer, "EUR", 9_950), ("registrar", &seller, "XS0001", 100)]
    {
        let issuer = Member::connect(cluster, issuer).await?;
        owner.allow(&issuer, Right::Receive, amount, instrument).await?;
        let leg = issuer.sends(amount, instrument, owner)?;
        issuer.settle(&id, vec![Leg { kind: LegKind::Issue { contracts: 1 }, ..leg }]).await?;
    }

    let start = seller.client.offset().await?;
    seller.allow(&buyer, Right::Receive, 9_950, "EUR").await?;
    seller.allow(&buyer, Right::Send, 100, "XS0001").await?;
    let legs = vec![buyer.sends(9_950, "EUR", &seller)?, seller.sends(100, "XS0001", &buyer)?];
    buyer.settle(&id, legs).await?;

    // The seller hears of it from its own node.
    let mut batches = seller.client.follow(&seller.party, start);
    while let Some(batch) = batches.try_next().await? {
        let mut updates = batch.updates.iter();
        if let Some(update) = updates.find(|it| it.submitter == buyer.party && it.trade_id == id) {
            println!("Trade {id} committed at offset {}", update.offset);
            let holdings = Holdings::of(&seller.party).at(ReadAt::AtLeast(update.offset));
            for balance in seller.client.balances(&holdings).await?.value {
                println!("{} holds {} {}", balance.owner, balance.amount, balance.instrument);
            }
            break;
        }
    }
    Ok(())
}

/// In real life each is an application of its own, with only its own profile.
struct Member {
    party: Party,
    client: Client,
}

impl Member {
    async fn connect(cluster: &Path, party: &str) -> Result<Self, Problem> {
        let profile = Profile::load(cluster.join(format!("clients/{party}.toml")))?;
        Ok(Self { party: party.parse()?, client: Client::connect(&profile).await? })
    }

    /// Lets `grantee` hand in trades in which this party does just that, up to `amount` in all.
    async fn allow(
        &self,
        grantee: &Self,
        right: Right,
        amount: u64,
        instrument: &str,
    ) -> Result<(), Problem> {
        let (amount, in_an_hour) =
            (Amount::new(amount)?, self.client.now().await?.plus(Duration::from_secs(3600)));
        let mandate = Mandate {
            grantee: grantee.party.clone(),
            instruments: vec![instrument.parse()?],
            terms: MandateTerms::new(right, amount, in_an_hour).with_total_limit(amount),
        };
        self.client.renew_mandates(&self.party, &[mandate]).await.map(drop)
    }

    fn sends(&self, amount: u64, instrument: &str, receiver: &Self) -> Result<Leg, Problem> {
        let (sender, receiver) = (self.party.clone(), receiver.party.clone());
        Ok(Leg::transfer(sender, receiver, instrument.parse()?, Amount::new(amount)?))
    }

    /// The library retries until the outcome is final. Here an abort counts as a failure.
    async fn settle(&self, id: &TradeId, legs: Vec<Leg>) -> Result<(), Problem> {
        let key = TradeKey { submitter: self.party.clone(), id: id.clone() };
        let status = self.client.settle(Trade { key, legs }).await?;
        status.state.problem().map_or(Ok(()), Err)
    }
}
