package harbourline;

import com.google.protobuf.Message;
import harbourline.v1.LedgerOuterClass.AccountStatus;
import harbourline.v1.LedgerOuterClass.AmendInstructionRequest;
import harbourline.v1.LedgerOuterClass.AmendOfferRequest;
import harbourline.v1.LedgerOuterClass.CancelInstructionRequest;
import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.Hold;
import harbourline.v1.LedgerOuterClass.SetAccountRequest;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;

/** What a change takes along on every try, so that the log can decide on it. */
final class Ties {
  private Ties() {}

  /** Gives a change an id and says what it follows, where its caller has left those open. */
  static <Q extends Message> Q tie(Q request, LongSupplier asOf) {
    Q tied = request;
    if (Fields.has(tied, "change_id") && !Fields.isSet(tied, "change_id")) {
      tied = Fields.with(tied, "change_id", UUID.randomUUID().toString());
    }
    return needsAsOf(tied) ? Fields.with(tied, "as_of", asOf.getAsLong()) : tied;
  }

  /** Nothing may delay or refuse a revocation, a freeze, or a hold that changes nothing else. */
  static boolean needsAsOf(Message request) {
    if (!Fields.has(request, "as_of")
        || Fields.isSet(request, "as_of")
        || Fields.isSet(request, "if_revision")) {
      return false;
    }
    if (request instanceof SetAccountRequest setting) {
      return setting.getState() == AccountStatus.State.STATE_OPEN;
    }
    return request instanceof SetMandatesRequest change
        ? change.getGrantCount() > 0
        : Fields.hasSettleBy(request)
            || Fields.isSet(request, "priority")
            || !has(request, Hold.HOLD_ON);
  }

  /** Says whether a change may take consent back. The read before it then has the same quota. */
  static boolean countsWithHolds(Message change) {
    if (!Fields.has(change, "as_of")) {
      return change instanceof CancelOfferRequest || change instanceof CancelInstructionRequest;
    }
    return has(change, Hold.HOLD_ON)
        || Fields.hasSettleBy(change) && !has(change, Hold.HOLD_OFF);
  }

  private static boolean has(Message change, Hold hold) {
    return Fields.has(change, "hold")
        && Fields.get(change, "hold").equals(hold.getValueDescriptor());
  }

  /** Names the instruction or offer of which a change takes a revision. It is empty for others. */
  static List<String> subjectOf(Message change) {
    if (change instanceof AmendInstructionRequest it) {
      return List.of(it.getParty(), it.getCoordinator(), it.getTradeId());
    }
    if (change instanceof AmendOfferRequest it) {
      return List.of(it.getParty(), it.getReference());
    }
    if (change instanceof CancelOfferRequest it) {
      return List.of(it.getParty(), it.getReference());
    }
    return List.of();
  }
}
