package harbourline;

import static harbourline.Cluster.BANK;
import static harbourline.Cluster.HOUR;
import static harbourline.Cluster.at;
import static harbourline.Cluster.client;
import static harbourline.Cluster.profile;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.Direction;
import harbourline.v1.LedgerOuterClass.GetOffsetResponse;
import harbourline.v1.LedgerOuterClass.InstructionStatus;
import harbourline.v1.LedgerOuterClass.MakeOfferRequest;
import harbourline.v1.LedgerOuterClass.Offer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes that lag, or have an unusual name. */
@Timeout(300)
class OtherNodesTest {
  @Test
  void neitherRepeatNorOffsetGoesBackAtTwinThatLags() {
    Map<Class<?>, Object> stale = new ConcurrentHashMap<>();
    Tap tap = new Tap(it -> Objects.requireNonNullElse(stale.remove(it.getClass()), it));
    try (Client seller = client("registrar", tap)) {
      MakeOfferRequest offer =
          MakeOfferRequest.newBuilder()
              .setReference("stale")
              .setDirection(Direction.DIRECTION_DELIVER)
              .setCounterparty(BANK)
              .setInstrument("XS0001")
              .setQuantity(1)
              .setSettleBy(seller.timeAfter(HOUR))
              .build();
      Map<Class<?>, Object> earlier =
          Map.of(Offer.class, seller.makeOffer(offer), GetOffsetResponse.class, seller.getOffset());
      Offer ended =
          seller.cancelOffer(CancelOfferRequest.newBuilder().setReference("stale").build());
      stale.putAll(earlier);
      assertEquals(
          List.of(true, InstructionStatus.State.STATE_CANCELLED),
          List.of(
              seller.getOffset().getOffset() >= ended.getOffset(),
              seller.makeOffer(offer).getState()));
    }
  }

  /** Such a name is only in the file of hosts that the tests run with. */
  @Test
  void hostMayHaveUnderscore() {
    Profile own = profile("registrar");
    try (Client client = new Client(at(own, own.endpoints().get(0).replaceAll(".*:", "a_b:")))) {
      assertTrue(client.getOffset().getOffset() > 0);
    }
  }
}
