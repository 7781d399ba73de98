package harbourline;

import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.client;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import harbourline.v1.LedgerOuterClass.AnnounceEventRequest;
import harbourline.v1.LedgerOuterClass.CancelEventRequest;
import harbourline.v1.LedgerOuterClass.Event;
import harbourline.v1.LedgerOuterClass.ListEventsRequest;
import harbourline.v1.LedgerOuterClass.Rate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class EventsTest {
  @Test
  void couponIsAnnouncedListedAndCancelled() {
    try (Client issuer = client("registrar")) {
      long later = (System.currentTimeMillis() + Cluster.HOUR.toMillis()) * 1000;
      var coupon =
          AnnounceEventRequest.newBuilder()
              .setKind(Event.Kind.KIND_COUPON)
              .setInstrument("XS0001")
              .setCurrency("EUR")
              .setRate(Rate.newBuilder().setNumerator(5).setDenominator(2))
              .setRecordAt(later)
              .setPayFrom(later);
      for (String id : List.of("C1", "C1", "C2")) {
        assertEquals(later, issuer.announceEvent(coupon.setEventId(id).build()).getPayFrom());
      }
      assertFails("ID_CONFLICT", () -> issuer.announceEvent(coupon.setPayFrom(later + 1).build()));

      var second = CancelEventRequest.newBuilder().setEventId("C2").build();
      assertNotEquals(0, issuer.cancelEvent(second).getCancelledAt());
      var pages = issuer.listEvents(ListEventsRequest.newBuilder().setPageSize(1).build());
      var ids = pages.flatMap(it -> it.getEventsList().stream()).map(Event::getEventId);
      assertEquals(List.of("C1", "C2"), ids.toList());
    }
  }
}
