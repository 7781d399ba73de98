package harbourline;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rule for choosing a replica. All three libraries pass the cases in {@code
 * clients/choosing-a-replica.txt}.
 *
 * <p>Replicas are compared with each other and never with a fixed limit, so when all are slow the
 * client stays.
 */
final class Probes {
  /** A probe counts for this if it has no answer. */
  private static final Duration UNANSWERED = Duration.ofSeconds(1);

  private static final int SAMPLES = 16;

  /** A replica is left if it is often slower than twice another, and by this much more. */
  private static final Duration MARGIN = Duration.ofMillis(10);

  /** It is left after two probes in a row if it is slower by this much more. */
  private static final Duration SUDDEN = Duration.ofMillis(50);

  /** It is stuck once it has been so much slower for this long, while its offset has not moved. */
  private static final Duration STUCK_AFTER = Duration.ofMillis(500);

  /** A client that has not been probing asks the others only if its replica is this far behind. */
  private static final Duration FAR_BEHIND = Duration.ofMillis(250);

  record Answer(Duration roundTrip, Duration lag, long offset) {
    Duration delay() {
      return roundTrip.plus(lag);
    }
  }

  private static final class Replica {
    /** The latest is first. */
    private final List<Duration> delays = new ArrayList<>();

    private long offset;
    private Duration standingSince;
    private boolean isStuck;

    void add(Duration now, Optional<Answer> answer, Optional<Duration> quickest) {
      Duration delay = answer.map(Answer::delay).orElse(UNANSWERED);
      delays.add(0, delay);
      delays.subList(Math.min(SAMPLES, delays.size()), delays.size()).clear();
      long before = offset;
      offset = answer.map(Answer::offset).orElse(offset);
      if (quickest.filter(it -> isOutrun(delay, it)).isEmpty()) {
        standingSince = null;
      } else if (standingSince == null || offset != before) {
        standingSince = now;
      }
      isStuck = standingSince != null && now.minus(standingSince).compareTo(STUCK_AFTER) >= 0;
    }

    boolean isMuchWorseThan(Replica other) {
      boolean isSudden =
          delays.size() >= 2
              && IntStream.range(0, 2)
                  .allMatch(it -> isOutrun(delays.get(it), other.delays.get(it)));
      boolean isSteady =
          delays.size() == SAMPLES
              && upperQuartile().compareTo(other.upperQuartile().multipliedBy(2).plus(MARGIN)) >= 0;
      return isSudden || isSteady && !isOutrun(other.delays.get(0), delays.get(0));
    }

    /** A single stall does not show in it, and a node that stalls half of the time does. */
    private Duration upperQuartile() {
      return delays.stream().sorted().toList().get(SAMPLES * 3 / 4);
    }
  }

  private final List<Replica> replicas;

  Probes(int count) {
    replicas = Stream.generate(Replica::new).limit(count).toList();
  }

  /** Takes a round of probes, and returns the replica to use. */
  int add(Duration now, List<Optional<Answer>> answers, int current) {
    Optional<Duration> quickest =
        answers.stream().flatMap(Optional::stream).map(Answer::delay).min(Duration::compareTo);
    numbers(replicas.size()).forEach(it -> replicas.get(it).add(now, answers.get(it), quickest));
    Optional<Integer> better =
        numbers(replicas.size())
            .filter(it -> answers.get(it).isPresent())
            .filter(it -> replicas.get(current).isMuchWorseThan(replicas.get(it)))
            .min(Comparator.comparing(it -> replicas.get(it).delays.get(0)));
    if (better.isPresent()) {
      // Older probes would send the client straight back.
      replicas.forEach(it -> it.delays.clear());
    }
    return better.orElse(current);
  }

  /** The calls that are open at these replicas should be repeated elsewhere. */
  Set<Integer> stuck() {
    return numbers(replicas.size())
        .filter(it -> replicas.get(it).isStuck)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the replica to use, for a client that has not been probing. */
  static int look(int count, int current, IntFunction<Optional<Answer>> probe) {
    Optional<Duration> own = probe.apply(current).map(Answer::lag);
    if (own.filter(it -> it.compareTo(FAR_BEHIND) < 0).isPresent()) {
      return current;
    }
    List<Optional<Duration>> lags =
        numbers(count).map(it -> it == current ? own : probe.apply(it).map(Answer::lag)).toList();
    return numbers(count)
        .filter(it -> lags.get(it).isPresent())
        .filter(it -> own.isEmpty() || isOutrun(own.get(), lags.get(it).orElseThrow()))
        .min(Comparator.comparing(it -> lags.get(it).orElseThrow()))
        .orElse(current);
  }

  private static Stream<Integer> numbers(int count) {
    return IntStream.range(0, count).boxed();
  }

  private static boolean isOutrun(Duration own, Duration other) {
    return own.compareTo(other.multipliedBy(2).plus(SUDDEN)) >= 0;
  }
}
