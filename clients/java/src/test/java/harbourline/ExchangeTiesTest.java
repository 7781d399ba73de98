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
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ExchangeTiesTest {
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
