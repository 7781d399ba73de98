//! What a bank is told after the ledger has lost history, or the gateway its state or a party.

use std::time::Duration;

use futures::StreamExt;
use ledger::{BusinessDay, Code, Offset};

use crate::bank::{
    BUY, Bank, HOLD, RELEASE, SELL, cancellation, field, market, market_with_history, modification,
    run, with,
};
use crate::support::disaster::{has_the_resumed_log, resume_from_the_last_replica};
use crate::support::trading::{fund, party};
use crate::support::{TestCluster, eventually};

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
async fn void_requests_are_carried_out_when_they_come_again_and_nothing_settles_before() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "--accept-gaps");
    begin_to_lose(&test).await;
    let (cancel, release) =
        (cancellation("cancel", "1", "DELI"), modification("release", "2", RELEASE));
    let urge = modification("urge", "2", "<Prty><Nmrc>0001</Nmrc></Prty>");
    let messages = [named(SELL, "1"), cancel, named(SELL, "2"), release, urge];
    messages.iter().for_each(|it| seller.send(it));
    seller.send(&modification("hold", "2", HOLD));
    seller.expect("sese.027", &["<Canc>"]).await;
    seller.expect("sese.031", &[">urge<"]).await;
    seller.expect("sese.031", &[">hold<"]).await;
    resume_from_the_last_replica(&test).await;

    seller.expect("admi.007", &["VOID"]).await;
    messages.iter().for_each(|it| seller.send(it));
    seller.expect("sese.027", &["<Canc>"]).await;
    seller.expect("sese.031", &[">urge<", "<Cmpltd>"]).await;
    let [first, second] = [1, 2].map(|it| run(&test, &format!("offers show {it} --as bank-b")));
    assert!(first["state"].as_str().unwrap().ends_with("CANCELLED"), "{first}");
    assert_eq!((&second["hold"], &second["priority"]), (&true.into(), &"PRIORITY_HIGH".into()));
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
    buyer.send(&cancellation("agrees", "P-77", "RECE"));
    assert!(seller.expect("sese.027", &[">asks<"]).await.contains("<Canc>"));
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
    bank.send(BUY);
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
async fn a_void_release_does_not_lift_a_later_hold_from_the_api() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "--accept-gaps");
    seller.send(&named(SELL, "1"));
    seller.send(&modification("hold", "1", HOLD));
    seller.expect("sese.024", &["PREA"]).await;
    begin_to_lose(&test).await;
    let release = modification("release", "1", RELEASE);
    seller.send(&release);
    seller.expect("sese.031", &[">release<"]).await;
    run(&test, "offers amend 1 --hold --as bank-b");
    seller.expect("sese.024", &["PREA"]).await;
    resume_from_the_last_replica(&test).await;

    seller.expect("admi.007", &["VOID"]).await;
    seller.send(&release);
    seller.expect("sese.031", &[">release<"]).await;
    assert_eq!(run(&test, "offers show 1 --as bank-b")["hold"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_void_release_keeps_its_place_among_holds_and_cancellations_under_any_id() {
    let test = market().await;
    let [mut buyer, mut seller] =
        ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--accept-gaps"));
    for name in ["1", "2", "3"] {
        buyer.send(&named(BUY, name));
        seller.send(&named(SELL, name));
        seller.expect("sese.024", &["<Mtchd>", &format!("<AcctOwnrTxId>{name}<")]).await;
    }
    begin_to_lose(&test).await;
    let messages = |id: &str| {
        [
            modification(id, "1", RELEASE),
            modification(&format!("after-{id}"), "1", HOLD),
            cancellation("cancel", "2", "DELI"),
            modification("withdraw", "2", RELEASE),
            modification("hold", "2", HOLD),
            modification("release", "3", RELEASE),
        ]
    };
    messages("old").iter().for_each(|it| seller.send(it));
    for id in ["old", "after-old", "withdraw", "hold", "release"] {
        seller.expect("sese.031", &[&format!(">{id}<"), "<Cmpltd>"]).await;
    }
    seller.expect("sese.024", &["PREA"]).await;
    resume_from_the_last_replica(&test).await;

    seller.expect("admi.007", &["VOID"]).await;
    run(&test, "offers amend 3 --hold --as bank-b");
    messages("new").iter().for_each(|it| seller.send(it));
    for (id, is_done) in [("new", false), ("withdraw", true), ("hold", true), ("release", false)] {
        let answer = seller.expect("sese.031", &[&format!(">{id}<")]).await;
        assert_eq!(answer.contains("<Cmpltd>"), is_done, "{answer}");
    }
    for name in 1..=3 {
        let offer = run(&test, &format!("offers show {name} --as bank-b"));
        assert!(offer["hold"] == true && offer["cancel_requested"] == false, "{offer}");
    }
    seller.send(&modification("meant", "1", RELEASE));
    seller.expect("sese.031", &[">meant<", "<Cmpltd>"]).await;
    assert_eq!(run(&test, "offers show 1 --as bank-b")["hold"], false);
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
    run(
        test,
        "offer deliver 100000 XS0001 --to bank-a --settle-within 1h --as bank-b --reference S",
    );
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
    buyer.send(&instruction);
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
async fn a_lost_instruction_begins_on_hold_if_only_the_node_knows_of_its_hold() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "--accept-gaps");
    begin_to_lose(&test).await;
    for id in ["1", "2", "3", "4"] {
        seller.send(&named(SELL, id));
        seller.expect("sese.024", &[]).await;
    }
    let release = modification("release", "1", RELEASE);
    seller.send(&release);
    seller.expect("sese.031", &[]).await;
    seller.kill();
    for change in ["amend 1 --hold", "cancel 2", "amend 4 --hold"] {
        run(&test, &format!("offers {change} --as bank-b"));
    }
    resume_from_the_last_replica(&test).await;

    seller.restart();
    seller.expect("admi.007", &["VOID"]).await;
    for (id, is_held) in [("1", true), ("2", true), ("3", false), ("4", true)] {
        if id == "4" {
            seller.lose_state();
            seller.restart();
        }
        seller.send(&named(SELL, id));
        if id == "1" {
            seller.send(&release);
        }
        seller.send(&modification(&format!("urge-{id}"), id, "<Prty><Nmrc>0001</Nmrc></Prty>"));
        seller.expect("sese.031", &[&format!(">urge-{id}<")]).await;
        assert_eq!(run(&test, &format!("offers show {id} --as bank-b"))["hold"], is_held, "{id}");
    }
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
async fn a_lost_instruction_that_a_restart_takes_up_begins_on_hold_if_it_was_held() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "--accept-gaps");
    let (client, owner) = (test.client("bank-b").await, party("bank-b"));
    let reference: ledger::Reference = "1".parse().unwrap();
    begin_to_lose(&test).await;
    seller.kill();
    (1..=200).for_each(|id| seller.send(&named(SELL, &id.to_string())));
    seller.start_again();
    // Without a pause, so that the kill comes before the answer.
    let is_made = async { while client.offer(&owner, &reference).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), is_made).await.unwrap();
    seller.kill();
    run(&test, "offers amend 1 --hold --as bank-b");
    resume_from_the_last_replica(&test).await;
    has_the_resumed_log(&test, "bank-b").await;

    seller.restart();
    seller.send(&named(SELL, "1"));
    seller.send(&modification("urge", "1", "<Prty><Nmrc>0001</Nmrc></Prty>"));
    seller.expect("sese.031", &[">urge<"]).await;
    assert_eq!(run(&test, "offers show 1 --as bank-b")["hold"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_void_release_is_denied_although_the_state_is_lost_too() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "--accept-gaps");
    seller.send(&named(SELL, "1"));
    seller.expect("sese.024", &[]).await;
    begin_to_lose(&test).await;
    let change = async |seller: &mut Bank, name: &str, id: &str, to| {
        seller.send(&modification(&format!("{name}-{id}"), id, to));
        seller.expect("sese.031", &[&format!(">{name}-{id}<")]).await
    };
    for id in ["1", "2"] {
        seller.send(&named(SELL, id));
        change(&mut seller, "hold", id, HOLD).await;
        change(&mut seller, "void", id, RELEASE).await;
        run(&test, &format!("offers amend {id} --hold --as bank-b"));
    }
    seller.lose_state();
    resume_from_the_last_replica(&test).await;
    has_the_resumed_log(&test, "bank-b").await;

    seller.restart();
    for id in ["1", "2"] {
        seller.send(&named(SELL, id));
        for (name, status, is_held) in [("void", "<Dnd>", true), ("meant", "<Cmpltd>", false)] {
            let answer = change(&mut seller, name, id, RELEASE).await;
            assert!(answer.contains(status), "{answer}");
            assert_eq!(run(&test, &format!("offers show {id} --as bank-b"))["hold"], is_held);
        }
    }
}
