//! Business days that close when a test says so.

use std::time::Duration;

use cluster::{ClusterError, Governance};
use ledger::{BusinessDay, Offset};

use super::{PATIENCE, TestCluster};

/// Each day is a date, its opening and its close.
pub async fn list_days(
    test: &TestCluster,
    days: &[(&str, Offset, Offset)],
) -> Result<(), ClusterError> {
    let days = days.iter().map(|&(date, opens_at, closes_at)| BusinessDay {
        date: date.into(),
        opens_at,
        cash_cut_off: closes_at,
        closes_at,
    });
    let listed = Vec::from_iter(days).try_into().expect("they are in order");
    let mut governance =
        Governance::open(test.cluster().clone(), &test.dir().join("governance")).await?;
    let motion = governance.set_calendar(&listed)?;
    governance.enact(motion).await.map(drop)
}

/// Lists the `days` for a close as near as governance takes, and returns that once both banks have read past it.
pub async fn close_soon<'a>(
    test: &TestCluster,
    days: impl Fn(Offset) -> Vec<(&'a str, Offset, Offset)>,
) -> Offset {
    let banks = [test.client("bank-a").await, test.client("bank-b").await];
    let mut margin = Duration::from_millis(500);
    let close = loop {
        let close = banks[0].now().await.expect("the time").plus(margin);
        match list_days(test, &days(close)).await {
            Ok(()) => break close,
            Err(late) if late.message.contains("has passed") && margin < PATIENCE => margin *= 2,
            Err(other) => panic!("{other:?}"),
        }
    };
    let have_passed = async {
        for bank in &banks {
            while bank.offset().await.expect("an offset") <= close {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    };
    tokio::time::timeout(PATIENCE, have_passed).await.expect("the close comes");
    close
}
