package harbourline;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import harbourline.v1.LedgerOuterClass.Balance;
import harbourline.v1.LedgerOuterClass.FollowUpdatesRequest;
import harbourline.v1.LedgerOuterClass.GetBalancesRequest;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.Problem;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.UpdateBatch;
import io.grpc.ClientInterceptor;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** The real cluster that checks/clients/run has started. Its central bank has twins. */
final class Cluster {
  static final Path DIR =
      Path.of(Objects.requireNonNull(System.getenv("HARBOURLINE_DIR"), "Use checks/clients/run."));
  static final Duration HOUR = Duration.ofHours(1);
  static final String BANK = "central-bank";

  private Cluster() {}

  static Profile profile(String party) {
    return Profile.load(DIR.resolve("clients/" + party + ".toml"));
  }

  static Client client(String party, ClientInterceptor... interceptors) {
    return new Client(profile(party), interceptors);
  }

  static Profile at(Profile profile, String... endpoints) {
    return new Profile(
        List.of(endpoints),
        profile.authority(),
        profile.serverName(),
        profile.party(),
        profile.token());
  }

  static void harbourline(String words) {
    run(
        Stream.concat(Stream.of(System.getenv("HARBOURLINE_BINARY")), Stream.of(words.split(" ")))
            .toList());
  }

  /** Sends a signal to the twin that a new client prefers. */
  static void signalFirstTwin(String signal) {
    String pid = Profile.readText(DIR.resolve("nodes/" + BANK + "/node.pid")).strip();
    run(List.of("bash", "-c", "kill -" + signal + " " + Long.parseLong(pid)));
  }

  private static void run(List<String> command) {
    assertDoesNotThrow(
        () -> {
          Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
          String output =
              new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
          assertEquals(0, process.waitFor(), output);
        });
  }

  static Leg leg(String sender, String receiver, String instrument, long amount) {
    return Leg.newBuilder()
        .setSender(sender)
        .setReceiver(receiver)
        .setInstrument(instrument)
        .setAmount(amount)
        .build();
  }

  /** The central bank issues cash to itself. */
  static SubmitRequest.Builder issue(String id, long amount) {
    return SubmitRequest.newBuilder()
        .setTradeId(id)
        .addLegs(leg(BANK, BANK, "EUR", amount).toBuilder().setKind(Leg.Kind.KIND_ISSUE));
  }

  static long cash(Client client) {
    return client
        .getBalances(GetBalancesRequest.newBuilder().setInstrument("EUR").build())
        .getBalancesList()
        .stream()
        .mapToLong(Balance::getAmount)
        .sum();
  }

  static Stream<UpdateBatch> follow(Client client, long after) {
    return client.followUpdates(FollowUpdatesRequest.newBuilder().setAfter(after).build());
  }

  static List<String> idsUntil(Iterator<UpdateBatch> batches, long offset) {
    List<String> ids = new ArrayList<>();
    UpdateBatch batch;
    do {
      batch = batches.next();
      batch.getUpdatesList().forEach(update -> ids.add(update.getTradeId()));
    } while (batch.getOffset() < offset);
    return ids;
  }

  static Problem assertFails(String code, Executable call) {
    ProblemException failure = assertThrows(ProblemException.class, call);
    assertEquals(code, failure.code(), failure.getMessage());
    return failure.problem();
  }
}
