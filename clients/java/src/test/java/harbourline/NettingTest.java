package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.HOUR;
import static harbourline.Cluster.client;
import static harbourline.Cluster.follow;
import static harbourline.Cluster.harbourline;
import static harbourline.Cluster.idsUntil;
import static harbourline.Cluster.leg;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_ABORTED;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_COMMITTED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import harbourline.v1.LedgerOuterClass.CoordinateRequest;
import harbourline.v1.LedgerOuterClass.InstructRequest;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.Mandate;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.UpdateBatch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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

  @Test
  void tradesThatShareAnOffsetComeOnceEachOnStreamThatKeepsBreaking() {
    harbourline("govern set-netting-agent " + BANK);
    AtomicInteger batches = new AtomicInteger();
    Tap breaking =
        new Tap(
            answer ->
                answer instanceof UpdateBatch && batches.getAndIncrement() % 2 == 0
                    ? null
                    : answer);
    try (Client payer = client("bank-a", breaking);
        Client other = client("bank-b")) {
      var instruction = InstructRequest.newBuilder().setCoordinator("bank-a").setNetting(true);
      var coordination =
          CoordinateRequest.newBuilder().addSides("bank-a").addSides("bank-b").setNetting(true);
      RING.forEach(
          (id, leg) -> {
            instruction.setTradeId(id).clearLegs().addLegs(leg);
            List.of(payer, other).forEach(side -> side.instruct(instruction.build(), HOUR));
            payer.coordinate(coordination.setTradeId(id).build(), HOUR);
          });
      long offset = payer.instruct(instruction.setWait(true).build(), HOUR).getUpdate().getOffset();
      try (var stream = follow(payer, offset - 1)) {
        assertEquals(
            List.of("back", "there"),
            idsUntil(stream.iterator(), offset + 1).stream().sorted().toList());
      }
    }
  }
}
