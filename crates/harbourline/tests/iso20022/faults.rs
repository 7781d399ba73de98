//! Kills under load, and a lost state.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use ledger::{Amendment, Code, Offset, Reference};

use crate::bank::{
    BUY, Bank, HOLD, RELEASE, SELL, TRADE, field, market, market_with_history, modification, run,
    with,
};
use crate::support::disaster::resume_from_the_last_replica;
use crate::support::eventually;
use crate::support::trading::{balance, fund, party};

const ROUNDS: usize = 8;
const TRADES_PER_ROUND: usize = 50;

/// Each message's document by its id. Every copy after the first must be the same, and be marked.
fn distinct<'a>(bank: &'a Bank, kind: &str) -> BTreeMap<&'a str, &'a str> {
    let mut documents = BTreeMap::new();
    for message in bank.of_kind(kind).into_iter().filter(|it| !is_funding(it)) {
        let document = field(message, "Document");
        if let Some(first) = documents.insert(field(message, "BizMsgIdr"), document) {
            assert_eq!((document, field(message, "PssblDplct")), (first, "true"));
        }
    }
    documents
}

fn is_funding(message: &str) -> bool {
    field(message, "SctiesTxTp/Cd") == "ISSU"
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_are_killed_under_load_lose_nothing_and_mark_what_they_repeat() {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 1_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 1_000_000).await;
    let mut banks = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--wait-for-writer 1h"));
    let held = format!("{HOLD}{TRADE}");
    for round in 0..ROUNDS {
        for number in 0..TRADES_PER_ROUND {
            let id = &*format!("{round}-{number}");
            let terms = [("TxId", id), ("FaceAmt", "1"), ("Amt", "0.07"), ("SttlmParams", &held)];
            for (bank, xml) in banks.iter_mut().zip([BUY, SELL]) {
                bank.send(&with(xml, &terms));
                bank.send(&modification(id, id, RELEASE));
            }
        }
        let bank = &mut banks[round % 2];
        let (kind, enough) =
            (["sese.024", "sese.031", "sese.025"][round % 3], round * TRADES_PER_ROUND);
        eventually("the round's first answers", async || {
            bank.collect();
            (distinct(bank, kind).len() > enough).then_some(())
        })
        .await;
        bank.restart();
    }

    let count = ROUNDS * TRADES_PER_ROUND;
    for bank in &mut banks {
        eventually("every answer", async || {
            bank.collect();
            ["sese.025", "sese.031"]
                .iter()
                .all(|it| distinct(bank, it).len() >= count)
                .then_some(())
        })
        .await;
        for kind in ["sese.025", "sese.031"] {
            let documents = distinct(bank, kind);
            let references =
                BTreeSet::from_iter(documents.values().map(|it| field(it, "AcctOwnrTxId")));
            assert_eq!((documents.len(), references.len()), (count, count), "{kind}");
        }
        assert!(
            distinct(bank, "")
                .values()
                .all(|it| !it.contains("<Rjctd>") && !it.contains("<RctAck>"))
        );
    }
    assert!(
        banks.iter().any(|it| distinct(it, "").len() < it.received.len()),
        "no kill caused a repeat"
    );
    assert_eq!(balance(test.cluster(), "bank-a", "XS0001", Offset::ZERO).await, count as u64);
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", Offset::ZERO).await, 7 * count as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_that_a_killed_gateway_repeats_lifts_no_later_hold() {
    let test = market().await;
    let (client, seller) = (test.client("bank-b").await, party("bank-b"));
    let mut bank = Bank::start(&test, "bank-b", "--wait-for-writer 1h");
    let references = (0..200).map(|it| format!("R{it}").parse::<Reference>().unwrap());
    let (references, held) = (Vec::from_iter(references), format!("{HOLD}{TRADE}"));
    for id in references.iter().map(Reference::as_str) {
        bank.send(&with(SELL, &[("TxId", id), ("SttlmParams", &held)]));
        bank.send(&modification(id, id, RELEASE));
    }
    let is_released =
        async |it| client.offer(&seller, it).await.is_ok_and(|it| !it.controls.is_held);
    while !is_released(&references[0]).await {}
    bank.kill();

    let hold = Amendment { hold: Some(true), ..Amendment::default() };
    let mut held_again = Vec::new();
    for reference in &references {
        if is_released(reference).await {
            client.amend_offer(&seller, reference, hold).await.unwrap();
            held_again.push(reference);
        }
    }
    bank.restart();
    eventually("every answer", async || {
        bank.collect();
        (distinct(&bank, "sese.031").len() == references.len()).then_some(())
    })
    .await;
    for reference in held_again {
        assert!(client.offer(&seller, reference).await.unwrap().controls.is_held, "{reference}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_killed_during_its_holds_takes_no_later_hold_for_its_own() {
    let test = market().await;
    let (client, seller) = (test.client("bank-b").await, party("bank-b"));
    let mut bank = Bank::start(&test, "bank-b", "--wait-for-writer 1h");
    let references =
        Vec::from_iter((0..200).map(|it| format!("R{it}").parse::<Reference>().unwrap()));
    let ids = || references.iter().map(Reference::as_str);
    ids().for_each(|id| bank.send(&with(SELL, &[("TxId", id)])));
    let answers = async |bank: &mut Bank, kind, count| {
        eventually("every answer", async || {
            bank.collect();
            (distinct(bank, kind).len() >= count).then_some(())
        })
        .await
    };
    answers(&mut bank, "sese.024", references.len()).await;
    bank.kill();
    ids().for_each(|id| bank.send(&modification(&format!("hold-{id}"), id, HOLD)));
    bank.start_again();
    let is_held = async |it| client.offer(&seller, it).await.unwrap().controls.is_held;
    while !is_held(&references[0]).await {}
    bank.kill();

    ids().for_each(|id| bank.send(&modification(&format!("release-{id}"), id, RELEASE)));
    // The desk acts a moment later. It is no wait for anything to happen.
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    let hold = Amendment { hold: Some(true), ..Amendment::default() };
    let (held_by_desk, others) = references.split_at(references.len() / 2);
    for reference in held_by_desk {
        client.amend_offer(&seller, reference, hold).await.unwrap();
    }
    bank.start_again();
    answers(&mut bank, "sese.031", 2 * references.len()).await;
    for reference in held_by_desk {
        assert!(is_held(reference).await, "{reference}");
    }
    for reference in others {
        assert!(!is_held(reference).await, "{reference}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_outlasts_its_node_and_repeats_confirmations_under_their_ids_if_it_loses_its_state()
 {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    seller.send(SELL);
    buyer.expect("sese.028", &[]).await;
    test.nodes.kill("bank-a").unwrap();
    buyer.send(BUY);
    test.bring_up("bank-a").await;
    let first = buyer.expect("sese.025", &[]).await;
    assert_eq!(field(&first, "PssblDplct"), "");

    buyer.kill();
    buyer.collect();
    std::fs::remove_dir_all(buyer.folder.join("state")).unwrap();
    buyer.restart();
    buyer
        .expect(
            "sese.025",
            &[field(&first, "BizMsgIdr"), "<PssblDplct>true", field(&first, "SttldAmt")],
        )
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confirmation_that_the_ledger_gives_up_is_declared_void_and_its_instruction_can_settle_anew()
 {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    let kept = fund(test.cluster(), "bank-b", "XS0001", 100_000).await.offset;
    let (mut buyer, mut seller) =
        (Bank::start(&test, "bank-a", ""), Bank::start(&test, "bank-b", "--accept-gaps"));
    test.kill_once_it_has("sequencer-2", kept).await;
    buyer.send(BUY);
    seller.send(SELL);
    let lost = buyer.expect("sese.025", &[]).await;
    seller.expect("sese.025", &["S/204"]).await;
    resume_from_the_last_replica(&test).await;

    buyer.accept_gap(&test, "bank-a", "OFFSET_ABANDONED").await;
    for (bank, xml) in [(&mut buyer, BUY), (&mut seller, SELL)] {
        bank.expect("admi.007", &["VOID"]).await;
        bank.expect("sese.024", &[field(xml, "TxId"), "VOID"]).await;
        bank.send(&crate::bank::ticketed(&test, xml));
    }
    eventually("a new confirmation", async || {
        buyer.collect();
        (distinct(&buyer, "sese.025").len() == 2).then_some(())
    })
    .await;
    assert!(
        buyer
            .of_kind("sese.025")
            .iter()
            .all(|it| field(it, "QtyAndAcctDtls") == field(&lost, "QtyAndAcctDtls"))
    );
    assert_eq!(balance(test.cluster(), "bank-a", "XS0001", Offset::ZERO).await, 100_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_that_was_pruned_unreported_stops_the_gateway_until_the_gap_is_accepted() {
    let test = market_with_history(1).await;
    let mut bank = Bank::start(&test, "bank-a", "");
    // The first answer may lie in history that is pruned already.
    bank.send(&with(BUY, &[("TxId", "first")]));
    bank.expect("sese.024", &[]).await;
    bank.kill();
    let missed = fund(test.cluster(), "bank-a", "EUR", 7).await.offset;
    let client = test.client("bank-a").await;
    eventually("it is pruned", async || {
        let problem = client.follow(&party("bank-a"), Offset(missed.0 - 1)).next().await?.err()?;
        (problem.code == Code::HistoryPruned).then_some(())
    })
    .await;
    bank.accept_gap(&test, "bank-a", "HISTORY_PRUNED").await;
    bank.expect("admi.007", &["GAPS"]).await;
    bank.send(BUY);
    bank.expect("sese.024", &["P-77", "<AckdAccptd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_takes_a_renewed_token_from_its_profile() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "");
    bank.send(BUY);
    bank.expect("sese.024", &[]).await;
    let (old, client) = (test.profile("bank-a").token, test.client("bank-a").await);
    let (file, new) = (
        test.dir().join("clients/bank-a.toml"),
        run(&test, "token nodes/bank-a/node.toml --act bank-a"),
    );
    let profile = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, profile.replace(&old, new["token"].as_str().unwrap())).unwrap();
    run(&test, &format!("token nodes/bank-a/node.toml --revoke {old}"));
    eventually("it is revoked", async || client.offset().await.err()).await;
    bank.send(&modification("after", "P-77", HOLD));
    bank.expect("sese.031", &["<Cmpltd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_waits_in_the_inbox_behind_a_statement_that_waits_for_the_log() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--wait-for-writer 100ms");
    bank.send(BUY);
    let accepted = bank.expect("sese.024", &["<AckdAccptd>"]).await;
    (0..3).for_each(|it| test.nodes.kill(&format!("sequencer-{it}")).unwrap());
    let inbox = bank.folder.join("inbox");
    let is_taken = async || std::fs::read_dir(&inbox).unwrap().next().is_none().then_some(());
    bank.write(&format!("{:.10}.statements", field(&accepted, "CreDt")), "");
    eventually("it takes the order", is_taken).await;
    bank.send("no message");
    bank.expect("admi.007", &["RJCT"]).await;
    bank.send(&modification("hold", "P-77", HOLD));
    eventually("it takes the hold", is_taken).await;

    test.nodes.start_all().await.unwrap();
    bank.expect("sese.031", &["<Cmpltd>"]).await;
    bank.expect("semt.018", &["P-77"]).await;
}
