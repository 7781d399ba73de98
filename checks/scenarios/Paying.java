import harbourline.Client;
import harbourline.v1.LedgerOuterClass.FollowUpdatesRequest;
import harbourline.v1.LedgerOuterClass.GetTradeRequest;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Pays until its input ends, follows until it is killed, and prints all that it is told. */
public final class Paying {
  private Paying() {}

  /** Takes the path of bank A's profile. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((thread, why) -> System.out.println("failed " + why));
    Client client = Client.fromProfile(Path.of(arguments[0]));
    var isStopping = new AtomicBoolean();
    new Thread(() -> follow(client)).start();
    var payers = Stream.generate(() -> new Thread(() -> pay(client, isStopping))).limit(4).toList();
    payers.forEach(Thread::start);
    System.in.readAllBytes();
    isStopping.set(true);
    for (Thread payer : payers) {
      payer.join();
    }
    System.out.println("stopped");
  }

  private static void follow(Client client) {
    client
        .followUpdates(FollowUpdatesRequest.getDefaultInstance())
        .flatMap(batch -> batch.getUpdatesList().stream())
        .forEach(it -> System.out.println("followed " + it.getTradeId() + " " + it.getStatus()));
  }

  private static void pay(Client client, AtomicBoolean isStopping) {
    var cash = Leg.newBuilder().setSender("bank-a").setReceiver("bank-b").setInstrument("EUR");
    while (!isStopping.get()) {
      String id = UUID.randomUUID().toString();
      var request = SubmitRequest.newBuilder().setTradeId(id).addLegs(cash.setAmount(1));
      var told = client.submit(request.build()).getStatus();
      var read = client.getTrade(GetTradeRequest.newBuilder().setTradeId(id).build()).getStatus();
      System.out.println("told " + id + " " + told + " " + read);
    }
  }
}
