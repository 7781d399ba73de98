import com.prowidesoftware.swift.model.mx.AbstractMX;
import com.prowidesoftware.swift.model.mx.AppHdrFactory;
import com.prowidesoftware.swift.model.mx.MxSese02000107;
import com.prowidesoftware.swift.model.mx.MxSese02300111;
import com.prowidesoftware.swift.model.mx.MxSese02500111;
import com.prowidesoftware.swift.model.mx.MxSese02700107;
import com.prowidesoftware.swift.model.mx.MxSese03000109;
import com.prowidesoftware.swift.model.mx.MxSese03100109;
import com.prowidesoftware.swift.model.mx.dic.ActiveCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.AmountAndDirection94;
import com.prowidesoftware.swift.model.mx.dic.CreditDebitCode;
import com.prowidesoftware.swift.model.mx.dic.DateAndDateTime2Choice;
import com.prowidesoftware.swift.model.mx.dic.DeliveryReceiptType2Code;
import com.prowidesoftware.swift.model.mx.dic.FinancialInstrumentQuantity33Choice;
import com.prowidesoftware.swift.model.mx.dic.HoldIndicator6;
import com.prowidesoftware.swift.model.mx.dic.PartyIdentification120Choice;
import com.prowidesoftware.swift.model.mx.dic.PartyIdentificationAndAccount196;
import com.prowidesoftware.swift.model.mx.dic.Quantity51Choice;
import com.prowidesoftware.swift.model.mx.dic.QuantityAndAccount95;
import com.prowidesoftware.swift.model.mx.dic.ReceiveDelivery1Code;
import com.prowidesoftware.swift.model.mx.dic.References27;
import com.prowidesoftware.swift.model.mx.dic.References45Choice;
import com.prowidesoftware.swift.model.mx.dic.RequestDetails27;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesSettlementConditionsModificationRequestV09;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesSettlementTransactionInstructionV11;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesTradeDetails119;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesTransactionCancellationRequestV07;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesTransactionType23Code;
import com.prowidesoftware.swift.model.mx.dic.SecuritiesTransactionType47Choice;
import com.prowidesoftware.swift.model.mx.dic.SecurityIdentification19;
import com.prowidesoftware.swift.model.mx.dic.SettlementDate17Choice;
import com.prowidesoftware.swift.model.mx.dic.SettlementDetails201;
import com.prowidesoftware.swift.model.mx.dic.SettlementParties100;
import com.prowidesoftware.swift.model.mx.dic.SettlementTypeAndAdditionalParameters21;
import com.prowidesoftware.swift.model.mx.dic.SettlementTypeAndIdentification18;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Two banks whose every message is written or read by Prowide's library. {@code run} starts it. */
public final class Prowide {
  private static final String BUYER = "AAAADEFFXXX";
  private static final String SELLER = "BBBBFRPPXXX";
  private static final String REFERENCE = "Zürich <&> 1";
  private static final BigDecimal PRICE = new BigDecimal("1234.56");

  private final Path folder;
  private final boolean delivers;
  private int sent;

  private Prowide(Path folder, boolean delivers) {
    this.folder = folder;
    this.delivers = delivers;
  }

  /** Takes the folder that the example has filled, with both gateways running. */
  public static void main(String[] arguments) throws Exception {
    final var buyer = new Prowide(Path.of(arguments[0], "bank-a"), false);
    var seller = new Prowide(Path.of(arguments[0], "bank-b"), true);
    seller.send(seller.instruction("withdrawn"));
    seller.send(cancellation("withdrawn"));
    seller.await(MxSese02700107.class,
        it -> it.getSctiesTxCxlReqStsAdvc().getPrcgSts().getCanc() != null);
    seller.send(seller.instruction(REFERENCE));
    buyer.send(buyer.instruction(REFERENCE));
    seller.send(release());
    seller.await(MxSese03100109.class,
        it -> it.getSctiesSttlmCondModStsAdvc().getPrcgSts().getCmpltd() != null);
    var kinds = new TreeSet<String>();
    for (var bank : List.of(buyer, seller)) {
      bank.await(MxSese02500111.class, it -> {
        var confirmation = it.getSctiesSttlmTxConf();
        return confirmation.getTxIdDtls().getAcctOwnrTxId().equals(REFERENCE)
            && confirmation.getSttldAmt().getAmt().getValue().equals(PRICE);
      });
      bank.received().forEach(it -> kinds.add(it.getMxId().id()));
    }
    check(kinds.size() == 12, "some kinds of message are missing from " + kinds);
    System.out.println("Prowide has written sese.023, 020 and 030, and has read " + kinds);
  }

