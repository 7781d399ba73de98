package harbourline;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;

/** Decides whether a call is tried again, after what pause, and how long each try may be silent. */
final class Retries {
  private static final Duration FIRST_SILENCE = Duration.ofSeconds(5);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(80);

  /** This is short, because it adds to every trade's wait once a node is back. */
  private static final long LONGEST_PAUSE_MS = 250;

  private final long beganNanos = System.nanoTime();
  private final Duration patience;
  private final int replicaCount;
  private final Set<Integer> distrusted = new HashSet<>();
  private final Set<Integer> outdated = new HashSet<>();
  private Duration silence = FIRST_SILENCE;
  private long pauseMs = 10;

  Retries(Duration patience, int replicaCount) {
    this.patience = patience;
    this.replicaCount = replicaCount;
  }

  Duration silence() {
    return shorter(silence, left());
  }

  /** Learns from a try that has failed, and returns what its failure means for the call. */
  ProblemException judge(Try<?, ?> failed, ProblemException failure) {
    // After each silence the next may be twice as long, lest a large answer never get through.
    if (failed.hasTimedOut()) {
      silence = shorter(silence.multipliedBy(2), LONGEST_SILENCE);
    }
    // A stream ends with its token, and the next try may get a fresh one.
    if (failed.isOpen() && failure.code().equals("UNAUTHENTICATED")) {
      return ProblemException.unavailable("The stream's token has run out.");
    }
    if (failed.isDistrusted()
        && distrusted.add(failed.replica())
        && distrusted.size() == replicaCount) {
      return ProblemException.badProfile(
          "no endpoint has the certificate that it asks for. " + failure.problem().getMessage());
    }
    return judgeAnswer(failed, failure);
  }

  /** A call is unknown only if it is so at every replica. */
  ProblemException judgeAnswer(Try<?, ?> answered, ProblemException failure) {
    if (!failure.isUnknownCall()) {
      return failure;
    }
    outdated.add(answered.replica());
    return outdated.size() == replicaCount
        ? failure
        : ProblemException.retryable("NOT_READY", "The node is of an earlier release.");
  }

  /** Waits for the next try, unless there is to be none, and says whether there is. */
  boolean pauseAfter(ProblemException failure) {
    // The pause is spread out, so that the calls that one fault has failed do not come back
    // together.
    long spreadMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs);
    Duration pause =
        Duration.ofMillis(Integer.toUnsignedLong(failure.problem().getRetryAfterMs()) + spreadMs);
    if (!failure.problem().getRetryable() || pause.compareTo(left()) >= 0) {
      return false;
    }
    pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    try {
      Thread.sleep(pause.toMillis());
    } catch (InterruptedException error) {
      throw interrupted();
    }
    return true;
  }

  /** Keeps the thread's interruption for its owner, and returns what ends the call. */
  static CancellationException interrupted() {
    Thread.currentThread().interrupt();
    return new CancellationException("The thread was interrupted.");
  }

  private Duration left() {
    return patience.minusNanos(System.nanoTime() - beganNanos);
  }

  private static Duration shorter(Duration one, Duration other) {
    return one.compareTo(other) < 0 ? one : other;
  }
}
