package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.HOUR;
import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.client;
import static harbourline.Cluster.follow;
import static harbourline.Cluster.leg;
import static harbourline.v1.LedgerOuterClass.InstructionStatus.State.STATE_CANCELLED;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.AmendOfferRequest;
import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.Direction;
import harbourline.v1.LedgerOuterClass.FollowAllUpdatesRequest;
import harbourline.v1.LedgerOuterClass.Hold;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.ListContractsRequest;
import harbourline.v1.LedgerOuterClass.ListOffersRequest;
import harbourline.v1.LedgerOuterClass.ListOffersResponse;
import harbourline.v1.LedgerOuterClass.MakeOfferRequest;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.SubmitSealedRequest;
import harbourline.v1.LedgerOuterClass.UpdateBatch;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ClientTest {
  @Test
  void everyCallOfTheApiHasItsMethod() {
    var methods = Stream.of(Client.class.getMethods()).map(Method::getName).toList();
    for (var call : LedgerGrpc.getServiceDescriptor().getMethods()) {
      assertTrue(
          methods.stream().anyMatch(call.getBareMethodName()::equalsIgnoreCase),
          call.getFullMethodName());
    }
  }

  @Test
  void contractsComeFromEveryPageAsOfOneOffset() {
    try (Client issuer = client("registrar")) {
      Leg.Builder dust =
          leg("registrar", "registrar", "LU0001", 2500).toBuilder()
              .setKind(Leg.Kind.KIND_ISSUE)
              .setContracts(2500);
      var trade = SubmitRequest.newBuilder().addLegs(dust);
      issuer.submit(trade.setTradeId("dust").build());
      var pages =
          issuer.listContracts(ListContractsRequest.newBuilder().setInstrument("LU0001").build());
      var contracts =
          pages
              .peek(page -> issuer.submit(trade.setTradeId(trade.getTradeId() + "-more").build()))
              .flatMap(page -> page.getContractsList().stream())
              .toList();
      assertEquals(List.of(2500, 2500), List.of(contracts.size(), Set.copyOf(contracts).size()));
    }
  }

  @Test
  void offerIsAmendedListedFollowedAndCancelled() {
    try (Client seller = client("bank-a")) {
      var terms =
          MakeOfferRequest.newBuilder()
              .setReference("S/1")
              .setDirection(Direction.DIRECTION_DELIVER)
              .setCounterparty("pension-fund")
              .setInstrument("XS0001")
              .setQuantity(7);
      var since =
          FollowAllUpdatesRequest.newBuilder()
              .setAfter(seller.getOffset().getOffset())
              .setOffers(true)
              .build();
      try (var batches = seller.followAllUpdates(since)) {
        assertEquals(
            seller.makeOffer(terms.build(), HOUR).getSettleBy(),
            seller.makeOffer(terms.build(), HOUR).getSettleBy());
        assertTrue(
            seller
                .amendOffer(
                    AmendOfferRequest.newBuilder()
                        .setReference("S/1")
                        .setHold(Hold.HOLD_ON)
                        .build())
                .getHold());
        var pages =
            seller.listOffers(
                ListOffersRequest.newBuilder().setCounterparty("pension-fund").build());
        assertEquals(1, pages.mapToInt(ListOffersResponse::getOffersCount).sum());
        assertEquals(
            STATE_CANCELLED,
            seller
                .cancelOffer(CancelOfferRequest.newBuilder().setReference("S/1").build())
                .getState());
        var changes =
            batches
                .flatMap(it -> it.getPartiesList().stream())
                .flatMap(it -> it.getBatch().getOffersList().stream());
        assertTrue(changes.anyMatch(it -> it.getState() == STATE_CANCELLED));
      }
    }
  }

  @Test
  void requestOverTheLimitIsRefusedAtOnce() {
    try (Client bank = client(BANK)) {
      var sealed =
          SubmitSealedRequest.newBuilder()
              .setSealed(ByteString.copyFrom(new byte[5 << 20]))
              .build();
      assertFails("TOO_LARGE", () -> bank.submitSealed(sealed));
    }
  }

  @Test
  void anotherThreadCanCloseStream() throws InterruptedException {
    try (Client reader = client("bank-a")) {
      Stream<UpdateBatch> batches = follow(reader, 0);
      CountDownLatch hasBegun = new CountDownLatch(1);
      var reading =
          CompletableFuture.runAsync(() -> batches.forEach(batch -> hasBegun.countDown()));
      hasBegun.await();
      batches.close();
      assertDoesNotThrow(reading::join);
    }
  }
}
