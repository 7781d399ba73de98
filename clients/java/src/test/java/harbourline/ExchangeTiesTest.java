package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.HOUR;
import static harbourline.Cluster.client;
import static harbourline.Cluster.leg;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import harbourline.v1.LedgerOuterClass.AmendInstructionRequest;
import harbourline.v1.LedgerOuterClass.CancelInstructionRequest;
import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.Hold;
import harbourline.v1.LedgerOuterClass.InstructRequest;
import harbourline.v1.LedgerOuterClass.Priority;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ExchangeTiesTest {
  /** Bug 3943. */
  @Test
  void amendmentsOfOneInstructionAllTakeEffectInTheirOrder() {
    for (int lost = 0; lost < 2; lost++) {
      String id = "in-order-" + lost;
      try (Client bank = client(BANK, Tap.losing(lost, ExchangeResponse.class::isInstance))) {
        bank.instruct(
            InstructRequest.newBuilder()
                .setCoordinator(BANK)
                .setTradeId(id)
                .addLegs(leg(BANK, "registrar", "EUR", 1))
                .build(),
            HOUR);
        var blank =
            AmendInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id).build();
        var low = blank.toBuilder().setPriority(Priority.PRIORITY_LOW).build();
        long earlier = bank.amendInstruction(low).getSettleBy() - 1_000_000;
        List<ExchangeRequest> calls =
            Stream.of(
                    blank.toBuilder().setPriority(Priority.PRIORITY_HIGH),
                    blank.toBuilder(),
                    blank.toBuilder().setParty(BANK).setHold(Hold.HOLD_ON).setSettleBy(earlier),
                    low.toBuilder())
                .map(it -> ExchangeRequest.newBuilder().setAmendInstruction(it).build())
                .toList();
        var codes = bank.exchange(calls).stream().map(it -> it.getProblem().getCode()).toList();
        var ended =
            bank.cancelInstruction(
                CancelInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id).build());

        assertEquals(List.of("", "INVALID_REQUEST", "", ""), codes);
        assertEquals(4, ended.getRevision());
        assertEquals(earlier, ended.getSettleBy());
        assertEquals(Priority.PRIORITY_LOW, ended.getPriority());
      }
    }
  }

  @Test
  void everyTryOfOneReleaseHasTheSameIdAndRevision() {
    Tap tap = Tap.losing(1, ExchangeResponse.class::isInstance);
    try (Client bank = client(BANK, tap)) {
      bank.instruct(
          InstructRequest.newBuilder()
              .setCoordinator(BANK)
              .setTradeId("tied")
              .addLegs(leg(BANK, "registrar", "EUR", 1))
              .setHold(true)
              .build(),
          HOUR);
      var release =
          AmendInstructionRequest.newBuilder()
              .setCoordinator(BANK)
              .setTradeId("tied")
              .setHold(Hold.HOLD_OFF);
      var call = ExchangeRequest.newBuilder().setAmendInstruction(release).build();
      assertEquals("", bank.exchange(List.of(call)).get(0).getProblem().getCode());
      bank.cancelInstruction(
          CancelInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId("tied").build());

      List<AmendInstructionRequest> tries =
          tap.sent(ExchangeRequest.class).stream()
              .map(ExchangeRequest::getAmendInstruction)
              .toList();
      assertTrue(tries.size() >= 2);
      assertEquals(1, Set.copyOf(tries).size());
      assertTrue(tries.get(0).hasIfRevision() && !tries.get(0).getChangeId().isEmpty());
    }
  }
}
