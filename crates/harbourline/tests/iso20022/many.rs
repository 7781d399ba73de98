//! Files of many messages.

use std::collections::BTreeSet;
use std::fs;

use crate::bank::{BUY, Bank, HOLD, field, market, messages_in, modification, with};
use crate::support::eventually;

fn purchase(number: usize) -> String {
    with(BUY, &[("BizMsgIdr", &format!("m-{number}")), ("TxId", &format!("P-{number}"))])
}

fn file_of(messages: impl IntoIterator<Item = String>) -> String {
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
