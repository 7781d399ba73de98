package harbourline;

import com.google.protobuf.Message;
import harbourline.v1.LedgerOuterClass.Problem;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import harbourline.v1.LedgerOuterClass.Status;
import harbourline.v1.LedgerOuterClass.TradeStatus;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One call that changes something, with the deadline that the client chooses if the caller gave
 * none.
 */
final class Change<Q extends Message, A extends Message> {
  static final Duration LIFETIME = Duration.ofSeconds(30);

  private final Calls calls;
  private final MethodDescriptor<Q, A> method;
  private final Doubt doubt = new Doubt();

  /** It is null unless the client chooses the change's {@code as_of}. */
  private final Start start;

  private Q request;

  Change(Calls calls, MethodDescriptor<Q, A> method, Q request) {
    this.calls = calls;
    this.method = method;
    start = Ties.needsAsOf(request) ? new Start(calls, Ties.countsWithHolds(request)) : null;
    this.request = Ties.tie(Fields.spokenFor(calls.party(), request), () -> start.reckon(1));
  }

  A make() {
    try {
      return makeOnce();
    } catch (ProblemException failure) {
      // A slow answer may have made the call seem older than a change that preceded it.
      if (start == null || !failure.code().equals("ID_CONFLICT")) {
        throw failure;
      }
      long closer = start.reckon(Start.CLOSER_READS);
      if (closer <= Fields.number(request, "as_of")) {
        throw failure;
      }
      request = Fields.with(request, "as_of", closer);
      return makeOnce();
    }
  }

  private A makeOnce() {
    return explained(() -> Fields.lacksDeadline(request) ? sendWithDefaultExpiry() : send());
  }

  /** Gives it a settle-by time that is this span from now. A repeat keeps the first call's time. */
  A makeWithin(Duration span) {
    return explained(
        () -> {
          long deadline = calls.timeAfter(span);
          long micros = Math.max(0, TimeUnit.MICROSECONDS.convert(span));
          request = Fields.with(request, "settle_by", deadline);
          request = Fields.with(request, "settle_within_us", micros);
          A answer = send();
          return answer instanceof TradeStatus it && hasMissed(it, deadline) ? close() : answer;
        });
  }

  /** A refusal before the deadline is of an instruction that has ended for good. */
  private static boolean hasMissed(TradeStatus trade, long deadline) {
    return trade.getStatus() == Status.STATUS_REFUSED && deadline <= trade.getOffset();
  }

  /** The same call would get a later deadline if it were made again. */
  private A close() {
    request = Fields.with(request, "close_if_refused", true);
    return send();
  }

  private A explained(Supplier<A> sending) {
    try {
      return sending.get();
    } catch (RuntimeException last) {
      throw doubt.explain(last, request);
    }
  }

  /**
   * A refusal is final only if no earlier send of the id had a later expiry, and a clock that was
   * behind gives one that is too early. So a refusal at an expiry of this client's choosing is
   * passed on only once the clock, read afresh, agrees that the whole lifetime has passed.
   */
  private A sendWithDefaultExpiry() {
    long expiresAt;
    try {
      expiresAt = calls.timeAfter(LIFETIME, this::leavesExpiryToNode);
    } catch (ProblemException failure) {
      if (leavesExpiryToNode(failure)) {
        return send();
      }
      throw failure;
    }
    long began = System.nanoTime();
    while (true) {
      A answer = sendBy(expiresAt);
      if (!(answer instanceof TradeStatus trade) || !hasMissed(trade, expiresAt)) {
        return answer;
      }
      long due =
          calls.timeAfter(LIFETIME) - TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - began);
      if (due <= trade.getOffset()) {
        return close();
      }
      expiresAt = due;
    }
  }

  /** Sends an expiry of this client's choosing, which gives way to the one that stands. */
  private A sendBy(long expiry) {
    request = Fields.with(request, "expires_at", expiry);
    try {
      return send();
    } catch (ProblemException failure) {
      Problem problem = failure.problem();
      if (!problem.hasStandingDeadline()) {
        throw failure;
      }
      request = Fields.with(request, "expires_at", problem.getStandingDeadline().getAt());
      return send();
    }
  }

  /** No quota may hold a revocation up, even if it keeps the client from reading the clock. */
  private boolean leavesExpiryToNode(ProblemException failure) {
    return failure.code().equals("QUOTA_EXCEEDED")
        && request instanceof SetMandatesRequest change
        && change.getGrantCount() == 0;
  }

  private A send() {
    return calls.persist(method, request, doubt);
  }
}
