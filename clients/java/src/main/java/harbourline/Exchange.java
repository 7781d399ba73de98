package harbourline;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.Problem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Many changes on one stream. Those that a retry can help go again, on another, until all are done.
 */
final class Exchange {
  /** While answers keep coming, no call is sent as long as this many are unanswered. */
  private static final int WINDOW = 256;

  private record Call(ExchangeRequest request, Message change, Doubt doubt) {
    /** A revision that was read only now could be that of a hold which the caller has not seen. */
    Call inPlaceOf(Call refused) {
      if (!Ties.needsRevision(change) || Ties.isHold(change)) {
        return this;
      }
      Object revision = Fields.get(refused.change(), "if_revision");
      return new Call(request, Fields.with(change, "if_revision", revision), doubt);
    }
  }

  private final Calls calls;

  /** A change waits here, under the number of the last one of the same instruction or offer. */
  private final Map<Long, Call> successors = new HashMap<>();

  private final Deque<Call> untied = new ArrayDeque<>();
  private final Deque<Call> unrevised = new ArrayDeque<>();
  private final Queue<Call> unsent =
      new PriorityQueue<>(Comparator.comparingLong(it -> it.request().getNumber()));
  private final Map<Long, Call> unanswered = new LinkedHashMap<>();
  private final List<Call> toRetry = new ArrayList<>();

  /** This holds the latest word on each call, by its number. */
  private final ExchangeResponse[] answers;

  private final long floor;

  /** One stream takes all the calls, so its node must know the newest field of any. */
  private Need need = Need.NONE;

  private ProblemException lastFailure;

  /** Once a read has used up its retries, no other is tried until the node answers again. */
  private ProblemException outage;

  /** These begin afresh with each success, so that a long list does not use up the patience. */
  private Retries retries;

  Exchange(Calls calls, List<ExchangeRequest> requests) {
    this.calls = calls;
    floor = calls.seen().get();
    answers = new ExchangeResponse[requests.size()];
    Map<List<String>, Long> lastOfSubject = new HashMap<>();
    long number = 0;
    for (ExchangeRequest request : requests) {
      FieldDescriptor field = fieldOf(request);
      if (field == null
          || request.hasCancel()
          || Fields.lacksDeadline((Message) request.getField(field))) {
        throw ProblemException.of(
            "INVALID_REQUEST",
            "Nothing was sent, since call "
                + number
                + " is no change, or has neither an expiry nor a settle-by time.");
      }
      Message change = calls.complete((Message) request.getField(field));
      Need own = Need.of(change);
      need = own.format() > need.format() ? own : need;
      ExchangeRequest numbered =
          request.toBuilder().setField(field, change).setNumber(number).build();
      Call call = new Call(numbered, change, new Doubt());
      List<String> subject = Ties.subjectOf(change);
      Long predecessor = subject.isEmpty() ? null : lastOfSubject.put(subject, number);
      if (predecessor == null) {
        admit(call);
      } else {
        successors.put(predecessor, call);
      }
      number++;
    }
  }

  List<ExchangeResponse> run() {
    retries = calls.retries();
    try {
      while (hasMoreToSend()) {
        useOneStream();
        unsent.addAll(toRetry);
        toRetry.clear();
        if (!unsent.isEmpty() && !retries.pauseAfter(lastFailure)) {
          Stream.of(untied, unrevised, successors.values())
              .flatMap(Collection::stream)
              .forEach(call -> answer(call, lastFailure));
          break;
        }
      }
    } catch (RuntimeException error) {
      // The supplier of tokens has failed, or the thread was interrupted. The answers so far stand.
      unanswered.values().forEach(call -> call.doubt().raise());
      Stream.of(unanswered.values(), unsent, toRetry, untied, unrevised, successors.values())
          .flatMap(Collection::stream)
          .forEach(call -> answer(call, error));
    }
    return List.of(answers);
  }

  private static FieldDescriptor fieldOf(ExchangeRequest request) {
    return ExchangeRequest.getDescriptor().findFieldByNumber(request.getCallCase().getNumber());
  }

  /** Reading a revision takes a round trip, which must keep back no other call, such as a hold. */
  private void admit(Call call) {
    (Ties.needsRevision(call.change()) ? unrevised : untied).add(call);
  }

  private boolean hasMoreToSend() {
    return !unsent.isEmpty() || !untied.isEmpty() || !unrevised.isEmpty();
  }

