//! The demo's coupon, which the registrar announces and the nodes pay.

use std::time::{Duration, Instant};

use cluster::Cluster;
use ledger::{
    Amount, Code, EventKey, EventStatus, Leg, LegKind, Mandate, MandateTerms, NewEvent, Payout,
    Problem, Rate, Right,
};

use super::story::{BOND, CASH, CASH_ISSUER, PATIENCE, REGISTRAR, commit, connect, leg};

const FUNDS: u64 = 1_000_000;
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Returns once every account has been paid.
pub async fn pay(cluster: &Cluster) -> Result<EventStatus, Problem> {
    let (client, funds) = (connect(cluster, REGISTRAR).await?, Amount::new(FUNDS)?);
    let (key, now) =
        (EventKey { issuer: REGISTRAR.parse()?, id: "coupon-1".parse()? }, client.now().await?);
    let terms =
        MandateTerms::new(Right::Receive, funds, now.plus(PATIENCE)).with_total_limit(funds);
    let mandate =
        Mandate { grantee: CASH_ISSUER.parse()?, instruments: vec![CASH.parse()?], terms };
    client.set_mandates(&key.issuer, &[mandate], &[]).await?;
    let cash = Leg {
        kind: LegKind::Issue { contracts: 1 },
        ..leg(FUNDS, CASH, CASH_ISSUER, REGISTRAR, "")?
    };
    commit(cluster, CASH_ISSUER, "coupon-funds", vec![cash]).await?;

    let payout =
        Payout { currency: CASH.parse()?, rate: Rate::new(5, 2)?, record_at: now, pay_from: now };
    let event = NewEvent { key, instrument: BOND.parse()?, account: None, coupon: Some(payout) };
    let (mut status, began) = (client.announce_event(&event).await?, Instant::now());
    while !status.is_filed || status.sums.unpaid > 0 {
        if began.elapsed() > PATIENCE {
            return Err(Code::TimedOut.into());
        }
        tokio::time::sleep(LOOK_EVERY).await;
        status = client.event(&event.key.issuer, &event.key).await?;
    }
    Ok(status)
}
