//! Files of many messages.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use crate::accounts::{custodians, own_move};
use crate::bank::{
    BUY, Bank, HOLD, RELEASE, SELL, cancellation, field, market, messages_in, modification, run,
    with,
};
use crate::support::eventually;

fn purchase(number: usize) -> String {
    with(BUY, &[("BizMsgIdr", &format!("m-{number}")), ("TxId", &format!("P-{number}"))])
}

pub fn file_of(messages: impl IntoIterator<Item = String>) -> String {
    let bare = messages.into_iter().map(|it| it.split_once('\n').unwrap().1.to_owned());
    format!("<Xchg>\n{}</Xchg>", String::from_iter(bare))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_messages_of_a_file_take_effect_in_order_and_a_bad_one_is_refused_by_its_place() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--messages-per-file 100 --wait-for-writer 1s");
    bank.send(&file_of([
        purchase(1),
        purchase(2).replace("</TxId>", "</TxID>"),
        modification("hold", "P-1", HOLD),
        purchase(3),
    ]));
    let line = 2 + BUY.lines().count();
    bank.expect("admi.007", &[&format!("Message 2, from line {line} ")]).await;
    bank.expect("sese.031", &["P-1", "<Cmpltd>"]).await;
    bank.expect("sese.024", &["P-3", "<AckdAccptd>"]).await;

    let cut_short = file_of([purchase(4), purchase(5)]).replace("</Xchg>", "");
    bank.send(&cut_short);
    bank.expect("admi.007", &["no message of the file is taken"]).await;
    bank.send(&purchase(6));
    bank.expect("sese.024", &["P-6", "<AckdAccptd>"]).await;
    assert!(!bank.received.iter().any(|it| it.contains("P-4")));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_kill_loses_a_message_of_a_file_of_many_in_either_direction() {
    const COUNT: usize = 400;
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--messages-per-file 7");
    let outbox = bank.folder.join("outbox");
    for part in 0..4 {
        bank.send(&file_of((part * COUNT / 4..(part + 1) * COUNT / 4).map(purchase)));
        let file = eventually("it has written", async || messages_in(&outbox).pop()).await;
        let count = fs::read_to_string(file).unwrap().matches("<AppHdr").count();
        assert!((1..=7).contains(&count));
        bank.restart();
    }
    eventually("each has its status", async || {
        bank.collect();
        let accepted =
            bank.of_kind("sese.024").into_iter().filter(|it| it.contains("<AckdAccptd>"));
        (BTreeSet::from_iter(accepted.map(|it| field(it, "AcctOwnrTxId"))).len() == COUNT)
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_message_of_a_file_is_answered_whatever_stands_beside_it() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--messages-per-file 100");
    let described = |number, text: &str| {
        purchase(number).replace("</FinInstrmId>", &format!("<Desc>{text}</Desc></FinInstrmId>"))
    };
    let holds = modification("holds", "P-2", HOLD);
    let details = field(&holds, "SctiesSttlmCondsModReq");
    bank.send(&file_of([
        described(1, "Bonds <2031 of O'Neill"),
        purchase(2),
        modification("bare", "P-2", HOLD).replace("Document", "Documnt"),
        described(3, "O'Brien"),
        described(4, "Smith & Sons"),
        holds.replace(details, &(details.to_owned() + &details.replace("P-2", "P-3"))),
    ]));
    for place in ["Message 1,", "Message 5,", ">bare<"] {
        bank.expect("admi.007", &[place]).await;
    }
    for reference in ["P-2", "P-3"] {
        bank.expect("sese.024", &[reference, "<AckdAccptd>"]).await;
        bank.expect("sese.031", &[reference, "<Cmpltd>"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_order_of_the_names_no_repeat_comes_without_its_mark() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--messages-per-file 100");
    let outbox = bank.folder.join("outbox");
    for number in 0..12 {
        bank.send(&purchase(number));
        let has_it = |it| fs::read_to_string(it).unwrap().contains(&format!(">P-{number}<"));
        eventually("it answers", async || {
            messages_in(&outbox).into_iter().any(has_it).then_some(())
        })
        .await;
        if number % 4 == 2 {
            bank.kill();
            bank.start_again();
        }
    }
    bank.kill();
    bank.collect();
    let mut seen = BTreeSet::new();
    for it in &bank.received {
        assert!(seen.insert(field(it, "BizMsgIdr")) || it.contains("PssblDplct"), "{it}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_answer_to_a_repeat_never_follows_a_later_status() {
    const COUNT: usize = 600;
    let test = market().await;
    let [mut buyer, mut seller] =
        ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--messages-per-file 1000"));
    let file = |xml| {
        file_of(
            (1..=COUNT)
                .map(|it| with(xml, &[("TxId", &it.to_string()), ("FaceAmt", &it.to_string())])),
        )
    };
    let (purchases, sales) = (file(BUY), file(SELL));
    let wait_for = async |buyer: &mut Bank, text: &str| {
        eventually(text, async || {
            buyer.collect();
            let fitting = buyer.of_kind("sese.024").into_iter().filter(|it| it.contains(text));
            (BTreeSet::from_iter(fitting.map(|it| field(it, "AcctOwnrTxId"))).len() == COUNT)
                .then_some(())
        })
        .await;
    };
    buyer.send(&purchases);
    wait_for(&mut buyer, "<Umtchd>").await;
    (0..12).for_each(|_| buyer.send(&purchases));
    eventually("it answers the repeats", async || {
        buyer.collect();
        (buyer.of_kind("sese.024").len() > COUNT).then_some(())
    })
    .await;
    seller.send(&sales);
    // Each priority is answered after the repeats before it.
    let last = (1..=COUNT)
        .map(|it| modification("last", &it.to_string(), "<Prty><Nmrc>0004</Nmrc></Prty>"));
    buyer.send(&file_of(last));
    wait_for(&mut buyer, "<Mtchd>").await;
    eventually("all is answered", async || {
        buyer.collect();
        (buyer.of_kind("sese.031").len() == COUNT).then_some(())
    })
    .await;
    let mut is_matched = BTreeMap::new();
    for status in buyer.of_kind("sese.024") {
        let earlier = is_matched.insert(field(status, "AcctOwnrTxId"), status.contains("<Mtchd>"));
        assert!(earlier != Some(true) || status.contains("<Mtchd>"), "{status}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_waits_for_a_quota_for_longer_than_one_try_lasts() {
    const COUNT: usize = 400;
    let test = custodians().await;
    let settings = test.dir().join("nodes/custodian/node.toml");
    let limited = fs::read_to_string(&settings)
        .unwrap()
        .replace("bytes_per_s = 4194304", "bytes_per_s = 12000");
    fs::write(settings, limited.replace("burst_seconds = 60", "burst_seconds = 2")).unwrap();
    test.nodes.kill("custodian").unwrap();
    test.bring_up("custodian").await;
    let (profile, token) = (
        test.dir().join("clients/bank-b.toml"),
        run(&test, "token nodes/custodian/node.toml --act bank-b"),
    );
    let text = fs::read_to_string(&profile).unwrap();
    fs::write(
        profile,
        text.replace(&test.profile("bank-b").token, token["token"].as_str().unwrap()),
    )
    .unwrap();

    let (mut bank, began) =
        (Bank::start(&test, "bank-b", "--messages-per-file 1000"), std::time::Instant::now());
    bank.send(&file_of((0..COUNT).map(|it| own_move(&it.to_string(), "1"))));
    for answers in [COUNT / 2, COUNT] {
        eventually("they are answered", async || {
            bank.collect();
            (bank.of_kind("sese.024").len() >= answers).then_some(())
        })
        .await;
    }
    assert_eq!(
        bank.of_kind("sese.024").into_iter().find(|it| !it.contains("It has settled")),
        None
    );
    assert!(began.elapsed() > client::DEFAULT_LIFETIME, "no move has waited for long");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_kill_a_release_still_withdraws_the_cancellation_before_it() {
    const COUNT: usize = 200;
    let test = market().await;
    let [mut buyer, mut seller] =
        ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--messages-per-file 1000"));
    let references = || (1..=COUNT).map(|it| it.to_string());
    let file = |xml| file_of(references().map(|it| with(xml, &[("TxId", &it), ("FaceAmt", &it)])));
    let wait_for = async |bank: &mut Bank, kind: &str, text: &str| {
        eventually(kind, async || {
            bank.collect();
            let fitting = bank.of_kind(kind).into_iter().filter(|it| it.contains(text));
            let references = BTreeSet::from_iter(fitting.map(|it| field(it, "AcctOwnrTxId")));
            (references.len() == COUNT).then_some(())
        })
        .await;
    };
    buyer.send(&file(BUY));
    seller.send(&file(SELL));
    wait_for(&mut seller, "sese.024", "<Mtchd>").await;
    let (client, party) = (test.client("bank-b").await, "bank-b".parse().unwrap());
    let cancellations = references().map(|it| cancellation("off", &it, "DELI"));
    let releases = references().map(|it| modification("on", &it, RELEASE));
    seller.send(&file_of(cancellations.chain(releases)));
    let (first, began) = ("1".parse().unwrap(), std::time::Instant::now());
    while client.offer(&party, &first).await.unwrap().controls.revision == 0 {
        assert!(began.elapsed().as_secs() < 60, "no cancellation has come");
    }
    seller.kill();
    seller.start_again();
    wait_for(&mut seller, "sese.031", "").await;
    assert_eq!(seller.of_kind("sese.031").into_iter().find(|it| !it.contains("<Cmpltd>")), None);
}
