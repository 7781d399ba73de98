package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.HOUR;
import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.at;
import static harbourline.Cluster.cash;
import static harbourline.Cluster.client;
import static harbourline.Cluster.issue;
import static harbourline.Cluster.leg;
import static harbourline.Cluster.profile;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_COMMITTED;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_PENDING;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_REFUSED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.CoordinateRequest;
import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.GetOffsetResponse;
import harbourline.v1.LedgerOuterClass.InstructRequest;
import harbourline.v1.LedgerOuterClass.Problem;
import harbourline.v1.LedgerOuterClass.Revocation;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import harbourline.v1.LedgerOuterClass.SetMandatesResponse;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.SubmitSealedRequest;
import harbourline.v1.LedgerOuterClass.TradeStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class RetriesTest {
  @Test
  void callWhoseAnswersAreLostIsSentAgainUnchangedAndTakesEffectOnce() {
    Tap tap = Tap.losing(2, TradeStatus.class::isInstance);
    try (Client bank = client(BANK, tap, Tap.losing(2, SetMandatesResponse.class::isInstance))) {
      final long before = cash(bank);
      assertEquals(STATUS_COMMITTED, bank.submit(issue("once", 7).build()).getStatus());
      bank.setMandates(
          SetMandatesRequest.newBuilder()
              .addRevoke(Revocation.newBuilder().setGrantee("bank-a"))
              .build());
      for (var sent : List.of(tap.sent(SubmitRequest.class), tap.sent(SetMandatesRequest.class))) {
        assertTrue(sent.size() >= 3);
        assertEquals(1, Set.copyOf(sent).size());
        assertFalse(Fields.lacksDeadline(sent.get(0)));
      }
      assertNotEquals("", tap.sent(SetMandatesRequest.class).get(0).getChangeId());
      assertEquals(before + 7, cash(bank));
    }
  }

  @Test
  void afterAnyTryThatMayHaveGoneOutEveryErrorSaysSo() {
    Map<String, Supplier<String>> laterTokens =
        Map.of(
            "refused",
            () -> "nonsense",
            "missing",
            () -> {
              throw new IllegalStateException("No token is to be had.");
            });
    laterTokens.forEach(
        (id, later) -> {
          AtomicReference<Supplier<String>> token = new AtomicReference<>(profile(BANK).token());
          Tap tap =
              Tap.losing(
                  1, answer -> answer instanceof TradeStatus && token.getAndSet(later) != later);
          try (Client doubtful = new Client(profile(BANK).withToken(() -> token.get().get()), tap);
              Client sound = client(BANK)) {
            String message =
                assertFails("UNAVAILABLE", () -> doubtful.submit(issue(id, 1).build()))
                    .getMessage();
            SubmitRequest sent = tap.sent(SubmitRequest.class).get(0);
            assertTrue(
                message.contains("trade_id=" + id + ", expires_at=" + sent.getExpiresAt()),
                message);
            assertFails("ID_CONFLICT", () -> sound.submit(issue(id, 2).build()));
          }
        });
  }

  @Test
  void dialThatFailsLeavesNoDoubt() throws IOException {
    Profile own = profile("bank-a");
    // A socket that is bound and does not listen refuses every dial.
    try (Socket deaf = new Socket()) {
      deaf.bind(new InetSocketAddress("127.0.0.1", 0));
      Profile both = at(own, "127.0.0.1:" + deaf.getLocalPort(), own.endpoints().get(0));
      try (Client stranger = new Client(both.withToken(() -> "nonsense"))) {
        assertFails(
            "UNAUTHENTICATED",
            () ->
                stranger.cancelOffer(CancelOfferRequest.newBuilder().setReference("none").build()));
      }
    }
  }

  @Test
  void refusalAtAnExpiryThatWasReckonedTooEarlyIsNotPassedOn() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    Tap stale =
        new Tap(
            answer ->
                answer instanceof GetOffsetResponse clock && isFirst.getAndSet(false)
                    ? clock.toBuilder()
                        .setNow(clock.getOffset() - Change.LIFETIME.toMillis() * 1000)
                        .build()
                    : answer);
    try (Client bank = client(BANK, stale)) {
      assertEquals(STATUS_COMMITTED, bank.submit(issue("reckoned", 1).build()).getStatus());
      SubmitRequest late = issue("late", 1).setExpiresAt(bank.getOffset().getOffset()).build();
      assertEquals(STATUS_REFUSED, bank.submit(late).getStatus());
    }
  }

  @Test
  void repeatKeepsItsDeadlineAndAnotherDeadlineIsRefused() {
    try (Client side = client("bank-a")) {
      var request =
          InstructRequest.newBuilder()
              .setCoordinator("bank-a")
              .addLegs(leg("bank-a", "registrar", "EUR", 1));
      for (int repeat = 0; repeat < 2; repeat++) {
        assertEquals(
            STATUS_PENDING, side.instruct(request.setTradeId("again").build()).getStatus());
        assertEquals(
            STATUS_PENDING, side.instruct(request.setTradeId("within").build(), HOUR).getStatus());
      }
      assertTrue(
          assertFails("ID_CONFLICT", () -> side.instruct(request.build(), HOUR.plusSeconds(1)))
              .hasStandingDeadline());
    }
  }

  @Test
  void exchangeSaysOfEachCallWhetherItIsInDoubt() {
    AtomicReference<String> token = new AtomicReference<>(profile(BANK).token().get());
    Tap tap =
        Tap.losing(
            1, answer -> answer instanceof ExchangeResponse && token.getAndSet("nonsense") != null);
    try (Client bank = new Client(profile(BANK).withToken(token::get), tap)) {
      var call = ExchangeRequest.newBuilder().setSubmit(issue("exchanged", 1));
      assertFails("INVALID_REQUEST", () -> bank.exchange(List.of(call.build())));
      call.getSubmitBuilder().setExpiresAt(bank.timeAfter(Change.LIFETIME));
      for (String code : List.of("UNAVAILABLE", "UNAUTHENTICATED")) {
        assertEquals(code, bank.exchange(List.of(call.build())).get(0).getProblem().getCode());
      }
    }
  }

  @Test
  void callsThatWaitDoNotKeepBackTheLaterOnesThatTheyWaitFor() {
    try (Client bank = client(BANK)) {
      long expiresAt = bank.timeAfter(Change.LIFETIME);
      List<ExchangeRequest> calls = new ArrayList<>();
      for (int number = 0; number < 300; number++) {
        String id = "crowded-" + number;
        var side = InstructRequest.newBuilder().setTradeId(id).setExpiresAt(expiresAt);
        side.setCoordinator(BANK).addLegs(issue(id, 1).getLegs(0));
        var whole = CoordinateRequest.newBuilder().setTradeId(id).setExpiresAt(expiresAt);
        calls.add(0, ExchangeRequest.newBuilder().setCoordinate(whole.addSides(BANK)).build());
        calls.add(ExchangeRequest.newBuilder().setInstruct(side).build());
      }
      for (ExchangeResponse answer : bank.exchange(calls).subList(0, 300)) {
        assertEquals(STATUS_COMMITTED, answer.getStatus().getStatus());
      }
    }
  }

  @Test
  void exchangeThatMakesProgressOutlastsItsPatience() {
    // At this pace the answers take eleven seconds in all.
    Tap slow =
        new Tap(
            answer -> {
              LockSupport.parkNanos(100_000_000);
              return answer;
            });
    try (Client bank = new Client(at(profile(BANK), profile(BANK).endpoints().get(0)), slow)) {
      long expiresAt = bank.timeAfter(Change.LIFETIME);
      List<ExchangeRequest> calls = new ArrayList<>();
      for (int number = 0; number < 110; number++) {
        var trade = issue("steady-" + number, 1).setExpiresAt(expiresAt);
        calls.add(ExchangeRequest.newBuilder().setSubmit(trade).build());
      }
      for (ExchangeResponse answer : bank.withPatience(Duration.ofSeconds(10)).exchange(calls)) {
        assertEquals(STATUS_COMMITTED, answer.getStatus().getStatus());
      }
    }
  }

  @Test
  void onlyTradeThatTheNodeSealsIsSentAgainAfterStaleRegistry() {
    var stale = Problem.newBuilder().setCode("STALE_REGISTRY").setRetryable(true).build();
    Set<Long> refused = ConcurrentHashMap.newKeySet();
    Tap tap =
        new Tap(
            answer ->
                answer instanceof ExchangeResponse it && refused.add(it.getNumber())
                    ? it.toBuilder().setProblem(stale).build()
                    : answer);
    try (Client bank = new Client(at(profile(BANK), profile(BANK).endpoints().get(0)), tap)) {
      var plain = issue("resealed", 1).setExpiresAt(bank.timeAfter(Change.LIFETIME));
      var sealed = SubmitSealedRequest.getDefaultInstance();
      List<ExchangeResponse> answers =
          bank.exchange(
              List.of(
                  ExchangeRequest.newBuilder().setSubmit(plain).build(),
                  ExchangeRequest.newBuilder().setSubmitSealed(sealed).build()));
      assertEquals(STATUS_COMMITTED, answers.get(0).getStatus().getStatus());
      assertEquals(stale, answers.get(1).getProblem());
    }
  }
}
