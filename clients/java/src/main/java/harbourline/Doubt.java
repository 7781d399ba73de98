package harbourline;

import com.google.protobuf.Message;
import harbourline.v1.LedgerOuterClass.Problem;
import java.util.Set;

/**
 * What a change that is tried several times may claim when it fails.
 *
 * <p>Invariant: once any try may have taken effect, no error of the call says that it changed
 * nothing. A node's refusal speaks only for the try that it answers. So all the tries of one call
 * share a doubt, and the error that the caller sees passes through it last.
 */
final class Doubt {
  private static final Set<String> LEAVE_IT_OPEN = Set.of("UNAVAILABLE", "INTERNAL");

  /** These say what the log holds under an id, and not what became of one try. */
  private static final Set<String> ABOUT_EVERY_TRY =
      Set.of(
          "ID_CONFLICT",
          "CANCELLED",
          "TOO_LATE",
          "INSTRUCTION_MISMATCH",
          "EXPIRED",
          "OVERLOADED_UNTIL_DEADLINE");

  private boolean isRaised;

  void raise() {
    isRaised = true;
  }

  /** Takes note of the failure of a try that reached a node, or may have. */
  void note(ProblemException failure) {
    isRaised |= LEAVE_IT_OPEN.contains(failure.code());
  }

  /** Returns the error of the whole call, given that of its last try. */
  RuntimeException explain(RuntimeException last, Message request) {
    return isRaised ? inDoubt(last, request) : last;
  }

  /** Does the same for one of many calls, whose failure is a value. */
  Problem explainAsProblem(RuntimeException last, Message request) {
    return explain(last, request) instanceof ProblemException failure
        ? failure.problem()
        : ProblemException.unavailable("The call met " + last).problem();
  }

  private static ProblemException inDoubt(RuntimeException last, Message request) {
    Problem problem =
        ProblemException.unavailable(
                "The outcome is not known, as a try may have taken effect. The last met " + last)
            .problem();
    if (last instanceof ProblemException failure
        && (LEAVE_IT_OPEN.contains(failure.code()) || ABOUT_EVERY_TRY.contains(failure.code()))) {
      problem = failure.problem();
    }
    String message = problem.getMessage() + " The request has " + Fields.subject(request) + ".";
    return new ProblemException(problem.toBuilder().setMessage(message).build(), last);
  }
}
