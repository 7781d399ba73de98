//! The life of an instruction.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use crate::bank::{
    BUY, Bank, HOLD, RELEASE, SELL, TRADE, cancellation, field, market, messages_in, modification,
    run, schemas, validate, with,
};
use crate::support::trading::{balance, fund};
use crate::support::{binary, eventually, scratch};

#[test]
fn the_example_settles_at_the_deliverers_amount_and_answers_a_broken_file() {
    let folder = scratch();
    let mut example =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/iso20022/run"));
    assert!(example.env("HARBOURLINE", binary()).arg(folder.path()).status().unwrap().success());
    for (bank, reference, sign, refusals) in
        [("bank-a", "P-77", "DBIT", 1), ("bank-b", "S/204", "CRDT", 0)]
    {
        let files = messages_in(&folder.path().join(bank).join("outbox"));
        let messages = Vec::from_iter(files.iter().map(|it| fs::read_to_string(it).unwrap()));
        validate(&messages);
        let paths = [
            "AcctOwnrTxId",
            "SttldQty/FaceAmt",
            "SttldAmt/Amt",
            "SttldAmt/CdtDbtInd",
            "TradDt/Dt/Dt",
        ];
        let confirmations =
            messages.iter().filter(|it| it.contains("sese.025") && !it.contains("ISSU"));
        let confirmed = Vec::from_iter(confirmations.map(|it| paths.map(|path| field(it, path))));
        assert_eq!(confirmed, [[reference, "100000", "99500.00", sign, "2026-03-02"]]);
        assert_eq!(
            messages.iter().filter(|it| field(it, "RltdRef/Ref") == "broken.xml").count(),
            refusals
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_part_is_confirmed_for_what_it_moved_and_only_the_short_side_hears_why() {
    let test = market().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    let parts = "<SctiesTxTp><Cd>REPU</Cd></SctiesTxTp><PrtlSttlmInd>PART</PrtlSttlmInd>";
    let changes = [("SttlmParams", parts), ("TxId", "../&lt;a&gt; &amp; Zürich&#13;")];
    seller.send(&with(SELL, &changes));
    buyer.send(&with(BUY, &changes));
    seller.expect("sese.024", &["<Mtchd>", "LACK"]).await;
    buyer.expect("sese.024", &["<Mtchd>", "MONY"]).await;
    assert!(buyer.of_kind("sese.025").is_empty() && seller.of_kind("sese.025").is_empty());

    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 33_333).await;
    let paths = [
        "PrtlSttlm",
        "SttldQty/FaceAmt",
        "PrevslySttldQty/FaceAmt",
        "RmngToBeSttldQty/FaceAmt",
        "SttldAmt/Amt",
    ];
    for bank in [&mut buyer, &mut seller] {
        let first = bank.expect("sese.025", &["REPU", changes[1].1]).await;
        assert_eq!(paths.map(|it| field(&first, it)), ["PAIN", "33333", "0", "66667", "33166.33"]);
        bank.expect("sese.024", &["<Cd>PART</Cd>"]).await;
    }
    run(&test, "issue 66667 XS0001 --to bank-b --as registrar");
    for bank in [&mut buyer, &mut seller] {
        let last = bank.expect("sese.025", &["REPU"]).await;
        assert_eq!(paths.map(|it| field(&last, it)), ["PARC", "66667", "33333", "0", "66333.67"]);
        bank.expect("camt.054", &[">66333.67<", changes[1].1]).await;
    }
    assert!(
        !buyer.received.concat().contains("LACK") && !seller.received.concat().contains("MONY")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn euros_match_within_the_tolerance_and_a_cent_beyond_it_is_named() {
    let test = market().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    let cases = [
        ("1", "100000", "100002", "<Mtchd>"),
        ("2", "100000", "100002.01", "DMON"),
        ("3", "200000", "199975", "<Mtchd>"),
        ("4", "200000", "199974.99", "DMON"),
    ];
    for (id, bid, ask, _) in cases {
        buyer.send(&with(BUY, &[("TxId", id), ("FaceAmt", id), ("Amt", bid)]));
        seller.send(&with(SELL, &[("TxId", id), ("FaceAmt", id), ("Amt", ask)]));
    }
    for (id, _, _, status) in cases {
        buyer.expect("sese.024", &[&format!("<AcctOwnrTxId>{id}<"), status]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_stands_until_a_new_release_and_a_settled_trade_cannot_be_changed() {
    let test = market().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    seller.send(&with(SELL, &[("SttlmParams", &format!("{HOLD}{TRADE}"))]));
    seller.send(&modification("first", "S/204", RELEASE));
    seller.send(&modification("second", "S/204", &format!("<Prty><Nmrc>0003</Nmrc></Prty>{HOLD}")));
    let answer = seller.expect("sese.031", &[">first<", "<Cmpltd>"]).await;
    seller.send(&modification("first", "S/204", RELEASE));
    seller.expect("sese.031", &[field(&answer, "BizMsgIdr"), "<PssblDplct>true"]).await;
    let offer = run(&test, "offers show S/204 --as bank-b");
    assert_eq!((&offer["hold"], &offer["priority"]), (&true.into(), &"PRIORITY_HIGH".into()));

    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    buyer.send(BUY);
    buyer.expect("sese.024", &["<Mtchd>", "PRCY"]).await;
    seller.expect("sese.024", &["<Mtchd>", "PREA"]).await;
    seller.send(&modification("third", "S/204", RELEASE));
    seller.expect("sese.025", &["S/204"]).await;

    seller.send(&modification("fourth", "S/204", HOLD));
    seller.send(&cancellation("fifth", "S/204", "DELI"));
    seller.send(&with(SELL, &[("SttlmParams", &format!("{HOLD}{TRADE}"))]));
    seller.expect("sese.031", &[">fourth<", "<Dnd>", "DSET"]).await;
    seller.expect("sese.027", &[">fifth<", "<Dnd>", "DSET"]).await;
    seller.expect("sese.024", &["It has settled"]).await;
    assert_eq!(seller.of_kind("sese.025").iter().filter(|it| !it.contains("ISSU")).count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelling_takes_one_side_before_the_match_and_both_after_it() {
    let test = market().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    seller.send(&with(SELL, &[("TxId", "alone")]));
    let alleged = buyer.expect("sese.028", &["DELI", ">99500.00<"]).await;
    seller.send(&cancellation("wrong", "alone", "RECE"));
    seller.send(&cancellation("unknown", "nobody", "DELI"));
    seller.send(&cancellation("right", "alone", "DELI"));
    seller.expect("sese.027", &[">wrong<", "<Rjctd>"]).await;
    seller.expect("sese.027", &[">unknown<", "NRGN"]).await;
    seller.expect("sese.027", &[">right<", "<Canc>"]).await;
    buyer.expect("sese.029", &[field(&alleged, "TxId")]).await;
    assert!(!buyer.received.concat().contains("alone"));

    let netted = format!("{TRADE}<NetgElgblty><Ind>true</Ind></NetgElgblty>");
    let later = [("SttlmDt/Dt/Dt", "2090-01-02"), ("SttlmParams", &netted)];
    seller.send(&with(SELL, &later));
    buyer.send(&with(BUY, &later));
    seller.expect("sese.024", &["<Mtchd>", "FUTU"]).await;
    buyer.expect("sese.024", &["<Mtchd>", "FUTU"]).await;
    assert_eq!(run(&test, "offers show S/204 --as bank-b")["netting"], true);
    seller.send(&cancellation("asks", "S/204", "DELI"));
    seller.expect("sese.027", &[">asks<", "<PdgCxl>"]).await;
    buyer.expect("sese.024", &["<CxlReqd>"]).await;
    seller.restart();
    buyer.send(&cancellation("agrees", "P-77", "RECE"));
    for (bank, request, reference) in
        [(&mut seller, ">asks<", "S/204"), (&mut buyer, ">agrees<", "P-77")]
    {
        bank.expect("sese.027", &[request, "<Canc>"]).await;
        bank.expect("sese.024", &[reference, "CANI"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_gateway_serves_all_of_a_nodes_parties_and_never_guesses_which_is_meant() {
    let test = market().await;
    run(&test, "govern add-party pension-fund --host custodian --bic BBBBFRPP");
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    let mut custodian =
        Bank::start(&test, "bank-b", "--all --profile clients/participants/custodian.toml");
    let side =
        |name| format!("<Id><AnyBIC>BBBBFRPP</AnyBIC></Id><SfkpgAcct><Id>{name}</Id></SfkpgAcct>");
    let (deliverer, receiver) = (side("bank-b"), side("pension-fund"));
    let free = [("Pmt", "FREE"), ("Amt", "0"), ("RcvgSttlmPties/Pty1", &*receiver)];
    let buy = with(&with(BUY, &[("SfkpgAcct/Id", "pension-fund")]), &free);
    custodian.send(&with(SELL, &free));
    custodian.send(&buy);
    custodian.expect("sese.024", &["P-77", "ICAG", "several parties"]).await;
    custodian.send(&with(BUY, &[("DlvrgSttlmPties/Pty1", &deliverer)]));
    custodian.expect("sese.024", &["P-77", "SAFE"]).await;
    custodian.send(&with(&buy, &[("DlvrgSttlmPties/Pty1", &deliverer)]));
    custodian.expect("sese.025", &["P-77", "FREE"]).await;
    custodian.expect("sese.025", &["S/204", "FREE"]).await;
    assert!(custodian.folder.join("outbox/pension-fund").is_dir());
}

/// ISO's example is not ours to copy. It is looked for in the folder `examples` beside the schemas.
#[tokio::test(flavor = "multi_thread")]
async fn isos_own_example_settles() {
    let example = schemas()
        .and_then(|it| fs::read_to_string(it.join("../examples/sese.023.001.11.xml")).ok());
    let party = |id| format!("<PrtryId><Id>{id}</Id><Issr>CRST</Issr></PrtryId>");
    let (deliverer, receiver) = (party(456), party(123));
    let like_it = |xml: &str, account| {
        let terms = [
            ("SttlmDt/Dt/Dt", "2019-01-15"),
            ("ISIN", "GB0987654321"),
            ("FaceAmt", "4000000"),
            ("Amt", "4047151.30"),
        ];
        let parties = [
            ("SfkpgAcct/Id", account),
            ("DlvrgSttlmPties/Id", &*deliverer),
            ("RcvgSttlmPties/Id", &*receiver),
        ];
        with(&with(xml, &terms), &parties).replace("EUR", "GBP").replace("P-77", "FRTJ123REC2")
    };
    let example = example.unwrap_or_else(|| {
        eprintln!(
            "note: ISO's own example was not found, so one with the same terms stands in for it."
        );
        like_it(BUY, "222S")
    });
    let test = market().await;
    run(&test, "govern add-party 123 --host bank-a");
    run(&test, "govern add-party 456 --host custodian");
    run(&test, "govern add-instrument GBP --kind cash --issuer central-bank --decimals 2");
    // Its check digit is wrong, so it can only be a name.
    run(&test, "govern add-instrument GB0987654321 --kind bond --issuer registrar");
    for (party, issuer, instrument) in
        [("123", "central-bank", "GBP"), ("456", "registrar", "GB0987654321")]
    {
        run(&test, &format!("mandate grant {issuer} {instrument} --limit 500000000 --as {party}"));
        run(&test, &format!("issue 500000000 {instrument} --to {party} --as {issuer}"));
    }
    let (mut buyer, mut seller) =
        (Bank::start(&test, "123", "--account 222S"), Bank::start(&test, "456", ""));
    buyer.send(&example);
    seller.send(&like_it(SELL, "456"));
    buyer.expect("sese.025", &["FRTJ123REC2", ">222S<", ">4000000<", "\"GBP\">4047151.30<"]).await;
    assert_eq!(
        balance(test.cluster(), "123", "GBP", ledger::Offset::ZERO).await,
        500_000_000 - 404_715_130
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_brings_the_status_although_its_party_has_another_bic_by_now() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "");
    seller.send(SELL);
    seller.expect("sese.024", &[]).await;
    std::fs::write(test.dir().join("bics.csv"), "name,host,bic\nbank-b,custodian,CCCCFRPP\n")
        .unwrap();
    run(&test, "govern add-parties bics.csv --correct");
    for loses_state in [false, true] {
        if loses_state {
            seller.lose_state();
        }
        seller.restart();
        seller.send(SELL);
        seller.send(&modification(&format!("after-{loses_state}"), "S/204", HOLD));
        seller.expect("sese.031", &[&format!("after-{loses_state}")]).await;
        seller.collect();
        assert!(!seller.received.concat().contains("<Rjctd>"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_passes_instructions_that_wait_for_a_quota() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "");
    seller.send(SELL);
    seller.expect("sese.024", &[]).await;
    run(&test, "govern set-quota custodian --bytes-per-s 1 --burst-bytes 4204304");
    (0..4000).for_each(|it| seller.send(&with(SELL, &[("TxId", &it.to_string())])));
    seller.send(&modification("urgent", "S/204", HOLD));
    seller.expect("sese.031", &["<Cmpltd>"]).await;
}

async fn sale_of_a_member_at_its_quota() -> (crate::support::TestCluster, Bank) {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "");
    seller.send(SELL);
    seller.expect("sese.024", &[]).await;
    run(&test, "govern set-quota custodian --bytes-per-s 1 --burst-bytes 4204304");
    let offer =
        "offer deliver 1 XS0001 --to bank-a --settle-within 1h --as pension-fund --timeout 5s";
    let mut numbers = 0..;
    eventually("the quota is used up", async || {
        let words = format!("{offer} --reference {}", numbers.next().unwrap());
        let said = crate::bank::command(&test, &words).output().unwrap().stderr;
        String::from_utf8_lossy(&said).find("QUOTA_EXCEEDED")
    })
    .await;
    (test, seller)
}

/// The sale's priority once two holds have passed a request for a high one.
async fn priority_after_holds(second: &str) -> String {
    let (test, mut seller) = sale_of_a_member_at_its_quota().await;
    seller.send(&modification("urge", "S/204", "<Prty><Nmrc>0001</Nmrc></Prty>"));
    for (id, change) in [("first", HOLD), ("second", second)] {
        seller.send(&modification(id, "S/204", change));
        seller.expect("sese.031", &[&format!(">{id}<"), "<Cmpltd>"]).await;
    }
    run(&test, "govern set-quota custodian");
    seller.expect("sese.031", &[">urge<", "<Cmpltd>"]).await;
    run(&test, "offers show S/204 --as bank-b")["priority"].to_string().to_lowercase()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_priority_that_two_holds_have_passed_takes_effect() {
    assert!(priority_after_holds(HOLD).await.contains("high"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_priority_does_not_undo_that_of_a_hold_which_has_passed_it() {
    let hold = format!("<Prty><Nmrc>0009</Nmrc></Prty>{HOLD}");
    assert!(priority_after_holds(&hold).await.contains("low"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_priority_is_not_replaced_by_the_copy_of_an_earlier_hold_that_passes_it() {
    let (test, mut seller) = sale_of_a_member_at_its_quota().await;
    let rank = |number| format!("<Prty><Nmrc>000{number}</Nmrc></Prty>");
    let hold = modification("hold", "S/204", &(rank(1) + HOLD));
    seller.send(&hold);
    seller.expect("sese.031", &[">hold<", "<Cmpltd>"]).await;
    seller.send(&modification("normal", "S/204", &rank(4)));
    seller.send(&modification("low", "S/204", &rank(9)));
    seller.send(&hold);
    seller.expect("sese.031", &[">hold<", "<PssblDplct>true"]).await;
    run(&test, "govern set-quota custodian");
    seller.expect("sese.031", &[">low<", "<Cmpltd>"]).await;
    assert_eq!(run(&test, "offers show S/204 --as bank-b")["priority"], "PRIORITY_LOW");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_passes_a_repeat_and_a_priority_of_its_own_that_wait_for_a_quota() {
    let (test, mut seller) = sale_of_a_member_at_its_quota().await;
    seller.send(&modification("urge", "S/204", "<Prty><Nmrc>0001</Nmrc></Prty>"));
    seller.send(SELL);
    seller.send(&modification("hold", "S/204", HOLD));
    seller.expect("sese.031", &[">hold<", "<Cmpltd>"]).await;
    run(&test, "govern set-quota custodian");
    seller.expect("sese.031", &[">urge<", "<Cmpltd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_answer_to_a_cancellation_has_the_last_name() {
    let test = market().await;
    let mut banks = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    let ids = Vec::from_iter((1..=600).map(|it| it.to_string()));
    let have_all = async |banks: &mut [Bank; 2], kind, status| {
        for bank in banks {
            eventually(status, async || {
                bank.collect();
                let fitting = bank.of_kind(kind).into_iter().filter(|it| it.contains(status));
                let references = BTreeSet::from_iter(fitting.map(|it| field(it, "AcctOwnrTxId")));
                (references.len() == ids.len()).then_some(())
            })
            .await;
        }
    };
    for id in &ids {
        banks[0].send(&with(BUY, &[("TxId", id), ("FaceAmt", id)]));
        banks[1].send(&with(SELL, &[("TxId", id), ("FaceAmt", id)]));
    }
    have_all(&mut banks, "sese.024", "<Mtchd>").await;
    // At this pace, one side's cancellation often takes effect while the other's is being answered.
    let mut pace = tokio::time::interval(std::time::Duration::from_millis(10));
    for id in &ids {
        pace.tick().await;
        banks[0].send(&cancellation(id, id, "RECE"));
        banks[1].send(&cancellation(id, id, "DELI"));
    }
    have_all(&mut banks, "sese.027", "<Canc>").await;
    for bank in &banks {
        let mut answers = bank.of_kind("sese.027");
        answers.sort_by_key(|it| field(it, "BizMsgIdr"));
        let last = BTreeMap::from_iter(answers.into_iter().map(|it| (field(it, "CxlReqRef"), it)));
        assert!(last.values().all(|it| it.contains("<Canc>")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_date_code_of_its_allegement_matches_an_offer_without_a_date() {
    let test = market().await;
    let mut buyer = Bank::start(&test, "bank-a", "");
    let instruction = crate::losses::allege_without_a_date(&test, &mut buyer).await;
    let today = format!("<Dt><Dt>{:.10}</Dt></Dt>", field(&buyer.received[0], "CreDt"));
    buyer.send(&with(&instruction, &[("TxId", "dated"), ("SttlmDt", &today)]));
    buyer.expect("sese.024", &[">dated<", "<Umtchd>", "DDAT"]).await;
    buyer.send(&with(&instruction, &[("TxId", "issued"), ("DtCd", "<Cd>WISS</Cd>")]));
    buyer.expect("sese.024", &[">issued<", "<Rjctd>", "DDAT"]).await;
    buyer.send(&instruction);
    buyer.expect("sese.024", &["P-77", "<Mtchd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_instruction_with_the_date_code_matches_an_offer_without_a_date_that_comes_later() {
    let test = market().await;
    let mut buyer = Bank::start(&test, "bank-a", "");
    let code = "<DtCd><Prtry><Id>ASAP</Id><Issr>Harbourline</Issr></Prtry></DtCd>";
    let instruction = with(BUY, &[("SttlmDt", code), ("Pmt", "FREE"), ("Amt", "0")]);
    validate(std::slice::from_ref(&format!("\n\n{}", document_on_one_line(&instruction))));
    buyer.send(&instruction);
    buyer.expect("sese.024", &["<Umtchd>"]).await;
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    run(
        &test,
        "offer deliver 100000 XS0001 --to bank-a --settle-within 1h --as bank-b --reference S",
    );
    buyer.expect("sese.025", &["P-77", code]).await;
}

fn document_on_one_line(message: &str) -> String {
    let (start, end) = (message.find("<Document").unwrap(), message.find("</Document>").unwrap());
    message[start..end].replace('\n', "") + "</Document>"
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_has_waited_undoes_no_later_change_but_its_senders_own() {
    let test = market().await;
    let mut seller = Bank::start(&test, "bank-b", "");
    let low = "<Prty><Nmrc>0009</Nmrc></Prty>";
    seller.send(SELL);
    seller.expect("sese.024", &[]).await;
    run(&test, "offers amend S/204 --hold --as bank-b");
    for (id, change) in [("a", RELEASE), ("b", HOLD), ("c", low), ("d", RELEASE), ("e", HOLD)] {
        seller.send(&modification(id, "S/204", change));
    }
    for id in [">a<", ">b<", ">c<", ">d<", ">e<"] {
        seller.expect("sese.031", &[id, "<Cmpltd>"]).await;
    }

    for (change, later) in [(RELEASE, "--hold"), (low, "--priority high")] {
        seller.kill();
        seller.send(&modification(&format!("own{later}"), "S/204", HOLD));
        seller.send(&modification(&format!("stale{later}"), "S/204", change));
        // The desk acts a moment later. It is no wait for anything to happen.
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        run(&test, &format!("offers amend S/204 {later} --as bank-b"));
        seller.start_again();
        seller.expect("sese.031", &[&format!("stale{later}"), "<Dnd>"]).await;
    }
    let offer = run(&test, "offers show S/204 --as bank-b");
    assert_eq!((&offer["hold"], &offer["priority"]), (&true.into(), &"PRIORITY_HIGH".into()));
    seller.send(&modification("meant", "S/204", RELEASE));
    seller.expect("sese.031", &[">meant<", "<Cmpltd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_passes_another_partys_release_of_the_same_txid() {
    let (test, mut seller) = sale_of_a_member_at_its_quota().await;
    seller.kill();
    fs::rename(&seller.folder, test.dir().join("earlier")).unwrap();
    let mut custodian =
        Bank::start(&test, "bank-b", "--profile clients/participants/custodian.toml --all");
    for (party, change) in [("pension-fund", RELEASE), ("bank-b", HOLD)] {
        let named = format!("<SfkpgAcct><Id>{party}</Id></SfkpgAcct><ReqDtls>");
        custodian.send(&modification(party, "S/204", change).replace("<ReqDtls>", &named));
    }
    custodian.expect("sese.031", &["<ReqRef>bank-b<", "<Cmpltd>"]).await;
}
