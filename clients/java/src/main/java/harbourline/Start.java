package harbourline;

import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.GetOffsetRequest;
import java.util.concurrent.TimeUnit;

/**
 * How far the log had surely come when a call began. A node's clock is a lower bound on the log's
 * time, and an answer's way back only makes the call seem older. So the latest reckoning is best.
 */
final class Start {
  /** So many reads make up for one whose answer was slow. */
  static final int CLOSER_READS = 4;

  private final Calls calls;
  private final GetOffsetRequest request;
  private final long began;
  private long offset;

  Start(Calls calls, boolean countsWithHolds) {
    this.calls = calls;
    request =
        GetOffsetRequest.newBuilder()
            .setBeforeChange(countsWithHolds)
            .setBeforeOrdinaryChange(!countsWithHolds)
            .build();
    offset = calls.seen().get();
    began = System.nanoTime();
  }

  /** Asks a node so many times more, and returns the latest reckoning so far. */
  long reckon(int reads) {
    for (int read = 0; read < reads; read++) {
      var answer = calls.read(LedgerGrpc.getGetOffsetMethod(), request);
      long ageUs = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - began);
      offset = Math.max(offset, Math.min(answer.getOffset(), answer.getNow() - ageUs));
    }
    return offset;
  }
}
