package harbourline;

import harbourline.v1.LedgerOuterClass.Problem;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One try of a call or a stream, at one replica. If that cannot serve, the client moves on. */
final class Try<Q, A> implements AutoCloseable {
  static final Metadata.Key<Problem> PROBLEM =
      Metadata.Key.of(
          "harbourline-problem-bin", ProtoUtils.metadataMarshaller(Problem.getDefaultInstance()));

  /**
   * A twin would say the same of a silent node or a stale registry, and is no way round a quota.
   */
  private static final Set<String> SAME_AT_A_TWIN =
      Set.of("NODE_SILENT", "STALE_REGISTRY", "QUOTA_EXCEEDED");

  /** A try that waits looks this often at whether the client has found a quicker replica. */
  private static final Duration POLL = Duration.ofMillis(50);

  /** An answer is still arriving if some of it came within this time. */
  private static final Duration ARRIVING_FOR = Duration.ofMillis(500);

  private record Event<A>(A answer, Status end, Metadata trailers) {}

  /** It holds one answer at most, and the end, since each answer is asked for singly. */
  private final BlockingQueue<Event<A>> events = new LinkedBlockingQueue<>();

  private final ManagedChannel channel;
  private final ClientCall<Q, A> call;
  private final Selection selection;
  private final long turn;
  private final boolean isUnary;
  private volatile boolean isDialled;
  private volatile boolean isOpen;
  private volatile boolean isOver;
  private volatile boolean hasHungUp;
  private volatile long receivedAtNanos = System.nanoTime();
  private boolean isDistrusted;
  private boolean hasTimedOut;

  Try(
      ManagedChannel channel,
      MethodDescriptor<Q, A> method,
      Metadata headers,
      Selection selection,
      long turn) {
    this.channel = channel;
    this.selection = selection;
    this.turn = turn;
    isUnary = method.getType() == MethodDescriptor.MethodType.UNARY;
    call = channel.newCall(method, CallOptions.DEFAULT.withStreamTracerFactory(new Dialling()));
    call.start(new Listener(), headers);
    call.request(1);
  }

  void send(Q request) {
    call.sendMessage(request);
  }

  void sendLast(Q request) {
    send(request);
    call.halfClose();
  }

  /** Returns the next answer, or throws why there is none within this time. */
  A receive(Duration within) {
    return receive(within, () -> {});
  }

  /** Does the same, and runs an action after each short while that passes without an answer. */
  A receive(Duration within, Runnable whileQuiet) {
    long began = System.nanoTime();
    while (true) {
      selection.noteUse();
      if ((selection.hasFoundQuicker(turn) || selection.isStuck(turn)) && !isArriving(began)) {
        throw heed(ProblemException.unavailable("The node is much slower than its twin."));
      }
      Event<A> event = poll();
      if (hasHungUp) {
        throw new CancellationException("The stream was closed.");
      } else if (event != null && event.end() != null) {
        throw heed(explain(event.end(), event.trailers()));
      } else if (event != null) {
        if (isUnary) {
          isOver = true;
        } else {
          call.request(1);
        }
        return event.answer();
      } else if (System.nanoTime() - began >= within.toNanos()) {
        hasTimedOut = true;
        throw heed(ProblemException.unavailable("The node did not answer in time."));
      }
      whileQuiet.run();
    }
  }

  /** Probes can queue behind a long answer, and its replica then only seems slow. */
  private boolean isArriving(long awaitedSinceNanos) {
    long receivedAt = receivedAtNanos;
    return receivedAt - awaitedSinceNanos > 0
        && System.nanoTime() - receivedAt < ARRIVING_FOR.toNanos();
  }

  private Event<A> poll() {
    try {
      return events.poll(POLL.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException error) {
      throw Retries.interrupted();
    }
  }

  /** Moves the client on if another replica might do better, and returns the failure. */
  ProblemException heed(ProblemException failure) {
    if (failure.isUnknownCall()
        || failure.problem().getRetryable() && !SAME_AT_A_TWIN.contains(failure.code())) {
      selection.moveOver(turn);
    }
    return failure;
  }

  private ProblemException explain(Status end, Metadata trailers) {
    if (trailers.containsKey(PROBLEM)) {
      return new ProblemException(trailers.get(PROBLEM), null);
    }
    // Left to itself, a channel waits up to two minutes before it dials again.
    channel.resetConnectBackoff();
    String why = Objects.requireNonNullElse(end.getDescription(), "it ended the stream");
    for (Throwable cause = end.getCause(); cause != null; cause = cause.getCause()) {
      isDistrusted |= cause instanceof CertificateException;
      why = Objects.requireNonNullElse(cause.getMessage(), why);
    }
    // That holds for UNIMPLEMENTED too, which a proxy says while it lacks a route.
    return ProblemException.unavailable("The node did not answer (" + why + ").");
  }

  int replica() {
    return selection.replicaOf(turn);
  }

  /** Says whether a node may have seen a request. Only after {@link #close} is a no for good. */
  boolean isDialled() {
    return isDialled;
  }

  /** Says whether the node has accepted the token, and begun to answer. */
  boolean isOpen() {
    return isOpen;
  }

  /** Says whether the replica's certificate was refused. */
  boolean isDistrusted() {
    return isDistrusted;
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  @Override
  public void close() {
    if (!isOver) {
      hasHungUp = true;
      // A dial that is under way could still succeed, and send, before the cancellation reaches it.
      isDialled = true;
      call.cancel("The client has hung up.", null);
    }
  }

  private final class Listener extends ClientCall.Listener<A> {
    @Override
    public void onHeaders(Metadata headers) {
      isOpen = true;
    }

    @Override
    public void onMessage(A answer) {
      events.add(new Event<>(answer, null, null));
    }

    @Override
    public void onClose(Status end, Metadata trailers) {
      isOver = true;
      events.add(new Event<>(null, end, trailers));
    }
  }

  private final class Dialling extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void streamCreated(Attributes connection, Metadata headers) {
          isDialled = true;
        }

        @Override
        public void inboundWireSize(long bytes) {
          receivedAtNanos = System.nanoTime();
        }
      };
    }
  }
}
