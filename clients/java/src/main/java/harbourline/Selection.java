package harbourline;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * Latency-aware replica selection, by the same rule as the Rust client's.
 *
 * <p>A client that is in use probes all of its participant's replicas, and leaves the current one
 * when the next is much quicker. Replicas are compared with each other, so when all are slow it
 * stays.
 */
final class Selection {
  /** A probe counts for this if it fails, or has not been answered by then. */
  static final Duration SLOWEST = Duration.ofMillis(250);

  private static final int SAMPLES = 16;

  /** A replica is left if it is slower than twice the next, and by this much more. */
  private static final Duration MARGIN = Duration.ofMillis(10);

  /** Probing stops this long after the client last waited for a node. */
  private static final Duration IDLE_AFTER = Duration.ofSeconds(2);

  private final int count;
  private final IntFunction<Duration> probe;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final AtomicLong turn = new AtomicLong();

  /** This turn began when a replica was last left for being slow. */
  private volatile long quickFromTurn;

  private volatile long usedAtNanos;

  Selection(int count, IntFunction<Duration> probe) {
    this.count = count;
    this.probe = probe;
  }

  /** Counts the moves from one replica to the next, and so says which is current. */
  long turn() {
    return turn.get();
  }

  int replicaOf(long turn) {
    return Math.floorMod(turn, count);
  }

  /** Of all the calls that fail in one turn, only the first moves the client on. */
  void moveOver(long failedTurn) {
    turn.compareAndSet(failedTurn, failedTurn + 1);
  }

  /** Says whether the replica of that turn has since been left for being slow. */
  boolean hasFoundQuicker(long turn) {
    long quick = quickFromTurn;
    return turn < quick && replicaOf(turn) != replicaOf(quick);
  }

  void noteUse() {
    usedAtNanos = System.nanoTime();
    if (count > 1 && isProbing.compareAndSet(false, true)) {
      Thread thread = new Thread(this::keepSelecting, "harbourline");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void keepSelecting() {
    long[][] delays = new long[count][SAMPLES];
    ThreadLocalRandom random = ThreadLocalRandom.current();
    try {
      for (long round = 1; System.nanoTime() - usedAtNanos < IDLE_AFTER.toNanos(); round++) {
        // The pause is random, or a node that stalls regularly could always be probed in between.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(10, 70)));
        int first = random.nextInt(count);
        for (int step = 0; step < count; step++) {
          int replica = replicaOf(first + step);
          delays[replica][Math.floorMod(round, SAMPLES)] =
              Math.min(probe.apply(replica).toNanos(), SLOWEST.toNanos());
        }
        long current = turn();
        long own = upperQuartile(delays[replicaOf(current)]);
        long other = upperQuartile(delays[replicaOf(current + 1)]);
        if (round >= SAMPLES && own >= 2 * other + MARGIN.toNanos()) {
          moveOver(current);
          quickFromTurn = current + 1;
        }
      }
    } finally {
      isProbing.set(false);
    }
  }

  /** A single stall does not show in it, and a node that stalls half of the time does. */
  private static long upperQuartile(long[] delays) {
    return Arrays.stream(delays).sorted().toArray()[SAMPLES * 3 / 4];
  }
}
