//! What the gateway cannot take is answered with the reason, and changes nothing.

use std::io::Write;

use crate::bank::{Bank, SELL, TRADE, command, field, market, with};
use crate::support::failure;

#[tokio::test(flavor = "multi_thread")]
async fn an_instruction_that_cannot_be_carried_out_exactly_is_rejected_with_its_reason() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-b", "--bic HRBLLULL");
    let physical = format!("{TRADE}<SttlmTxCond><Cd>PHYS</Cd></SttlmTxCond>");
    let abroad = format!(
        "<Dpstry><Id><AnyBIC>CRSTGB22</AnyBIC></Id></Dpstry>{}",
        field(SELL, "RcvgSttlmPties")
    );
    for (change, reason) in [
        (("Amt", "99500.001"), "DMON"),
        (("Amt", "99,500"), "DMON"),
        (("Amt", "99999999999999999999"), "DMON"),
        (("CdtDbtInd", "DBIT"), "DMON"),
        (("FaceAmt", "0.5"), "DQUA"),
        (("FaceAmt", "0"), "DQUA"),
        (("ISIN", "US0378331005"), "DSEC"),
        (("RcvgSttlmPties/AnyBIC", "CCCCDEFF"), "ICAG"),
        (("RcvgSttlmPties", &abroad), "DEPT"),
        (("DlvrgSttlmPties/AnyBIC", "AAAADEFF"), "SAFE"),
        (("SfkpgAcct/Id", "pension-fund"), "SAFE"),
        (("SttlmDt/Dt/Dt", "03/04/2027"), "DDAT"),
        (("SttlmDt/Dt/Dt", "9999-12-31"), "DDAT"),
        (("SttlmParams", &physical), "SttlmParams/SttlmTxCond is not supported"),
    ] {
        bank.send(&with(SELL, &[change]));
        bank.expect("sese.024", &["S/204", "<Rjctd>", reason]).await;
    }
    assert_eq!(failure(&mut command(&test, "offers show S/204 --as bank-b")).0, "UNKNOWN_OFFER");

    bank.send(SELL);
    bank.expect("sese.024", &["<AckdAccptd>", "CMIS"]).await;
    for change in [("FaceAmt", "7"), ("TradDt/Dt/Dt", "2026-03-01")] {
        bank.send(&with(SELL, &[change]));
        bank.expect("sese.024", &["<Rjctd>", "REFE"]).await;
    }
    bank.send(SELL);
    bank.expect("sese.024", &["<AckdAccptd>", "CMIS"]).await;

    assert_eq!(
        failure(&mut command(&test, "iso20022 gateway-bank-b --as bank-b")).0,
        "DATA_DIR_IN_USE"
    );
    bank.kill();
    assert_eq!(
        failure(&mut command(&test, "iso20022 gateway-bank-b --as bank-a")).0,
        "DATA_DIR_UNUSABLE"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_read_once_it_is_whole_and_refused_only_once_its_writer_has_stopped() {
    let test = market().await;
    let mut patient = Bank::start(&test, "bank-b", "--wait-for-writer 1h");
    let (start, rest) = SELL.split_at(SELL.find("500.00").unwrap());
    let mut slow = std::fs::File::create(patient.folder.join("inbox/0.xml")).unwrap();
    slow.write_all(start.as_bytes()).unwrap();
    patient.send(&with(SELL, &[("TxId", "later")]));
    patient.expect("sese.024", &["later"]).await;
    slow.write_all(rest.as_bytes()).unwrap();
    patient.expect("sese.024", &["S/204", "<AckdAccptd>"]).await;
    assert!(patient.of_kind("admi.007").is_empty());

    let mut bank = Bank::start(&test, "bank-a", "--wait-for-writer 1s");
    let inbox = bank.folder.join("inbox");
    for (name, content) in
        [("<cut> & \u{1}.xml", start), ("large", &" ".repeat(300_000)), ("empty", "")]
    {
        bank.write(".draft", content);
        std::fs::rename(inbox.join(".draft"), inbox.join(name)).unwrap();
    }
    std::os::unix::fs::symlink(test.dir().join("clients/bank-a.toml"), inbox.join("link")).unwrap();
    bank.write("tomorrow.statements", "");
    bank.expect("admi.007", &["&lt;cut&gt; &amp; \u{fffd}.xml", "ends inside Amt"]).await;
    bank.expect("admi.007", &[">large<", "256 KiB"]).await;
    bank.expect("admi.007", &[">empty<", "root element"]).await;
    bank.expect("admi.007", &[">link<", "no readable file"]).await;
    bank.expect("admi.007", &[">tomorrow.statements<", "Give a date"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn utf_16_needs_no_mark_and_a_value_date_may_be_the_day_of_a_settlement_time() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-b", "");
    let time = ("SttlmDt", "<Dt><DtTm>2090-01-02T09:00:00Z</DtTm></Dt>");
    let dated = |day| {
        with(SELL, &[time, ("TxId", day)])
            .replace("</SttlmAmt>", &format!("<ValDt><Dt>{day}</Dt></ValDt></SttlmAmt>"))
    };
    let wide = |id, order: fn(u16) -> [u8; 2]| {
        let xml = with(SELL, &[("TxId", id)]).replace("UTF-8", id);
        Vec::from_iter(xml.encode_utf16().flat_map(order))
    };
    let files = [
        wide("UTF-16BE", u16::to_be_bytes),
        wide("UTF-16LE", u16::to_le_bytes),
        dated("2090-01-02").into(),
        dated("2090-01-03").into(),
    ];
    let mut are_accepted = Vec::new();
    for bytes in files {
        std::fs::write(bank.folder.join("inbox/next.xml"), bytes).unwrap();
        are_accepted.push(bank.expect("", &[]).await.contains("<AckdAccptd>"));
    }
    assert_eq!(are_accepted, [true, true, true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_that_the_token_may_not_read_gets_no_offer() {
    use api::token::{Claims, Parties};

    let test = market().await;
    let read = Parties::Only(["pension-fund".parse().unwrap()].into());
    let claims = Claims::new(read, Parties::All, std::time::Duration::from_secs(3600));
    let mut profile = test.profile("bank-b");
    profile.token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
    let file = "clients/participants/gateway.toml";
    std::fs::write(test.dir().join(file), profile.to_toml().unwrap()).unwrap();
    let mut bank = Bank::start(&test, "bank-b", &format!("--all --profile {file}"));
    bank.send(SELL);
    let account = "</AcctOwnrTxId><SfkpgAcct><Id>bank-b</Id></SfkpgAcct>";
    bank.send(
        &crate::bank::cancellation("cancel", "S/204", "DELI").replace("</AcctOwnrTxId>", account),
    );
    for kind in ["sese.024", "sese.027"] {
        let answer = bank.expect(kind, &[]).await;
        assert!(answer.contains("<Rjctd>") && answer.contains("does not serve"), "{answer}");
    }
    assert_eq!(failure(&mut command(&test, "offers show S/204 --as bank-b")).0, "UNKNOWN_OFFER");
}