  /** A call whose revision cannot be read fails, and the others go on. */
  private void tieNext(Deque<Call> queue) {
    Call call = queue.element();
    try {
      if (outage != null && queue == unrevised) {
        throw outage;
      }
      Message tied = Ties.tie(calls, call.change());
      ExchangeRequest request =
          call.request().toBuilder().setField(fieldOf(call.request()), tied).build();
      unsent.add(new Call(request, tied, call.doubt()));
    } catch (ProblemException failure) {
      answer(call, failure);
      admitSuccessorOf(call);
      outage = failure.problem().getRetryable() ? failure : outage;
    }
    queue.remove();
  }

  private void admitSuccessorOf(Call call) {
    Call successor = successors.remove(call.request().getNumber());
    if (successor != null) {
      admit(successor);
    }
  }

  private void useOneStream() {
    Try<ExchangeRequest, ExchangeResponse> stream =
        calls.transport().begin(LedgerGrpc.getExchangeMethod(), need, retries);
    try (stream) {
      send(stream, WINDOW);
      while (!unanswered.isEmpty()) {
        // The calls that are out may all be waiting for later ones, so a lull lets more go.
        take(stream, stream.receive(retries.silence(), () -> send(stream, WINDOW / 2)));
        send(stream, WINDOW - unanswered.size());
      }
    } catch (ProblemException failure) {
      for (Call call : unanswered.values()) {
        if (stream.isOpen()) {
          call.doubt().raise();
        } else if (stream.isDialled()) {
          call.doubt().note(failure);
        }
      }
      ProblemException judged = retries.judge(stream, failure);
      Stream.concat(unanswered.values().stream(), unsent.stream())
          .forEach(call -> fail(call, judged));
      unanswered.clear();
      unsent.clear();
    }
  }

  /** Every revision is read at once, or a release could lift a hold that came after this call. */
  private void send(Try<ExchangeRequest, ?> stream, int most) {
    int limit = unanswered.size() + most;
    while (!untied.isEmpty() || !unrevised.isEmpty()) {
      sendUpTo(stream, limit);
      boolean hasNoneToSend = untied.isEmpty() || unanswered.size() >= limit;
      tieNext(hasNoneToSend && !unrevised.isEmpty() ? unrevised : untied);
      // An answer makes room for the next call, which may be a hold. The reads go on after it.
      if (hasNoneToSend && !unrevised.isEmpty() && !unanswered.isEmpty() && stream.hasNews()) {
        break;
      }
    }
    sendUpTo(stream, limit);
  }

  private void sendUpTo(Try<ExchangeRequest, ?> stream, int limit) {
    while (unanswered.size() < limit && !unsent.isEmpty()) {
      Call call = unsent.remove();
      unanswered.put(call.request().getNumber(), call);
      long now = TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
      stream.send(call.request().toBuilder().setSentUs(now).build());
    }
  }

  private void take(Try<?, ?> stream, ExchangeResponse response) {
    Call call = unanswered.remove(response.getNumber());
    // The log refuses the retry of such a call once it is overtaken, so it need keep back no hold.
    if (Fields.isSet(call.change(), "if_revision")) {
      if (response.hasProblem()) {
        successors.computeIfPresent(response.getNumber(), (number, it) -> it.inPlaceOf(call));
      }
      admitSuccessorOf(call);
    }
    if (response.hasProblem()) {
      ProblemException failure = stream.heed(new ProblemException(response.getProblem(), null));
      call.doubt().note(failure);
      fail(call, retries.judgeAnswer(stream, failure));
      return;
    }
    FieldDescriptor field =
        ExchangeResponse.getDescriptor().findFieldByNumber(response.getAnswerCase().getNumber());
    call.doubt().raise();
    try {
      Message answer = calls.accept(call.change(), (Message) response.getField(field));
      if (Calls.isBehind(call.change(), answer, floor)) {
        throw stream.heed(ProblemException.unavailable("The node is behind its twin."));
      }
      answers[(int) response.getNumber()] = response;
      retries = calls.retries();
      outage = null;
      admitSuccessorOf(call);
    } catch (ProblemException undecided) {
      fail(call, undecided);
    }
  }

  private void fail(Call call, ProblemException failure) {
    answer(call, failure);
    if (failure.problem().getRetryable() && !Calls.needsResealing(call.change(), failure)) {
      toRetry.add(call);
      lastFailure = failure;
    } else {
      admitSuccessorOf(call);
    }
  }

  private void answer(Call call, RuntimeException failure) {
    long number = call.request().getNumber();
    Problem problem = call.doubt().explainAsProblem(failure, call.change());
    answers[(int) number] =
        ExchangeResponse.newBuilder().setNumber(number).setProblem(problem).build();
  }
}
