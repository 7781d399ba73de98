//! What a bank is told after the ledger has lost history, or the gateway its state or a party.

use std::time::Duration;

use futures::StreamExt;
use ledger::{BusinessDay, Code, Offset};

use crate::accounts::{custodians, own_move};
use crate::bank::{
    BUY, Bank, HOLD, RELEASE, SELL, cancellation, field, market, market_with_history, modification,
    run, ticketed, with,
};
use crate::many::file_of;
use crate::support::disaster::{has_the_resumed_log, resume_from_the_last_replica};
use crate::support::trading::{fund, party, trust};
use crate::support::{TestCluster, eventually};

const UNDATED_SALE: &str =
    "offer deliver 100000 XS0001 --to bank-a --settle-within 1h --as bank-b --reference S";

fn named(xml: &str, id: &str) -> String {
    with(xml, &[("TxId", id), ("FaceAmt", id)])
}

async fn begin_to_lose(test: &TestCluster) {
    let kept = fund(test.cluster(), "pension-fund", "EUR", 1).await.offset;
    test.kill_once_it_has("sequencer-2", kept).await;
}

async fn has_pruned(test: &TestCluster, offset: Offset) {
    let client = test.client("bank-a").await;
    eventually("it is pruned", async || {
        let problem = client.follow_offers(&party("bank-a"), offset).next().await?.err()?;
        (problem.code == Code::HistoryPruned).then_some(())
    })
    .await;
}

/// Lists 2090-01-02, which closes soon, and the day after it. Returns the close.
async fn close_in(test: &TestCluster, span: Duration) -> Offset {
    let folder = test.dir().join("governance");
    let mut governance = cluster::Governance::open(test.cluster().clone(), &folder).await.unwrap();
    let now = test.client("bank-a").await.now().await.unwrap();
    let day = |date: &str, opens_at, closes_at| BusinessDay {
        date: date.into(),
        opens_at,
        cash_cut_off: closes_at,
        closes_at,
    };
    let (close, end) = (now.plus(span), now.plus(Duration::from_secs(86_400)));
    let days = vec![day("2090-01-02", now, close), day("2090-01-03", close, end)];
    governance.enact(seal::Change::SetCalendar(days.try_into().unwrap()).into()).await.unwrap();
    close
}

