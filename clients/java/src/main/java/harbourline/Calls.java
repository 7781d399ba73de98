package harbourline;

import com.google.protobuf.Message;
import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.CoordinateRequest;
import harbourline.v1.LedgerOuterClass.GetOffsetRequest;
import harbourline.v1.LedgerOuterClass.InstructionStatus;
import harbourline.v1.LedgerOuterClass.ListTradesByIdRequest;
import harbourline.v1.LedgerOuterClass.ListTradesInFlightRequest;
import harbourline.v1.LedgerOuterClass.ListUpdatesRequest;
import harbourline.v1.LedgerOuterClass.Offer;
import harbourline.v1.LedgerOuterClass.Status;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.SubmitSealedRequest;
import harbourline.v1.LedgerOuterClass.TradeStatus;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Sends a call again, unchanged, for as long as a retry can help and patience lasts.
 *
 * @param seen the highest offset that any node has reported. A twin may be behind that.
 */
record Calls(Transport transport, String party, Duration patience, AtomicLong seen) {
  /** This leaves room for the few fields that the client adds later. */
  private static final int MAX_REQUEST_BYTES = (4 << 20) - 128;

  <Q extends Message, A extends Message> A read(MethodDescriptor<Q, A> method, Q request) {
    return persist(method, request, new Doubt());
  }

  /** Fetches each page when the one before has been used up. */
  <Q extends Message, A extends Message> Stream<A> pages(MethodDescriptor<Q, A> method, Q first) {
    var pages =
        new Spliterators.AbstractSpliterator<A>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private Q next = first;

          @Override
          public boolean tryAdvance(Consumer<? super A> action) {
            if (next == null) {
              return false;
            }
            A page = read(method, next);
            next =
                Fields.isSet(page, "next_page_token")
                    ? Fields.with(first, "page_token", Fields.get(page, "next_page_token"))
                    : null;
            action.accept(page);
            return true;
          }
        };
    return StreamSupport.stream(pages, false);
  }

  /** Fails with the error of the last try. That of a change must then pass through the doubt. */
  <Q extends Message, A extends Message> A persist(
      MethodDescriptor<Q, A> method, Q given, Doubt doubt) {
    return persist(method, given, doubt, failure -> needsResealing(given, failure));
  }

  private <Q extends Message, A extends Message> A persist(
      MethodDescriptor<Q, A> method,
      Q given,
      Doubt doubt,
      Predicate<ProblemException> isFinal) {
    long floor = seen.get();
    Q request = complete(given);
    Retries retries = retries();
    while (true) {
      Try<Q, A> current = transport.begin(method);
      try (current) {
        current.sendLast(request);
        A answer = current.receive(retries.silence());
        if (isBehind(request, answer, floor)) {
          throw current.heed(ProblemException.unavailable("The node is behind its twin."));
        }
        doubt.raise();
        return accept(request, answer);
      } catch (ProblemException failure) {
        if (current.isDialled()) {
          doubt.note(failure);
        }
        if (failure.code().equals("OFFSET_ABANDONED") && Fields.floor(request) == floor) {
          seen.compareAndSet(floor, failure.problem().getEarliestOffset());
        }
        ProblemException judged = retries.judge(current, failure);
        if (isFinal.test(judged) || !retries.pauseAfter(judged)) {
          throw judged;
        }
      } catch (RuntimeException error) {
        doubt.raise();
        throw error;
      }
    }
  }

  /** No retry helps such a trade, since only the caller can seal it afresh. */
  static boolean needsResealing(Message request, ProblemException failure) {
    return request instanceof SubmitSealedRequest && failure.code().equals("STALE_REGISTRY");
  }

  /**
   * Some reads cannot ask a node to catch up first, and neither can the repeat of a change, so
   * their answers are checked instead. Only a trade's outcome holds for ever.
   */
  static boolean isBehind(Message request, Message answer, long floor) {
    boolean cannotAsk =
        request instanceof GetOffsetRequest
            || request instanceof ListTradesByIdRequest
            || request instanceof ListTradesInFlightRequest
            || request instanceof ListUpdatesRequest list && list.getPageToken().isEmpty();
    boolean isOpen =
        answer instanceof Offer || answer instanceof InstructionStatus || isUndecided(answer);
    return (cannotAsk || isOpen) && Fields.number(answer, "offset") < floor;
  }

  private static boolean isUndecided(Message answer) {
    return answer instanceof TradeStatus trade
        && (trade.getStatus() == Status.STATUS_PENDING
            || trade.getStatus() == Status.STATUS_UNKNOWN);
  }

  /** Fills in what the client knows. A trade without a settle-by time is waited for. */
  <Q extends Message> Q complete(Q given) {
    if (given.getSerializedSize() > MAX_REQUEST_BYTES) {
      throw ProblemException.of("TOO_LARGE", "A request has at most 4 MiB.");
    }
    Q request = Fields.atLeast(seen.get(), Fields.spokenFor(party, given));
    boolean mustWait =
        request instanceof SubmitRequest
            || request instanceof SubmitSealedRequest
            || request instanceof CoordinateRequest coordination && coordination.getSettleBy() == 0;
    return mustWait ? Fields.with(request, "wait", true) : request;
  }

  /** Notes the answer's offset, and throws if the request waits for an outcome that it lacks. */
  <A extends Message> A accept(Message request, A answer) {
    observe(Fields.number(answer, "offset"));
    if (isUndecided(answer) && Fields.isSet(request, "wait")) {
      throw ProblemException.unavailable("The trade is not decided yet.");
    }
    return answer;
  }

  void observe(long offset) {
    seen.accumulateAndGet(offset, Math::max);
  }

  Retries retries() {
    return new Retries(patience, transport.replicaCount());
  }

  /** Returns the ledger's time after a while from now. */
  long timeAfter(Duration span) {
    return timeAfter(span, failure -> false);
  }

  /** Does the same, and gives up at once on a failure that fits. */
  long timeAfter(Duration span, Predicate<ProblemException> isFinal) {
    GetOffsetRequest request = GetOffsetRequest.getDefaultInstance();
    // A replica that lags knows the time too.
    var answer =
        new Calls(transport, party, patience, new AtomicLong())
            .persist(LedgerGrpc.getGetOffsetMethod(), request, new Doubt(), isFinal);
    observe(answer.getOffset());
    return Math.addExact(answer.getNow(), TimeUnit.MICROSECONDS.convert(span));
  }
}
