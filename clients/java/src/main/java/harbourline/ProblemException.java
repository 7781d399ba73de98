package harbourline;

import harbourline.v1.LedgerOuterClass.Problem;

/** A call has failed. A trade that aborts is no such failure, but an outcome. */
public final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Problem problem;

  ProblemException(Problem problem, Throwable cause) {
    super(problem.getCode() + ": " + problem.getMessage(), cause);
    this.problem = problem;
  }

  static ProblemException of(String code, String message) {
    return new ProblemException(
        Problem.newBuilder().setCode(code).setMessage(message).build(), null);
  }

  static ProblemException unavailable(String message) {
    return retryable("UNAVAILABLE", message);
  }

  static ProblemException retryable(String code, String message) {
    Problem.Builder problem = Problem.newBuilder().setCode(code).setRetryable(true);
    return new ProblemException(problem.setMessage(message).build(), null);
  }

  static ProblemException badProfile(String why) {
    return of("INVALID_PROFILE", "The profile is not usable: " + why);
  }

  /** Says whether the node does not know the call, as one of a later release might. */
  boolean isUnknownCall() {
    return problem.getMessage().contains("This node does not know that call");
  }

  /** Returns the stable code, which docs/integrate/errors.md explains. */
  public String code() {
    return problem.getCode();
  }

  /** Returns all that is known of the failure, such as whether a retry can help. */
  public Problem problem() {
    return problem;
  }
}
