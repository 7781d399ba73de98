use super::*;

const SELL: &str = include_str!("../../../../examples/iso20022/sell.xml");

/// Why the message is unreadable, or its request rejected.
fn refusal(xml: &str) -> String {
    match read(xml.as_bytes()).map(|mut it| it.requests.remove(0).action) {
        Err(unreadable) => unreadable.why,
        Ok(Action::Instruct(Err(reason))) => reason.text,
        Ok(taken) => panic!("{taken:?}"),
    }
}

#[test]
fn a_message_reads_the_same_however_its_xml_is_spelt() {
    let prefixed = SELL
        .replace('<', "<x:")
        .replace("<x:/", "</x:")
        .replace("<x:?", "<?")
        .replace("xmlns", "xmlns:x")
        .replace("x:RequestPayload", "BizMsg");
    let amounts = ["+099500.", " 995<!-- 7 -->00.000\n", "<![CDATA[99]]>5&#48;&#x30;"];
    let spellings = amounts.map(|it| SELL.replace("99500.00", it));
    for xml in spellings.iter().chain([&prefixed, &SELL.replace('\n', "\r\n")]) {
        assert_eq!(read(xml.as_bytes()), read(SELL.as_bytes()), "{xml}");
    }
    let wide = Vec::from_iter(format!("\u{feff}{SELL}").encode_utf16().flat_map(u16::to_le_bytes));
    assert!(matches!(read(&wide).unwrap().requests[0].action, Action::Instruct(Ok(_))));
}

#[test]
fn no_beginning_of_a_message_passes_for_a_whole_one() {
    let whole = SELL.trim_end().as_bytes();
    assert!((0..whole.len()).all(|length| read(&whole[..length]).is_err()));
}

#[test]
fn an_unknown_element_is_named_wherever_it_stands() {
    let body = SELL.find("<TxId>").unwrap()..SELL.find("</Document>").unwrap();
    for (at, _) in SELL.match_indices("</").filter(|it| body.contains(&it.0)) {
        let why = refusal(&format!("{}<Odd/>{}", &SELL[..at], &SELL[at..]));
        assert!(why.ends_with("Odd is not supported"), "{why}");
    }
}

#[test]
fn what_would_change_the_terms_is_never_dropped() {
    for (before, added, named) in [
        ("</TradDtls>", "<TradTxCond><Cd>XCPN</Cd></TradTxCond>", "TradDtls/TradTxCond"),
        ("</TradDtls>", "<MtchgSts><Cd>MACH</Cd></MtchgSts>", "TradDtls/MtchgSts"),
        ("<TradDtls>", "<Lnkgs><Ref><PoolId>1</PoolId></Ref></Lnkgs>", "Lnkgs"),
        ("</SttlmAmt>", "<Amt Ccy=\"EUR\">1</Amt>", "SttlmAmt/Amt (repeated)"),
        ("</Qty>", "<Unit>1</Unit>", "Qty/Unit"),
        ("</SttlmParams>", "<HldInd>true</HldInd>", "HldInd/Ind"),
        ("</SttlmParams>", "<HldInd xmlns=\"other\"><Ind>true</Ind></HldInd>", "HldInd"),
        ("</SttlmParams>", "<PrtlSttlmInd>PARC</PrtlSttlmInd>", "PARC"),
        ("</QtyAndAcctDtls>", "<CshAcct><IBAN>DE1</IBAN></CshAcct>", "CshAcct/IBAN"),
        ("</QtyAndAcctDtls>", "<CshAcct>other</CshAcct>", "CshAcct (as text)"),
    ] {
        let why = refusal(&SELL.replace(before, &format!("{added}{before}")));
        assert!(why.contains(named), "{why}");
    }
}

#[test]
fn entities_depth_and_a_second_document_are_refused() {
    let document = &SELL[SELL.find("<Document").unwrap()..SELL.find("</RequestPayload").unwrap()];
    for (xml, why) in [
        (format!("<!DOCTYPE Document [<!ENTITY a \"b\">]>{document}"), "DOCTYPE"),
        (SELL.replace("S/204", "&a;"), "entity"),
        (SELL.replace("S/204", "&#1;"), "character"),
        (SELL.replace("S/204", "Ã¼").replace("UTF-8", "ISO-8859-1"), "encoding"),
        ("<a>".repeat(50_000), "nested"),
        (document.repeat(2), "one root"),
        (format!("<Batch>{document}{document}</Batch>"), "one Document"),
        (SELL.replace("</AppHdr>", "<CpyDplct>COPY</CpyDplct></AppHdr>"), "copy"),
        (SELL.replace("sese.023", "pacs.008"), "not pacs.008"),
    ] {
        assert!(refusal(&xml).contains(why), "{why}");
    }
}
