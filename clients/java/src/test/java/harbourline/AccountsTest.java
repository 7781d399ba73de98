package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.client;
import static harbourline.Cluster.leg;
import static org.junit.jupiter.api.Assertions.assertEquals;

import harbourline.v1.LedgerOuterClass.AccountChange;
import harbourline.v1.LedgerOuterClass.AccountStatus.State;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.ListAccountChangesRequest;
import harbourline.v1.LedgerOuterClass.ListAccountsRequest;
import harbourline.v1.LedgerOuterClass.SetAccountRequest;
import harbourline.v1.LedgerOuterClass.Status;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class AccountsTest {
  private static final String ACCOUNT = BANK + "/vault";

  private static SetAccountRequest setting(State state) {
    return SetAccountRequest.newBuilder().setAccount(ACCOUNT).setState(state).build();
  }

  private static Status move(Client bank, String id, Leg.Kind kind, String from, String to) {
    var leg = leg(from, to, "EUR", 5).toBuilder().setKind(kind);
    return bank.submit(SubmitRequest.newBuilder().setTradeId(id).addLegs(leg).build()).getStatus();
  }

  @Test
  void frozenAccountIsCreditedAndIsDebitedOnlyOnceItIsOpened() {
    Tap tap = new Tap(answer -> answer);
    try (Client bank = client(BANK, tap)) {
      final long opened = bank.setAccount(setting(State.STATE_OPEN)).getOffset();
      bank.setAccount(setting(State.STATE_FROZEN));
      assertEquals(0, tap.sent(SetAccountRequest.class).get(1).getAsOf());
      assertEquals(Status.STATUS_COMMITTED, move(bank, "v1", Leg.Kind.KIND_ISSUE, BANK, ACCOUNT));
      assertEquals(Status.STATUS_ABORTED, move(bank, "v2", Leg.Kind.KIND_REDEEM, ACCOUNT, BANK));

      var late = setting(State.STATE_OPEN).toBuilder().setAsOf(opened).build();
      assertFails("ID_CONFLICT", () -> bank.setAccount(late));
      bank.setAccount(setting(State.STATE_OPEN));
      assertEquals(Status.STATUS_COMMITTED, move(bank, "v3", Leg.Kind.KIND_REDEEM, ACCOUNT, BANK));

      var pages = bank.listAccounts(ListAccountsRequest.newBuilder().setPageSize(1).build());
      var names = pages.flatMap(it -> it.getAccountsList().stream()).map(it -> it.getAccount());
      assertEquals(List.of(BANK, ACCOUNT), names.toList());
      var later = ListAccountChangesRequest.newBuilder().setAfter(opened).build();
      var changes = bank.listAccountChanges(later).getChangesList().stream();
      assertEquals(
          List.of(State.STATE_FROZEN, State.STATE_OPEN),
          changes.map(AccountChange::getState).toList());
    }
  }
}
