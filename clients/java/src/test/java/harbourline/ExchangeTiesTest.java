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
import harbourline.v1.LedgerOuterClass.GetOffsetRequest;
import harbourline.v1.LedgerOuterClass.Hold;
import harbourline.v1.LedgerOuterClass.InstructRequest;
import harbourline.v1.LedgerOuterClass.Priority;
import harbourline.v1.LedgerOuterClass.Problem;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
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

  /** Bug 4020. */
  @Test
  void releaseWaitsForTheRetryOfTheHoldBeforeIt() {
    var isFirst = new AtomicBoolean(true);
    var refusal = Problem.newBuilder().setCode("QUOTA_EXCEEDED").setRetryable(true);
    Tap tap =
        new Tap(
            answer ->
                answer instanceof ExchangeResponse it && isFirst.getAndSet(false)
                    ? it.toBuilder().setProblem(refusal).build()
                    : answer);
    try (Client bank = client(BANK, tap)) {
      String id = "retried-hold";
      bank.instruct(
          InstructRequest.newBuilder()
              .setCoordinator(BANK)
              .setTradeId(id)
              .addLegs(leg(BANK, "registrar", "EUR", 1))
              .build(),
          HOUR);
      var amendment = AmendInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id);
      bank.exchange(
          Stream.of(Hold.HOLD_ON, Hold.HOLD_OFF)
              .map(it -> amendment.setHold(it).build())
              .map(it -> ExchangeRequest.newBuilder().setAmendInstruction(it).build())
              .toList());
      bank.cancelInstruction(
          CancelInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id).build());

      var numbers = tap.sent(ExchangeRequest.class).stream().map(ExchangeRequest::getNumber);
      assertEquals(List.of(0L, 0L, 1L), numbers.limit(3).toList());
    }
  }

  @Test
  void oneReadServesEveryAmendmentAndCountsWithHoldsIfThereIsOne() {
    Tap tap = new Tap(answer -> answer);
    try (Client bank = client(BANK, tap)) {
      var blank = AmendInstructionRequest.newBuilder().setCoordinator(BANK).build();
      var low = blank.toBuilder().setPriority(Priority.PRIORITY_LOW).build();
      bank.exchange(
          Stream.concat(
                  IntStream.range(0, 300).mapToObj(it -> low.toBuilder().setTradeId("no " + it)),
                  Stream.of(blank.toBuilder().setTradeId("urgent").setHold(Hold.HOLD_ON)))
              .map(it -> ExchangeRequest.newBuilder().setAmendInstruction(it).build())
              .toList());

      var reads =
          tap.sent(GetOffsetRequest.class).stream()
              .filter(it -> it.getBeforeChange() || it.getBeforeOrdinaryChange());
      assertEquals(List.of(true), reads.map(GetOffsetRequest::getBeforeChange).toList());
      var asOf =
          tap.sent(ExchangeRequest.class).stream()
              .filter(it -> it.getNumber() < 300)
              .map(it -> it.getAmendInstruction().getAsOf());
      assertEquals(1, asOf.distinct().filter(it -> it > 0).count());
    }
  }

  /** Bugs 4200 and 4201. */
  @Test
  void releaseDoesNotWaitForAllLaterCalls() {
    Tap tap = new Tap(answer -> answer);
    try (Client bank = client(BANK, tap)) {
      var amendment = AmendInstructionRequest.newBuilder().setCoordinator(BANK);
      bank.exchange(
          IntStream.range(0, 600)
              .mapToObj(
                  it ->
                      amendment
                          .setTradeId(it == 0 ? "first" : "not valid " + it)
                          .setHold(it == 0 ? Hold.HOLD_OFF : Hold.HOLD_ON)
                          .build())
              .map(it -> ExchangeRequest.newBuilder().setAmendInstruction(it).build())
              .toList());

      var numbers = tap.sent(ExchangeRequest.class).stream().map(ExchangeRequest::getNumber);
      assertTrue(numbers.limit(257).anyMatch(it -> it == 0));
    }
  }

  /** Bug 4300. */
  @Test
  void releaseBehindRefusedChangeLiftsNoHold() {
    try (Client bank = client(BANK, new Tap(answer -> answer))) {
      String id = "behind-refused";
      bank.instruct(
          InstructRequest.newBuilder()
              .setCoordinator(BANK)
              .setTradeId(id)
              .addLegs(leg(BANK, "registrar", "EUR", 1))
              .build(),
          HOUR);
      var blank = AmendInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id).build();
      bank.amendInstruction(blank.toBuilder().setHold(Hold.HOLD_ON).build());
      List<ExchangeRequest> calls =
          Stream.of(
                  blank.toBuilder().setPriority(Priority.PRIORITY_HIGH).setIfRevision(0),
                  blank.toBuilder().setHold(Hold.HOLD_OFF))
              .map(it -> ExchangeRequest.newBuilder().setAmendInstruction(it).build())
              .toList();
      var codes = bank.exchange(calls).stream().map(it -> it.getProblem().getCode()).toList();
      bank.cancelInstruction(
          CancelInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id).build());

      assertEquals(List.of("ID_CONFLICT", "ID_CONFLICT"), codes);
    }
  }

  @Test
  void releaseBehindHoldOfTheSameExchangeLiftsNoHold() {
    try (Client bank = client(BANK, new Tap(answer -> answer))) {
      String id = "behind-hold";
      bank.instruct(
          InstructRequest.newBuilder()
              .setCoordinator(BANK)
              .setTradeId(id)
              .addLegs(leg(BANK, "registrar", "EUR", 1))
              .build(),
          HOUR);
      var amendment = AmendInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id);
      List<ExchangeRequest> calls =
          Stream.of(Hold.HOLD_ON, Hold.HOLD_OFF)
              .map(it -> amendment.setHold(it).build())
              .map(it -> ExchangeRequest.newBuilder().setAmendInstruction(it).build())
              .toList();
      var codes = bank.exchange(calls).stream().map(it -> it.getProblem().getCode()).toList();
      bank.cancelInstruction(
          CancelInstructionRequest.newBuilder().setCoordinator(BANK).setTradeId(id).build());

      assertEquals(List.of("", "ID_CONFLICT"), codes);
    }
  }

  /** Bug 4461. */
  @Test
  void unknownInstructionSaysNothingOfAnEarlierTry() {
    try (Client bank = client(BANK, Tap.losing(1, ExchangeResponse.class::isInstance))) {
      var release =
          AmendInstructionRequest.newBuilder()
              .setCoordinator(BANK)
              .setTradeId("not-yet-given")
              .setHold(Hold.HOLD_OFF);
      var call = ExchangeRequest.newBuilder().setAmendInstruction(release).build();
      assertEquals("UNAVAILABLE", bank.exchange(List.of(call)).get(0).getProblem().getCode());
    }
  }

  @Test
  void everyTryOfOneReleaseHasTheSameIdAndOffset() {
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
      assertTrue(tries.get(0).getAsOf() > 0 && !tries.get(0).getChangeId().isEmpty());
    }
  }
}
