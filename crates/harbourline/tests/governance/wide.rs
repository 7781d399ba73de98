//! A directory of many names: added from files while trades flow, and looked up without fetching all of it.

use std::fmt::Write;
use std::fs;

use client::NameQuery;
use futures::TryStreamExt;
use serde_json::json;

use crate::market::Market;
use crate::support::trading::{balance, fund, leg, trade, trust};
use crate::support::{failure, success};

/// More than a page of the registry, and than several entries of the log.
const INSTRUMENTS: usize = 12_000;

#[tokio::test(flavor = "multi_thread")]
async fn one_command_lists_a_file_of_instruments_which_then_trade_and_are_found_by_isin() {
    let market = Market::open().await;
    let path = |name: &str| market.test.dir().join(name).display().to_string();
    let size_of_records = || {
        ["cluster.toml", "governance/consortium.toml"]
            .map(|it| fs::metadata(path(it)).unwrap().len())
    };
    let mut rows = "\u{feff}Name;Kind;Issuer;Decimals;ISIN\r\n".to_owned();
    (0..INSTRUMENTS).for_each(|n| write!(rows, "B{n:05};bond;registrar;;\r\n").unwrap());
    let add = |last_row: &str, options: &str| {
        fs::write(path("new.csv"), format!("{rows}{last_row}")).unwrap();
        market.command(&format!("govern add-instruments {}{options}", path("new.csv")))
    };
    let (before, listed) = (size_of_records(), market.buyer.registry().await.unwrap());
    for wrong in [
        "ZAPPLE;equity;registrar;2;US0378331006",
        "ZAPPLE;equity;nobody;2;US0378331005",
        "b00007;bond;registrar;;",
        "EUR;cash;registrar;;",
    ] {
        let (code, message) = failure(&mut add(wrong, ""));
        assert!(code == "BAD_CONFIG" && message.contains("line 12002:"), "{message}");
    }
    assert_eq!(market.buyer.refresh_registry().await.unwrap(), listed);
    let apple = "ZAPPLE;equity;registrar;2;US0378331005";
    let made = success(&mut add(apple, ""));
    assert_eq!(success(&mut add(apple, ""))["offset"], made["offset"]);
    // Every command reads these files, so listing one more would otherwise cost as much as listing all.
    assert_eq!(size_of_records(), before);

    // This client has had its first page of names since before the change.
    let cluster = market.cluster();
    fund(&cluster, "bank-b", "ZAPPLE", 250).await;
    trust(&cluster, "bank-b", "bank-a", &["ZAPPLE"]).await;
    let legs = vec![leg("bank-b", "bank-a", "ZAPPLE", 150)];
    let settled = market.buyer.settle(trade("bank-a", "apple", legs)).await.unwrap();
    assert_eq!(balance(&cluster, "bank-a", "ZAPPLE", settled.offset).await, 150);

    let query = NameQuery { isins: vec!["US0378331005".parse().unwrap()], ..NameQuery::default() };
    let found = market.buyer.look_up(&query).await.unwrap().directory;
    assert_eq!(Vec::from_iter(found.instruments.names()), ["ZAPPLE".parse().unwrap()]);
    assert_eq!((found.held_count(), found.size()), (2, listed.directory.size() + INSTRUMENTS + 1));
    let pages = market.buyer.registry_pages().map_ok(|it| it.directory.held_count());
    assert_eq!(pages.try_collect::<Vec<_>>().await.unwrap(), [10_000, found.size() - 10_000]);
    let whole = success(&mut market.command("registry --as bank-c"));
    assert_eq!(whole["instruments"].as_array().unwrap().len(), found.instruments.len());

    let taken = "govern add-instrument OTHER --kind equity --issuer registrar --isin US0378331005";
    assert!(failure(&mut market.command(taken)).1.contains("is the ISIN of ZAPPLE"));
    let corrected = "ZAPPLE;equity;registrar;;DE000BAY0017";
    assert!(failure(&mut add(corrected, "")).1.contains("--correct"));
    success(&mut add(corrected, " --correct"));
    success(&mut market.command(taken));
    let by_isin =
        |isin| success(&mut market.command(&format!("registry --isin {isin} --as bank-a")));
    assert_eq!(by_isin("US0378331005")["instruments"][0]["name"], "OTHER");
    assert_eq!(
        by_isin("DE000BAY0017")["instruments"],
        json!([{ "name": "ZAPPLE", "kind": "equity", "issuer": "registrar", "decimals": 2, "isin": "DE000BAY0017" }])
    );
    market.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parties_from_a_file_can_act_and_are_found_by_bic() {
    let market = Market::open().await;
    let file = market.test.dir().join("parties.csv");
    let rows =
        "party,host,bic\nfund-1,bank-a,DEUTDEFF\nfund-2,bank-c,DEUTDEFFXXX\nfund-3,bank-c,\n";
    fs::write(&file, rows).unwrap();
    market.govern(&format!("add-parties {}", file.display())).await;
    let found = success(&mut market.command("registry --bic DEUTDEFF --as fund-3"));
    let party = |name, host| json!({ "name": name, "host": host, "bic": "DEUTDEFFXXX" });
    assert_eq!(found["parties"], json!([party("fund-1", "bank-a"), party("fund-2", "bank-c")]));
    success(&mut market.command("balances --as fund-2"));
    market.close().await;
}
