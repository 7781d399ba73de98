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

  private static final long SEEN_NOTHING = 1;

  /** A change is judged by {@code asOf}, unless its caller has said what it saw. */
  private record Call(ExchangeRequest request, Message change, Doubt doubt, long asOf) {
    Call asOf(long offset) {
      return new Call(request, change, doubt, offset);
    }
  }

  private final Calls calls;

  /** A change waits here, under the number of the last one of the same instruction or offer. */
  private final Map<Long, Call> successors = new HashMap<>();

  private final Deque<Call> untied = new ArrayDeque<>();
  private final Queue<Call> unsent =
      new PriorityQueue<>(Comparator.comparingLong(it -> it.request().getNumber()));
  private final Map<Long, Call> unanswered = new LinkedHashMap<>();
  private final List<Call> toRetry = new ArrayList<>();

  /** This holds the latest word on each call, by its number. */
  private final ExchangeResponse[] answers;

  private final long floor;

  /** One stream takes all the calls, so its node must know the newest field of any. */

  private ProblemException lastFailure;

  /** Why the offset for {@code as_of} could not be read. The calls that need none go on. */
  private ProblemException unread;

  /** These begin afresh with each success, so that a long list does not use up the patience. */
  private Retries retries;

  Exchange(Calls calls, List<ExchangeRequest> requests) {
    this.calls = calls;
    floor = calls.seen().get();
    answers = new ExchangeResponse[requests.size()];
    long asOf = readAsOf(requests);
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
      ExchangeRequest numbered =
          request.toBuilder().setField(field, change).setNumber(number).build();
      Call call = new Call(numbered, change, new Doubt(), asOf);
      List<String> subject = Ties.subjectOf(change);
      Long predecessor = subject.isEmpty() ? null : lastOfSubject.put(subject, number);
      if (predecessor == null) {
        untied.add(call);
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
          Stream.of(untied, successors.values())
              .flatMap(Collection::stream)
              .forEach(call -> answer(call, lastFailure));
          break;
        }
      }
    } catch (RuntimeException error) {
      // The supplier of tokens has failed, or the thread was interrupted. The answers so far stand.
      unanswered.values().forEach(call -> call.doubt().raise());
      Stream.of(unanswered.values(), unsent, toRetry, untied, successors.values())
          .flatMap(Collection::stream)
          .forEach(call -> answer(call, error));
    }
    return List.of(answers);
  }

  private static FieldDescriptor fieldOf(ExchangeRequest request) {
    return ExchangeRequest.getDescriptor().findFieldByNumber(request.getCallCase().getNumber());
  }

  /** It is read once and first, or a release could lift a hold that came after this call began. */
  private long readAsOf(List<ExchangeRequest> requests) {
    List<Message> changes =
        requests.stream()
            .filter(it -> fieldOf(it) != null)
            .map(it -> (Message) it.getField(fieldOf(it)))
            .toList();
    if (changes.stream().noneMatch(Ties::needsAsOf)) {
      return 0;
    }
    try {
      boolean countsWithHolds = changes.stream().anyMatch(Ties::countsWithHolds);
      // No call is sent again after a conflict, but a hold must not wait for further reads.
      return new Start(calls, countsWithHolds).reckon(countsWithHolds ? 1 : Start.CLOSER_READS);
    } catch (ProblemException failure) {
      unread = failure;
      return 0;
    }
  }

  private boolean hasMoreToSend() {
    return !unsent.isEmpty() || !untied.isEmpty();
  }

  private void tieNext() {
    Call call = untied.remove();
    if (call.asOf() == 0 && Ties.needsAsOf(call.change())) {
      answer(call, unread);
      admitSuccessorOf(call);
      return;
    }
    Message tied = Ties.tie(call.change(), call::asOf);
    ExchangeRequest request =
        call.request().toBuilder().setField(fieldOf(call.request()), tied).build();
    unsent.add(new Call(request, tied, call.doubt(), call.asOf()));
  }

  /** The next change of the same instruction or offer has seen what this one has. */
  private void admitSuccessorOf(Call call) {
    Call successor = successors.remove(call.request().getNumber());
    if (successor != null) {
      untied.addFirst(successor.asOf(call.asOf()));
    }
  }

  private void useOneStream() {
    Try<ExchangeRequest, ExchangeResponse> stream =
        calls.transport().begin(LedgerGrpc.getExchangeMethod());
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

  private void send(Try<ExchangeRequest, ?> stream, int most) {
    int limit = unanswered.size() + most;
    sendUpTo(stream, limit);
    while (unanswered.size() < limit && !untied.isEmpty()) {
      tieNext();
      sendUpTo(stream, limit);
    }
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
    Call successor = successors.get(response.getNumber());
    if (successor != null
        && !Ties.needsAsOf(successor.change())
        && (Fields.isSet(call.change(), "as_of") || Fields.isSet(call.change(), "if_revision"))) {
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
      admitSuccessorOf(
          Fields.isSet(answer, "sole_change") ? call.asOf(Fields.number(answer, "offset")) : call);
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
      // Its caller has missed a change, so the next must not pass over that either.
      admitSuccessorOf(failure.code().equals("ID_CONFLICT") ? call.asOf(SEEN_NOTHING) : call);
    }
  }

  private void answer(Call call, RuntimeException failure) {
    long number = call.request().getNumber();
    Problem problem = call.doubt().explainAsProblem(failure, call.change());
    answers[(int) number] =
        ExchangeResponse.newBuilder().setNumber(number).setProblem(problem).build();
  }
}