#[tokio::test(flavor = "multi_thread")]
async fn no_message_from_before_a_loss_is_carried_out_after_it_though_the_state_is_lost_too() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "--accept-gaps");
    seller.send(&named(SELL, "1"));
    seller.send(&modification("hold", "1", HOLD));
    seller.expect("sese.031", &[">hold<"]).await;
    begin_to_lose(&test).await;
    let void = [modification("release", "1", RELEASE), named(SELL, "2")];
    void.iter().for_each(|it| seller.send(it));
    seller.expect("sese.031", &[">release<", "<Cmpltd>"]).await;
    seller.expect("sese.024", &["<AcctOwnrTxId>2<"]).await;
    seller.lose_state();
    resume_from_the_last_replica(&test).await;
    has_the_resumed_log(&test, "bank-b").await;

    // Its profile now has the ticket, which it must lend to no message.
    seller.restart();
    void.iter().for_each(|it| seller.send(it));
    seller.send(&modification("renamed", "1", RELEASE));
    for id in [">release<", ">renamed<"] {
        seller.expect("sese.031", &[id, "<Rjctd>", "LOG_RESUMED"]).await;
    }
    seller.expect("sese.024", &["<AcctOwnrTxId>2<", "<Rjctd>", "LOG_RESUMED"]).await;
    assert_eq!(run(&test, "offers show 1 --as bank-b")["hold"], true);
    seller.send(&ticketed(&test, &modification("meant", "1", RELEASE)));
    seller.expect("sese.031", &[">meant<", "<Cmpltd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_instruction_is_reported_and_settles_once_both_banks_have_sent_theirs_again() {
    let test = market().await;
    let [mut buyer, mut seller] =
        ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--accept-gaps"));
    buyer.send(BUY);
    seller.send(SELL);
    seller.expect("sese.024", &["<Mtchd>"]).await;
    buyer.expect("sese.024", &["<Mtchd>"]).await;
    begin_to_lose(&test).await;
    resume_from_the_last_replica(&test).await;

    for bank in [&mut buyer, &mut seller] {
        bank.expect("sese.024", &["PRSY", "Frozen"]).await;
    }
    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    buyer.send(&ticketed(&test, BUY));
    seller.send(&ticketed(&test, &SELL.replace("<SttlmParams>", &format!("<SttlmParams>{HOLD}"))));
    seller.expect("sese.024", &["PREA"]).await;
    assert_eq!(run(&test, "offers show S/204 --as bank-b")["settled_quantity"], "0");
    seller.send(&ticketed(&test, &modification("release", "S/204", RELEASE)));
    seller.expect("sese.025", &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_that_was_pending_in_lost_history_gets_its_final_answer() {
    let test = market().await;
    let [mut buyer, mut seller] =
        ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--accept-gaps"));
    buyer.send(BUY);
    seller.send(SELL);
    seller.expect("sese.024", &["<Mtchd>"]).await;
    begin_to_lose(&test).await;
    seller.send(&cancellation("asks", "S/204", "DELI"));
    seller.expect("sese.027", &["<PdgCxl>"]).await;
    seller.expect("sese.024", &["<PdgCxl>"]).await;
    resume_from_the_last_replica(&test).await;

    seller.expect("admi.007", &["VOID"]).await;
    seller.expect("sese.027", &[">asks<", "<Dnd>", "given up"]).await;
    seller.send(&ticketed(&test, &cancellation("asks", "S/204", "DELI")));
    buyer.send(&ticketed(&test, &cancellation("agrees", "P-77", "RECE")));
    seller.expect("sese.027", &[">asks<", "<Canc>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_repeats_under_the_same_ids_although_the_ledger_once_lost_history() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--accept-gaps");
    begin_to_lose(&test).await;
    bank.send(&named(BUY, "1"));
    bank.expect("sese.024", &[]).await;
    resume_from_the_last_replica(&test).await;
    bank.expect("admi.007", &["VOID"]).await;
    bank.send(&ticketed(&test, BUY));
    let status = bank.expect("sese.024", &["P-77"]).await;
    fund(test.cluster(), "bank-a", "EUR", 7).await;
    let credit = bank.expect("camt.054", &[]).await;

    bank.lose_state();
    bank.restart();
    for (kind, first) in [("sese.024", status), ("camt.054", credit)] {
        let repeat = bank.expect(kind, &["<PssblDplct>true"]).await;
        assert_eq!(field(&repeat, "BizMsgIdr"), field(&first, "BizMsgIdr"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_confirms_only_the_part_that_moves_and_as_it_was_instructed() {
    let test = market_with_history(1).await;
    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    let [mut buyer, mut seller] =
        ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--accept-gaps"));
    let parts = [(
        "SttlmParams",
        "<SctiesTxTp><Cd>REPU</Cd></SctiesTxTp><PrtlSttlmInd>PART</PrtlSttlmInd>",
    )];
    buyer.send(&with(BUY, &parts));
    seller.send(&with(SELL, &parts));
    buyer.expect("sese.024", &[]).await;
    fund(test.cluster(), "bank-b", "XS0001", 40_000).await;
    let first = buyer.expect("sese.025", &[]).await;
    buyer.lose_state();
    has_pruned(&test, Offset(field(&first, "BizMsgIdr")[..16].parse::<u64>().unwrap() - 1)).await;

    buyer.restart();
    buyer.send(&named(BUY, "1"));
    buyer.expect("sese.024", &["<AcctOwnrTxId>1<"]).await;
    buyer.send(&modification("before", "P-77", HOLD));
    buyer.expect("sese.024", &["PREA"]).await;
    buyer.send(&modification("after", "P-77", RELEASE));
    buyer.expect("sese.031", &[">after<"]).await;
    run(&test, "issue 60000 XS0001 --to bank-b --as registrar");
    let last = buyer.expect("sese.025", &[]).await;
    let paths = [
        "SttldQty/FaceAmt",
        "PrevslySttldQty/FaceAmt",
        "SttldAmt/Amt",
        "SctiesTxTp/Cd",
        "TradDt/Dt/Dt",
    ];
    assert_eq!(
        paths.map(|it| field(&last, it)),
        ["60000", "40000", "59700.00", "REPU", "2026-03-02"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_gateway_passes_over_all_that_was_pruned_before_it_began() {
    let test = market_with_history(1).await;
    let paid = fund(test.cluster(), "bank-a", "EUR", 7).await.offset;
    run(&test, "offer deliver 1 XS0001 --to bank-b --settle-within 1h --as bank-a --reference old");
    run(&test, "offers cancel old --as bank-a");
    has_pruned(&test, paid).await;
    let mut bank = Bank::start(&test, "bank-a", "");
    bank.expect("admi.007", &["GAPS"]).await;
    bank.send(BUY);
    bank.expect("sese.024", &["P-77", "<AckdAccptd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_gets_what_it_has_missed_while_the_token_lacked_it() {
    let test = market().await;
    let use_profile = |name: &str| {
        std::fs::copy(test.dir().join(name), test.dir().join("clients/participants/gateway.toml"))
            .unwrap()
    };
    let (wide, narrow) = ("clients/participants/custodian.toml", "narrow.toml");
    std::fs::write(test.dir().join(narrow), test.profile("bank-b").to_toml().unwrap()).unwrap();
    use_profile(wide);
    let mut bank =
        Bank::start(&test, "bank-b", "--all --profile clients/participants/gateway.toml");
    fund(test.cluster(), "pension-fund", "EUR", 100).await;
    bank.expect("camt.054", &["pension-fund", ">1.00<"]).await;

    use_profile(narrow);
    bank.restart();
    run(&test, "issue 200 EUR --to pension-fund --as central-bank");
    fund(test.cluster(), "bank-b", "EUR", 300).await;
    bank.expect("camt.054", &["bank-b", ">3.00<"]).await;
    use_profile(wide);
    bank.restart();
    crate::support::trading::trust(test.cluster(), "bank-a", "central-bank", &["EUR"]).await;
    run(&test, "issue 400 EUR --to pension-fund --as central-bank");
    bank.expect("camt.054", &["pension-fund", ">4.00<"]).await;
    bank.collect();
    assert_eq!(bank.of_kind("camt.054").iter().filter(|it| it.contains(">2.00<")).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_close_in_lost_history_has_statements_and_a_new_state_repeats_them() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--accept-gaps");
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    close_in(&test, Duration::from_secs(15)).await;
    begin_to_lose(&test).await;
    run(&test, "issue 200 EUR --to bank-a --as central-bank");
    let void = bank.expect("camt.053", &["2090-01-02"]).await;
    resume_from_the_last_replica(&test).await;

    let closing = "CLBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">1.00<";
    let fresh = bank.expect("camt.053", &["2090-01-02", closing]).await;
    assert_ne!(field(&fresh, "BizMsgIdr"), field(&void, "BizMsgIdr"));
    for date in ["2090-01-02", "2090-01-03"] {
        run(&test, &format!("statement {date} --as bank-a"));
    }
    bank.lose_state();
    bank.restart();
    bank.expect("camt.053", &[field(&fresh, "Document"), "<PssblDplct>true"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_sends_the_statements_of_a_close_that_it_has_missed() {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    let (close, client) =
        (close_in(&test, Duration::from_secs(3)).await, test.client("bank-a").await);
    eventually("the close", async || client.offset().await.ok().filter(|it| close < *it)).await;
    Bank::start(&test, "bank-a", "").expect("camt.053", &["CLBD", ">1.00<"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fail_is_reported_although_the_node_was_away_before_the_cut_off() {
    let test = market().await;
    close_in(&test, Duration::from_secs(20)).await;
    let mut bank = Bank::start(&test, "bank-a", "");
    bank.send(&with(BUY, &[("SttlmDt/Dt/Dt", "2090-01-02")]));
    bank.expect("sese.024", &["<AckdAccptd>"]).await;
    test.nodes.kill("bank-a").unwrap();
    let client = test.client("bank-b").await;
    let back_at = client.now().await.unwrap().plus(Duration::from_secs(8));
    eventually("some reviews have failed", async || {
        client.offset().await.ok().filter(|it| back_at < *it)
    })
    .await;
    test.bring_up("bank-a").await;
    bank.expect("sese.024", &["<Flng>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_without_a_date_that_was_reported_before_this_state_began_can_be_matched() {
    let test = market_with_history(1).await;
    let mut buyer = Bank::start(&test, "bank-a", "--accept-gaps");
    buyer.send(&named(BUY, "1"));
    buyer.expect("sese.024", &[]).await;
    let instruction = allege_without_a_date(&test, &mut buyer).await;
    let alleged_by = test.client("bank-a").await.now().await.unwrap();
    run(&test, "offers amend 1 --hold --as bank-a");
    has_pruned(&test, alleged_by).await;
    buyer.lose_state();
    buyer.restart();
    buyer.send(&instruction);
    buyer.expect("sese.024", &["<Mtchd>"]).await;
}

/// Returns the instruction that answers the offer's allegement.
pub async fn allege_without_a_date(test: &TestCluster, buyer: &mut Bank) -> String {
    run(test, UNDATED_SALE);
    let alleged = buyer.expect("sese.028", &[]).await;
    with(BUY, &[("SttlmDt", field(&alleged, "SttlmDt")), ("Pmt", "FREE"), ("Amt", "0")])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_void_instruction_matches_an_offer_without_a_date_again() {
    let test = market().await;
    let mut buyer = Bank::start(&test, "bank-a", "--accept-gaps");
    let instruction = allege_without_a_date(&test, &mut buyer).await;
    begin_to_lose(&test).await;
    buyer.send(&instruction);
    buyer.expect("sese.024", &["<Mtchd>"]).await;
    resume_from_the_last_replica(&test).await;

    buyer.expect("sese.024", &["VOID"]).await;
    has_the_resumed_log(&test, "bank-b").await;
    run(&test, UNDATED_SALE);
    buyer.send(&ticketed(&test, &instruction));
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    buyer.expect("sese.025", &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_knows_the_repeat_of_an_instruction_without_a_date_and_takes_no_date_for_it() {
    let test = market().await;
    let mut buyer = Bank::start(&test, "bank-a", "");
    let instruction = allege_without_a_date(&test, &mut buyer).await;
    buyer.send(&instruction);
    buyer.expect("sese.024", &["<Mtchd>"]).await;
    buyer.lose_state();
    buyer.restart();
    buyer.send(&instruction);
    buyer.send(&modification("after", "P-77", HOLD));
    buyer.expect("sese.031", &[">after<"]).await;
    buyer.collect();
    assert!(!buyer.received.iter().any(|it| it.contains("<Rjctd>")));
    buyer.send(&with(&instruction, &[("SttlmDt", field(BUY, "SttlmDt"))]));
    buyer.expect("sese.024", &["<Rjctd>", "REFE"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_takes_no_other_type_for_a_repeat() {
    let test = market().await;
    let mut buyer = Bank::start(&test, "bank-a", "");
    buyer.send(&with(BUY, &[("SctiesTxTp/Cd", "REPU")]));
    buyer.expect("sese.024", &[]).await;
    buyer.lose_state();
    buyer.restart();
    buyer.send(BUY);
    buyer.expect("sese.024", &["<Rjctd>", "REFE", "SctiesTxTp"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_void_sorts_between_what_it_voids_and_what_is_told_in_its_place() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "--accept-gaps");
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    close_in(&test, Duration::from_secs(15)).await;
    begin_to_lose(&test).await;
    run(&test, "issue 200 EUR --to bank-a --as central-bank");
    let mut told = vec![bank.expect("camt.053", &["2090-01-02"]).await];
    bank.kill();
    resume_from_the_last_replica(&test).await;
    for party in ["central-bank", "bank-a"] {
        has_the_resumed_log(&test, party).await;
    }
    trust(test.cluster(), "bank-a", "central-bank", &["EUR"]).await;
    run(&test, "issue 400 EUR --to bank-a --as central-bank");

    bank.restart();
    told.push(bank.expect("admi.007", &["VOID"]).await);
    let closing = "CLBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">1.00<";
    told.push(bank.expect("camt.053", &["2090-01-02", closing]).await);
    told.push(bank.expect("camt.054", &[">4.00<"]).await);
    let ids = Vec::from_iter(told.iter().map(|it| field(it, "BizMsgIdr")));
    assert!(ids.is_sorted(), "{ids:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_that_a_token_adds_gets_the_statements_that_it_has_missed() {
    let test = market().await;
    let profiles = test.dir().join("clients/participants");
    std::fs::write(profiles.join("gateway.toml"), test.profile("bank-b").to_toml().unwrap())
        .unwrap();
    let mut bank =
        Bank::start(&test, "bank-b", "--all --profile clients/participants/gateway.toml");
    fund(test.cluster(), "pension-fund", "EUR", 100).await;
    close_in(&test, Duration::from_secs(3)).await;
    bank.expect("semt.002", &["2090-01-02"]).await;
    bank.kill();
    std::fs::copy(profiles.join("custodian.toml"), profiles.join("gateway.toml")).unwrap();
    bank.restart();
    bank.expect("camt.053", &["pension-fund", "2090-01-02", ">1.00<"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_time_in_lost_history_stops_no_gateway() {
    let test = market().await;
    fund(test.cluster(), "bank-b", "XS0001", 4_009).await;
    begin_to_lose(&test).await;
    let lost = fund(test.cluster(), "bank-a", "EUR", 1).await.offset;
    resume_from_the_last_replica(&test).await;
    has_the_resumed_log(&test, "bank-b").await;

    let mut holder = Bank::start(&test, "bank-b", "");
    fund(test.cluster(), "registrar", "EUR", 1_000).await;
    let terms = format!("--currency EUR --rate 1/40 --record-at {lost} --pay-from {lost}");
    run(&test, &format!("events coupon C1 XS0001 {terms} --as registrar"));
    holder.expect("seev.036", &[">C1<", "<FaceAmt>4009<", r#""EUR">1.00<"#]).await;
    assert!(holder.of_kind("admi.007").is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_the_ledger_gives_up_is_declared_void_and_frees_its_txid() {
    let test = custodians().await;
    let mut bank = Bank::start(&test, "bank-b", "--accept-gaps");
    begin_to_lose(&test).await;
    bank.send(&own_move("S/204", "10"));
    bank.expect("sese.024", &["S/204", "It has settled"]).await;
    resume_from_the_last_replica(&test).await;
    bank.expect("sese.024", &["S/204", "VOID"]).await;
    bank.send(&ticketed(&test, SELL));
    bank.expect("sese.024", &["S/204", "<Umtchd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_behind_the_instruction_of_a_frozen_offer_takes_effect() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-b", "--accept-gaps --messages-per-file 100");
    let held = SELL.replace("<SttlmParams>", &format!("<SttlmParams>{HOLD}"));
    bank.send(&held);
    bank.expect("sese.024", &["<AckdAccptd>"]).await;
    begin_to_lose(&test).await;
    fund(test.cluster(), "pension-fund", "EUR", 1).await;
    resume_from_the_last_replica(&test).await;
    bank.expect("sese.024", &["PRSY"]).await;
    let again = [held, modification("free", "S/204", RELEASE)].map(|it| ticketed(&test, &it));
    bank.send(&file_of(again));
    bank.expect("sese.031", &[">free<", "<Cmpltd>"]).await;
}
