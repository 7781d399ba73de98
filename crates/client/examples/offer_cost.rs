//! Times purchases of a bond by offers or by instructions, on the running cluster of the README.
//!
//! ```sh
//! cargo run --release -p harbourline-client --example offer_cost my-cluster WAYS COUNT AT_ONCE [ACCOUNTS]
//! ```
//!
//! With `offers` or `instructions`, both sides act at once. With `ask,buy` or `bid,sell`, one side makes all its
//! offers first. `underbid` fills the buyer's book with offers that nothing matches.
//!
//! With `ACCOUNTS`, each offer sells from one of `bank-b/c0`, `bank-b/c1` and so on, which `import` must have filled.

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream, try_join};
use harbourline_client::ledger::{
    Amount, Coordination, Instruction, InstructionState, Leg, LegKind, Offer, OfferDirection,
    OfferTerms, Offset, Party, Problem, Term, TradeKey,
};
use harbourline_client::{Client, Profile, Wait};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

#[tokio::main]
async fn main() -> Outcome {
    let words: Vec<_> = std::env::args().collect();
    let [_, cluster, ways, count, at_once, rest @ ..] = &words[..] else {
        return Err("Name the cluster's folder, the ways, a count, and how many at once".into());
    };
    let connect = async |party| Member::connect(Path::new(cluster), party).await;
    let (buyer, seller) = (connect("bank-a").await?, connect("bank-b").await?);
    let settle_by = buyer.client.now().await?.plus(Duration::from_secs(3600));
    for (issuer, owner, instrument) in
        [("central-bank", &buyer, "EUR"), ("registrar", &seller, "XS0001")]
    {
        let issuer = connect(issuer).await?;
        let leg = issuer.sends(1 << 40, instrument, owner)?;
        let issue = Leg { kind: LegKind::Issue { contracts: 256 }, ..leg };
        instruct(&issuer, owner, &[issue], settle_by).await?;
    }

    // Most trades are of a few sizes.
    let trades = Vec::from_iter((0..count.parse::<u64>()?).map(|_| {
        let quantity = 1000 / rand::random_range(1..=1000);
        (quantity, quantity * 1_000_000 + rand::random_range(0..100_000))
    }));
    let accounts = rest.first().map(|it| it.parse::<u64>()).transpose()?;
    let timed = async |way, &(quantity, price): &(u64, u64)| {
        let (start, mut purchase) = (Instant::now(), buyer.buys(quantity, price, &seller)?);
        purchase.particulars.counterparty_account =
            accounts.map(|count| format!("c{}", price % count).parse()).transpose()?;
        let sell = |wait| seller.offer(purchase.mirrored(), settle_by, wait);
        let buy = |wait| buyer.offer(purchase.clone(), settle_by, wait);
        match way {
            "instructions" => {
                let bonds = seller.sends(quantity, "XS0001", &buyer)?;
                let legs = [bonds, buyer.sends(price, "EUR", &seller)?];
                instruct(&seller, &buyer, &legs, settle_by).await?;
            }
            "offers" => _ = try_join!(sell(Wait::ForOutcome), buy(Wait::ForOutcome))?,
            "ask" => sell(Wait::No).await?,
            "bid" => buy(Wait::No).await?,
            "sell" => sell(Wait::ForOutcome).await?,
            "buy" => buy(Wait::ForOutcome).await?,
            "underbid" => {
                let bid = buyer.buys(quantity, price - 500_000, &seller)?;
                buyer.offer(bid, settle_by, Wait::No).await?;
            }
            _ => return Err(format!("There is no way called {way}").into()),
        }
        Outcome::Ok(start.elapsed())
    };
    for way in ways.split(',') {
        let (start, waits) = (Instant::now(), stream::iter(&trades).map(|it| timed(way, it)));
        let mut waits: Vec<_> = waits.buffer_unordered(at_once.parse()?).try_collect().await?;
        let rate = waits.len() as f64 / start.elapsed().as_secs_f64();
        waits.sort();
        let [p50, p99] = [50, 99].map(|it| waits.get(waits.len() * it / 100).ok_or("No trades"));
        println!("{way}: {rate:.0} a second, median {:.2?}, p99 {:.2?}", p50?, p99?);
    }
    Ok(())
}

async fn instruct(
    coordinator: &Member,
    other: &Member,
    legs: &[Leg],
    settle_by: Offset,
) -> Outcome {
    let key = TradeKey { submitter: coordinator.party.clone(), id: fresh_name().parse()? };
    let term = Term::SettleBy(settle_by);
    let side = async |member: &Member| {
        let (party, key) = (member.party.clone(), key.clone());
        let instruction = Instruction { party, key, legs: legs.to_vec(), sides: None };
        member.client.instruct(&instruction, term, Wait::ForOutcome).await
    };
    let sides = [coordinator.party.clone(), other.party.clone()].into();
    let whole = Coordination { key: key.clone(), sides };
    let coordinated = coordinator.client.coordinate(&whole, term, Wait::ForOutcome);
    let (_, _, status) = try_join!(side(coordinator), side(other), coordinated)?;
    Ok(status.state.problem().map_or(Ok(()), Err)?)
}

fn fresh_name() -> String {
    format!("{:016x}", rand::random::<u64>())
}

struct Member {
    party: Party,
    client: Client,
}

impl Member {
    async fn connect(cluster: &Path, party: &str) -> Result<Self, Problem> {
        let profile = Profile::load(cluster.join(format!("clients/{party}.toml")))?;
        Ok(Self { party: party.parse()?, client: Client::connect(&profile).await? })
    }

    fn sends(&self, amount: u64, instrument: &str, receiver: &Self) -> Result<Leg, Problem> {
        let (sender, receiver) = (self.party.clone(), receiver.party.clone());
        Ok(Leg::transfer(sender, receiver, instrument.parse()?, Amount::new(amount)?))
    }

    fn buys(&self, quantity: u64, price: u64, seller: &Self) -> Result<OfferTerms, Problem> {
        Ok(OfferTerms {
            particulars: Default::default(),
            party: self.party.clone(),
            direction: OfferDirection::Receive,
            counterparty: seller.party.clone(),
            instrument: "XS0001".parse()?,
            quantity: Amount::new(quantity)?,
            cash: Some(("EUR".parse()?, Amount::new(price)?)),
        })
    }

    async fn offer(&self, terms: OfferTerms, settle_by: Offset, wait: Wait) -> Outcome {
        let offer = Offer::new(fresh_name().parse()?, terms, settle_by);
        let status = loop {
            match self.client.make_offer(&offer, wait).await {
                Err(Problem { retry_after: Some(pause), .. }) => tokio::time::sleep(pause).await,
                answer => break answer?,
            }
        };
        match (wait, status.state) {
            (Wait::No, InstructionState::Unmatched)
            | (Wait::ForOutcome, InstructionState::Settled) => Ok(()),
            _ => Err(format!("{status:?}").into()),
        }
    }
}
