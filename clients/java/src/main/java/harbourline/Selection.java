package harbourline;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/**
 * Latency-aware replica selection, by the same {@link Probes rule} as the other libraries'.
 *
 * <p>A client that is in use probes all of its participant's replicas, and leaves the current one
 * when another is much quicker.
 */
final class Selection {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);

  /** The first probes may have to dial. */
  private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(1);

  /** Probing stops this long after the client last waited for a node. */
  private static final Duration IDLE_AFTER = Duration.ofSeconds(2);

  private final int count;
  private final BiFunction<Integer, Duration, Optional<Probes.Answer>> probe;
  private final AtomicLong turn = new AtomicLong();

  /** This turn began when a replica was last left for being slow. */
  private volatile long quickFromTurn;

  private volatile long usedAtNanos;
  private volatile boolean isProbing;
  private volatile Set<Integer> stuck = Set.of();

  Selection(int count, BiFunction<Integer, Duration, Optional<Probes.Answer>> probe) {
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

  /** Says whether the calls that are open at that turn's replica should be repeated elsewhere. */
  boolean isStuck(long turn) {
    return stuck.contains(replicaOf(turn));
  }

  /** A client that has been idle first makes sure that its replica is not far behind. */
  void noteUse() {
    usedAtNanos = System.nanoTime();
    if (count > 1 && !isProbing) {
      beginProbing();
    }
  }

  private synchronized void beginProbing() {
    if (isProbing) {
      return;
    }
    long current = turn();
    moveTo(current, Probes.look(count, replicaOf(current), it -> probe.apply(it, LOOK_TIMEOUT)));
    usedAtNanos = System.nanoTime();
    isProbing = true;
    Thread thread = new Thread(this::keepSelecting, "harbourline");
    thread.setDaemon(true);
    thread.start();
  }

  private void keepSelecting() {
    Probes probes = new Probes(count);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    try {
      while (System.nanoTime() - usedAtNanos < IDLE_AFTER.toNanos()) {
        // The pause is random, or a node that stalls regularly could always be probed in between.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(10, 70)));
        var answers = new ArrayList<>(Collections.nCopies(count, Optional.<Probes.Answer>empty()));
        int first = random.nextInt(count);
        for (int step = 0; step < count; step++) {
          int replica = replicaOf(first + step);
          answers.set(replica, probe.apply(replica, PROBE_TIMEOUT));
        }
        long current = turn();
        Duration now = Duration.ofNanos(System.nanoTime());
        moveTo(current, probes.add(now, answers, replicaOf(current)));
        stuck = probes.stuck();
      }
    } finally {
      stuck = Set.of();
      isProbing = false;
    }
  }

  private void moveTo(long fromTurn, int replica) {
    long next = fromTurn + Math.floorMod(replica - fromTurn, count);
    if (next != fromTurn) {
      turn.accumulateAndGet(next, Math::max);
      quickFromTurn = next;
    }
  }
}