  /** The seller's instructions begin on hold. */
  private AbstractMX instruction(String reference) {
    var date = new DateAndDateTime2Choice().setDt(LocalDate.of(2026, 3, 3));
    var quantity = new FinancialInstrumentQuantity33Choice().setFaceAmt(new BigDecimal("1200"));
    var type = new SecuritiesTransactionType47Choice().setCd(SecuritiesTransactionType23Code.TRAD);
    var body = new SecuritiesSettlementTransactionInstructionV11()
        .setTxId(reference)
        .setSttlmTpAndAddtlParams(new SettlementTypeAndAdditionalParameters21()
            .setSctiesMvmntTp(delivers ? ReceiveDelivery1Code.DELI : ReceiveDelivery1Code.RECE)
            .setPmt(DeliveryReceiptType2Code.APMT))
        .setTradDtls(new SecuritiesTradeDetails119()
            .setSttlmDt(new SettlementDate17Choice().setDt(date)))
        .setFinInstrmId(new SecurityIdentification19().setISIN("XS0000000017"))
        .setQtyAndAcctDtls(new QuantityAndAccount95()
            .setSttlmQty(new Quantity51Choice().setQty(quantity)))
        .setSttlmParams(new SettlementDetails201()
            .setHldInd(new HoldIndicator6().setInd(delivers))
            .setSctiesTxTp(type))
        .setDlvrgSttlmPties(side(SELLER))
        .setRcvgSttlmPties(side(BUYER))
        .setSttlmAmt(new AmountAndDirection94()
            .setAmt(new ActiveCurrencyAndAmount().setCcy("EUR").setValue(PRICE))
            .setCdtDbtInd(delivers ? CreditDebitCode.CRDT : CreditDebitCode.DBIT));
    return new MxSese02300111().setSctiesSttlmTxInstr(body);
  }

  private static SettlementParties100 side(String bic) {
    var id = new PartyIdentification120Choice().setAnyBIC(bic);
    return new SettlementParties100().setPty1(new PartyIdentificationAndAccount196().setId(id));
  }

  private static AbstractMX cancellation(String reference) {
    var id = new SettlementTypeAndIdentification18()
        .setTxId(reference)
        .setSctiesMvmntTp(ReceiveDelivery1Code.DELI)
        .setPmt(DeliveryReceiptType2Code.APMT);
    return new MxSese02000107().setSctiesTxCxlReq(new SecuritiesTransactionCancellationRequestV07()
        .setAcctOwnrTxId(new References45Choice().setSctiesSttlmTxId(id)));
  }

  private static AbstractMX release() {
    var details = new RequestDetails27()
        .setRef(new References27().setAcctOwnrTxId(REFERENCE))
        .setHldInd(new HoldIndicator6().setInd(false));
    return new MxSese03000109().setSctiesSttlmCondsModReq(
        new SecuritiesSettlementConditionsModificationRequestV09().addReqDtls(details));
  }

  private void send(AbstractMX message) throws IOException {
    var id = "prowide-" + ++sent;
    message.setAppHdr(AppHdrFactory.createBusinessAppHdrV03(
        delivers ? SELLER : BUYER, "HRBLLULLXXX", id, message.getMxId()));
    Files.writeString(folder.resolve("inbox/" + id + ".xml"), message.message());
  }

  /** The library drops what it does not know, so each message is written again and compared. */
  private List<AbstractMX> received() throws IOException {
    var messages = new ArrayList<AbstractMX>();
    try (var files = Files.newDirectoryStream(folder.resolve("outbox"), "*.xml")) {
      for (var file : files) {
        var xml = Files.readString(file);
        var message = AbstractMX.parse(xml);
        check(elements(xml).equals(elements(message.message())), "it has lost a part of " + xml);
        messages.add(message);
      }
    }
    return messages;
  }

  private static List<String> elements(String xml) {
    var starts = Pattern.compile("<(?:\\w+:)?(\\w+)").matcher(xml);
    return starts.results().map(it -> it.group(1)).toList();
  }

  private <T> void await(Class<T> kind, Predicate<T> condition) throws Exception {
    var deadline = Instant.now().plusSeconds(120);
    while (received().stream().filter(kind::isInstance).map(kind::cast).noneMatch(condition)) {
      check(Instant.now().isBefore(deadline), "no fitting " + kind + " has come in " + folder);
      Thread.sleep(100);
    }
  }

  private static void check(boolean holds, String complaint) {
    if (!holds) {
      throw new AssertionError(complaint);
    }
  }
}
