<?xml version="1.0" encoding="UTF-8"?>
<RequestPayload>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03">
    <Fr><FIId><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>HRBLLULL</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>sell-1</BizMsgIdr>
    <MsgDefIdr>sese.023.001.11</MsgDefIdr>
    <CreDt>2026-03-02T09:30:00Z</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11">
    <SctiesSttlmTxInstr>
      <TxId>S/204</TxId>
      <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
      <TradDtls>
        <TradDt><Dt><Dt>2026-03-02</Dt></Dt></TradDt>
        <SttlmDt><Dt><Dt>2026-03-03</Dt></Dt></SttlmDt>
      </TradDtls>
      <FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId>
      <QtyAndAcctDtls>
        <SttlmQty><Qty><FaceAmt>100000</FaceAmt></Qty></SttlmQty>
        <SfkpgAcct><Id>bank-b</Id></SfkpgAcct>
      </QtyAndAcctDtls>
      <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
      <DlvrgSttlmPties><Pty1><Id><AnyBIC>BBBBFRPP</AnyBIC></Id></Pty1></DlvrgSttlmPties>
      <RcvgSttlmPties><Pty1><Id><AnyBIC>AAAADEFF</AnyBIC></Id></Pty1></RcvgSttlmPties>
      <SttlmAmt><Amt Ccy="EUR">99500.00</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt>
    </SctiesSttlmTxInstr>
  </Document>
</RequestPayload>
