package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.client;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import harbourline.v1.LedgerOuterClass.AccountStatus;
import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.GetOffsetResponse;
import harbourline.v1.LedgerOuterClass.ListMandatesRequest;
import harbourline.v1.LedgerOuterClass.ListMandatesResponse;
import harbourline.v1.LedgerOuterClass.Problem;
import harbourline.v1.LedgerOuterClass.Revocation;
import harbourline.v1.LedgerOuterClass.SetAccountRequest;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What one node or quota refuses does not keep the client from taking its consent back. */
@Timeout(300)
class RetractionsTest {
  @Test
  void callThatOneReplicaDoesNotKnowGoesToItsTwin() {
    Problem unknown =
        ProblemException.of("INVALID_REQUEST", "This node does not know that call.").problem();
    AtomicBoolean isFirst = new AtomicBoolean(true);
    Tap tap =
        new Tap(
            answer ->
                answer instanceof ExchangeResponse it && isFirst.getAndSet(false)
                    ? it.toBuilder().setProblem(unknown).build()
                    : answer);
    try (Client bank = client(BANK, tap)) {
      var cancel = CancelOfferRequest.newBuilder().setReference("never-made");
      var call = ExchangeRequest.newBuilder().setCancelOffer(cancel).build();
      assertEquals("UNKNOWN_OFFER", bank.exchange(List.of(call)).get(0).getProblem().getCode());
    }
  }

  @Test
  void revocationDoesNotWaitForTheQuotaToLetItReadTheClock() {
    Problem usedUp = Problem.newBuilder().setCode("QUOTA_EXCEEDED").setRetryable(true).build();
    Tap tap = new Tap(answer -> answer instanceof GetOffsetResponse ? usedUp : answer);
    try (Client bank = client("registrar", tap)) {
      var revocation = Revocation.newBuilder().setGrantee(BANK);
      var request = SetMandatesRequest.newBuilder().addRevoke(revocation).build();
      assertTrue(bank.setMandates(request).getOffset() > 0);
    }
  }

  @Test
  void openingThatWaitsForItsNodeCoversNothingThatCameMeanwhile() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    Problem later =
        Problem.newBuilder().setCode("NOT_READY").setRetryable(true).setRetryAfterMs(2000).build();
    Tap tap =
        new Tap(it -> it instanceof GetOffsetResponse && isFirst.getAndSet(false) ? later : it);
    try (Client bank = client("registrar", tap)) {
      var opening =
          SetAccountRequest.newBuilder()
              .setAccount("registrar/waited")
              .setState(AccountStatus.State.STATE_OPEN);
      long opened = bank.setAccount(opening.build()).getOffset();
      long asOf = tap.sent(SetAccountRequest.class).get(0).getAsOf();
      assertTrue(asOf < opened - 1_900_000, asOf + " is too near to " + opened);
    }
  }

  @Test
  void abandonedOffsetIsNamedOnlyOnce() {
    Problem lost = Problem.newBuilder().setCode("OFFSET_ABANDONED").setEarliestOffset(1).build();
    AtomicBoolean isFirst = new AtomicBoolean(true);
    Tap tap =
        new Tap(it -> it instanceof ListMandatesResponse && isFirst.getAndSet(false) ? lost : it);
    try (Client bank = client("registrar", tap)) {
      bank.getOffset();
      ListMandatesRequest all = ListMandatesRequest.getDefaultInstance();
      assertFails("OFFSET_ABANDONED", () -> bank.listMandates(all));
      bank.listMandates(all);
      List<ListMandatesRequest> sent = tap.sent(ListMandatesRequest.class);
      assertEquals(1, sent.get(sent.size() - 1).getMinOffset());
    }
  }
}
