package harbourline;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.Spliterators;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A stream of batches that goes on across broken connections and frozen nodes.
 *
 * <p>No update is lost or repeated: a batch says that everything up to its offset has been sent, an
 * offset means the same at every replica, and the stream resumes only from a batch that it has
 * handed on. An update's own offset would not do, since several trades can share one.
 */
final class Follower<Q extends Message, B extends Message>
    extends Spliterators.AbstractSpliterator<B> {
  private static final System.Logger LOG = System.getLogger("harbourline");

  /**
   * A replica keeps history for its own streams alone. So a stream that has moved to a twin, which
   * has pruned what it needs, tries for this long to get back.
   */
  private static final Duration FIND_HISTORY_WITHIN = Duration.ofSeconds(30);

  private final Calls calls;
  private final MethodDescriptor<Q, B> method;
  private final Q request;
  private long after;
  private Retries retries;

  /** This is how long the stream has been waited for since its offset last moved. */
  private Duration stalled = Duration.ZERO;

  private boolean hasWarned;
  private volatile Try<Q, B> open;
  private volatile boolean isClosed;

  private Follower(Calls calls, MethodDescriptor<Q, B> method, Q request) {
    super(Long.MAX_VALUE, ORDERED);
    this.calls = calls;
    this.method = method;
    this.request = calls.complete(request);
    after = Fields.number(request, "after");
    retries = endlessRetries();
  }

  static <Q extends Message, B extends Message> Stream<B> stream(
      Calls calls, MethodDescriptor<Q, B> method, Q request) {
    Follower<Q, B> follower = new Follower<>(calls, method, request);
    return StreamSupport.stream(follower, false).onClose(follower::close);
  }

  @Override
  public boolean tryAdvance(Consumer<? super B> action) {
    Optional<B> batch = next();
    batch.ifPresent(action);
    return batch.isPresent();
  }

  private Optional<B> next() {
    long began = System.nanoTime();
    hasWarned = false;
    for (Try<Q, B> current = connect(); current != null; current = connect()) {
      try {
        return Optional.of(receive(current));
      } catch (ProblemException failure) {
        disconnect();
        ProblemException judged = retries.judge(current, failure);
        if (mayBeKeptByTwin(judged, began)) {
          judged = current.heed(ProblemException.unavailable(judged.getMessage()));
        }
        if (!retries.pauseAfter(judged)) {
          throw judged;
        }
        if (!current.isOpen()) {
          warn(judged);
        }
      } catch (CancellationException hungUp) {
        disconnect();
        if (!isClosed) {
          throw hungUp;
        }
      }
    }
    return Optional.empty();
  }

  private void warn(ProblemException failure) {
    if (!hasWarned) {
      LOG.log(System.Logger.Level.WARNING, "No updates are coming: {0}", failure.getMessage());
      hasWarned = true;
    }
  }

  private boolean mayBeKeptByTwin(ProblemException failure, long sinceNanos) {
    return failure.code().equals("HISTORY_PRUNED")
        && calls.transport().replicaCount() > 1
        && after > Fields.number(request, "after")
        && System.nanoTime() - sinceNanos < FIND_HISTORY_WITHIN.toNanos();
  }

  private B receive(Try<Q, B> current) {
    // A replica that is cut off from the log is as good as frozen, though its heartbeats still
    // come.
    if (stalled.compareTo(retries.silence()) > 0) {
      throw current.heed(ProblemException.unavailable("The node is not hearing from the log."));
    }
    long askedAt = System.nanoTime();
    B batch = current.receive(retries.silence());
    stalled = stalled.plusNanos(System.nanoTime() - askedAt);
    long offset = Fields.number(batch, "offset");
    if (offset > after) {
      after = offset;
      stalled = Duration.ZERO;
      retries = endlessRetries();
      calls.observe(offset);
    }
    return batch;
  }

  private Retries endlessRetries() {
    return new Retries(ChronoUnit.FOREVER.getDuration(), calls.transport().replicaCount());
  }

  /** Returns null once the stream has been closed, which any thread may do. */
  private Try<Q, B> connect() {
    Try<Q, B> current = open;
    while (current == null && !isClosed) {
      try {
        current = connect(calls.transport().turn());
      } catch (ProblemException failure) {
        if (!retries.pauseAfter(failure)) {
          throw failure;
        }
        warn(failure);
      }
    }
    return isClosed ? null : current;
  }

  private synchronized Try<Q, B> connect(long turn) {
    if (open == null && !isClosed) {
      stalled = Duration.ZERO;
      open = calls.transport().begin(method, turn);
      open.sendLast(Fields.with(request, "after", after));
    }
    return open;
  }

  private synchronized void disconnect() {
    if (open != null) {
      open.close();
      open = null;
    }
  }

  private synchronized void close() {
    isClosed = true;
    disconnect();
  }
}
