package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.at;
import static harbourline.Cluster.cash;
import static harbourline.Cluster.client;
import static harbourline.Cluster.follow;
import static harbourline.Cluster.harbourline;
import static harbourline.Cluster.idsUntil;
import static harbourline.Cluster.issue;
import static harbourline.Cluster.profile;
import static harbourline.Cluster.signalFirstTwin;
import static harbourline.v1.LedgerOuterClass.Status.STATUS_COMMITTED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.GetBalancesRequest;
import harbourline.v1.LedgerOuterClass.GetTradeRequest;
import harbourline.v1.LedgerOuterClass.ListUpdatesRequest;
import harbourline.v1.LedgerOuterClass.ListUpdatesResponse;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.TradeStatus;
import harbourline.v1.LedgerOuterClass.UpdateBatch;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class TwinsTest {
  @AfterEach
  void startWhatWasKilled() {
    harbourline("up");
  }

  /**
   * Kills the first twin when this many trades have been answered, and so while others are in
   * flight.
   */
  private static Tap killingAfter(int count) {
    AtomicInteger answered = new AtomicInteger();
    return new Tap(
        answer -> {
          if ((answer instanceof TradeStatus || answer instanceof ExchangeResponse)
              && answered.incrementAndGet() == count) {
            signalFirstTwin("KILL");
          }
          return answer;
        });
  }

  private static void assertEachSettlesOnceThroughKill(
      String name, BiFunction<Client, List<SubmitRequest.Builder>, List<TradeStatus>> settle) {
    List<String> ids = IntStream.range(0, 400).mapToObj(it -> name + it).sorted().toList();
    try (Client bank = client(BANK, killingAfter(50));
        var stream = follow(bank, bank.getOffset().getOffset())) {
      final long before = cash(bank);
      Iterator<UpdateBatch> batches = stream.iterator();
      batches.next();
      List<TradeStatus> trades = settle.apply(bank, ids.stream().map(id -> issue(id, 1)).toList());
      assertEquals(ids, trades.stream().map(it -> it.getUpdate().getTradeId()).toList());
      trades.forEach(it -> assertEquals(STATUS_COMMITTED, it.getStatus()));
      long last = trades.stream().mapToLong(TradeStatus::getOffset).max().orElseThrow();
      assertEquals(ids, idsUntil(batches, last).stream().sorted().toList());
      assertEquals(before + ids.size(), cash(bank));
    }
    try (Client alone = new Client(at(profile(BANK), profile(BANK).endpoints().get(0)))) {
      assertFails("UNAVAILABLE", alone.withPatience(Duration.ofMillis(200))::getOffset);
    }
  }

  @Test
  void callsOfManyThreadsAndTheirStreamGoOnAtTheTwin() {
    ExecutorService threads = Executors.newFixedThreadPool(16);
    assertEachSettlesOnceThroughKill(
        "threaded-",
        (bank, requests) -> {
          var calls =
              requests.stream()
                  .map(it -> CompletableFuture.supplyAsync(() -> bank.submit(it.build()), threads))
                  .toList();
          return calls.stream().map(CompletableFuture::join).toList();
        });
    threads.shutdown();
  }

  @Test
  void exchangeGoesOnAtTheTwin() {
    assertEachSettlesOnceThroughKill(
        "streamed-",
        (bank, requests) -> {
          long expiresAt = bank.timeAfter(Duration.ofMinutes(2));
          var calls =
              requests.stream()
                  .map(
                      it ->
                          ExchangeRequest.newBuilder()
                              .setSubmit(it.setExpiresAt(expiresAt))
                              .build())
                  .toList();
          return bank.exchange(calls).stream().map(ExchangeResponse::getStatus).toList();
        });
  }

  @Test
  void clientAndItsStreamLeaveFrozenTwin() {
    try (Client bank = client(BANK);
        var stream = follow(bank, bank.getOffset().getOffset())) {
      Iterator<UpdateBatch> batches = stream.iterator();
      batches.next();
      signalFirstTwin("STOP");
      assertEquals(
          List.of("frozen"),
          idsUntil(batches, bank.submit(issue("frozen", 1).build()).getOffset()));
    } finally {
      signalFirstTwin("CONT");
    }
  }

  @Test
  void replicaThatIsMuchSlowerThanItsTwinIsLeft() {
    var slow = Optional.of(new Probes.Answer(Duration.ofMillis(40), Duration.ZERO, 1));
    var quick = Optional.of(new Probes.Answer(Duration.ofMillis(5), Duration.ZERO, 1));
    Selection selection = new Selection(2, (replica, timeout) -> replica == 0 ? slow : quick);
    while (!selection.hasFoundQuicker(0)) {
      selection.noteUse();
      LockSupport.parkNanos(1_000_000);
    }
    assertEquals(1, selection.turn());
  }

  @Test
  void noReadIsFromBeforeWhatTheClientHasSeen() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    Tap behind =
        new Tap(
            answer ->
                answer instanceof ListUpdatesResponse && isFirst.getAndSet(false)
                    ? ListUpdatesResponse.newBuilder().setOffset(1).build()
                    : answer);
    try (Client bank = client(BANK, behind)) {
      long offset = bank.submit(issue("seen", 1).build()).getOffset();
      cash(bank);
      bank.getTrade(GetTradeRequest.newBuilder().setTradeId("seen").build());
      assertTrue(behind.sent(GetBalancesRequest.class).get(0).getAt().getAtLeast() >= offset);
      assertTrue(behind.sent(GetTradeRequest.class).get(0).getMinOffset() >= offset);
      var newest =
          bank.listUpdates(ListUpdatesRequest.getDefaultInstance()).findFirst().orElseThrow();
      assertEquals("seen", newest.getUpdates(0).getTradeId());
    }
  }
}
