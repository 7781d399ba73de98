package harbourline;

import static harbourline.Cluster.HOUR;
import static harbourline.Cluster.client;
import static harbourline.Cluster.harbourline;
import static harbourline.Cluster.leg;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_ABORTED;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_COMMITTED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.Mandate;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two parties pay each other far more than either has. */
@Timeout(300)
class NettingTest {
  private static final long MUCH = 1L << 50;
  private static final Map<String, Leg> RING =
      Map.of(
          "there",
          leg("bank-a", "bank-b", "EUR", MUCH),
          "back",
          leg("bank-b", "bank-a", "EUR", MUCH));

  @Test
  void tradeIsFundedNetOnlyIfItSaysSo() {
    try (Client payer = client("bank-a");
        Client other = client("bank-b")) {
      var mandate =
          Mandate.newBuilder()
              .setGrantee("bank-a")
              .addInstruments("EUR")
              .setLimit(MUCH)
              .setExpiresAt(other.timeAfter(HOUR));
      other.setMandates(SetMandatesRequest.newBuilder().addGrant(mandate).build());
      var trade = SubmitRequest.newBuilder().addAllLegs(RING.values());
      assertEquals(STATUS_ABORTED, payer.submit(trade.setTradeId("gross").build()).getStatus());
      assertEquals(
          STATUS_COMMITTED,
          payer.submit(trade.setTradeId("net").setNetFunding(true).build()).getStatus());
    }
  }
}
