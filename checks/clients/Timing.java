import harbourline.Client;
import harbourline.v1.LedgerOuterClass.Direction;
import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.GetBalancesRequest;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.ListContractsRequest;
import harbourline.v1.LedgerOuterClass.ListContractsResponse;
import harbourline.v1.LedgerOuterClass.ListOffersRequest;
import harbourline.v1.LedgerOuterClass.ListOffersResponse;
import harbourline.v1.LedgerOuterClass.MakeOfferRequest;
import harbourline.v1.LedgerOuterClass.Status;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times what timing.py does, through the Java client. With {@code fill}, it makes 20,000 offers.
 */
public final class Timing {
  private static final Client BUYER = client("bank-a");
  private static final Client SELLER = client("bank-b");
  private static final Client FUND = client("pension-fund");
  private static final long FAR = BUYER.timeAfter(Duration.ofDays(1));

  private Timing() {}

  /** Prints the median time of each kind of work. */
  public static void main(String[] arguments) {
    if (List.of(arguments).contains("fill")) {
      var calls =
          LongStream.rangeClosed(1, 20_000)
              .mapToObj(it -> offer(Direction.DIRECTION_DELIVER, "registrar").setQuantity(it))
              .map(it -> ExchangeRequest.newBuilder().setMakeOffer(it).build())
              .toList();
      report(
          "offers made",
          1,
          () -> FUND.exchange(calls).stream().filter(ExchangeResponse::hasOffer).count());
      return;
    }
    report(
        "balances",
        20_000,
        () -> BUYER.getBalances(GetBalancesRequest.getDefaultInstance()).getBalancesCount());
    report("leg", 300, () -> BUYER.submit(payment().build()).getUpdate().getLegsCount());
    report(
        "settled by offers",
        100,
        () -> {
          SELLER.makeOffer(offer(Direction.DIRECTION_DELIVER, "bank-a").build());
          return BUYER
              .makeOffer(offer(Direction.DIRECTION_RECEIVE, "bank-b").setWait(true).build())
              .getSettledQuantity();
        });
    report("contracts", 21, () -> contracts(SELLER));
    report("contracts", 3, () -> contracts(BUYER));
    var offers = ListOffersRequest.newBuilder().setPageSize(1000).build();
    report(
        "offers",
        3,
        () -> FUND.listOffers(offers).mapToInt(ListOffersResponse::getOffersCount).sum());
    report(
        "trades on an exchange",
        1,
        () -> {
          long expiresAt = BUYER.timeAfter(Duration.ofMinutes(1));
          var calls =
              Stream.generate(
                  () ->
                      ExchangeRequest.newBuilder()
                          .setSubmit(payment().setExpiresAt(expiresAt))
                          .build());
          return BUYER.exchange(calls.limit(20_000).toList()).stream()
              .filter(it -> it.getStatus().getStatus() == Status.STATUS_COMMITTED)
              .count();
        });
  }

  private static Client client(String party) {
    return Client.fromProfile(
        Path.of(System.getenv("HARBOURLINE_DIR"), "clients", party + ".toml"));
  }

  private static SubmitRequest.Builder payment() {
    var leg = Leg.newBuilder().setSender("bank-a").setReceiver("bank-b").setInstrument("EUR");
    return SubmitRequest.newBuilder()
        .setTradeId(UUID.randomUUID().toString())
        .addLegs(leg.setAmount(1));
  }

  private static MakeOfferRequest.Builder offer(Direction direction, String counterparty) {
    return MakeOfferRequest.newBuilder()
        .setReference(UUID.randomUUID().toString())
        .setDirection(direction)
        .setCounterparty(counterparty)
        .setInstrument("XS0001")
        .setQuantity(1)
        .setSettleBy(FAR);
  }

  private static long contracts(Client holder) {
    var request = ListContractsRequest.newBuilder().setInstrument("LU0001").setPageSize(10_000);
    return holder
        .listContracts(request.build())
        .mapToInt(ListContractsResponse::getContractsCount)
        .sum();
  }

  private static void report(String name, int repeats, LongSupplier work) {
    long[] nanos = new long[repeats];
    long result = 0;
    for (int index = 0; index < repeats; index++) {
      long began = System.nanoTime();
      result = work.getAsLong();
      nanos[index] = System.nanoTime() - began;
    }
    Arrays.sort(nanos);
    System.out.printf("%10.2f ms  %d %s%n", nanos[repeats / 2] / 1e6, result, name);
  }
}
