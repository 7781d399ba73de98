package harbourline;

import com.google.protobuf.Message;
import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.AmendInstructionRequest;
import harbourline.v1.LedgerOuterClass.AmendOfferRequest;
import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.GetInstructionRequest;
import harbourline.v1.LedgerOuterClass.GetOfferRequest;
import harbourline.v1.LedgerOuterClass.Hold;
import harbourline.v1.LedgerOuterClass.ListMandatesRequest;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** What a change takes along on every try, so that the log can decide on it. */
final class Ties {
  private Ties() {}

  /** Gives a change an id and says what it follows, where its caller has left those open. */
  static <Q extends Message> Q tie(Calls calls, Q request) {
    Q tied = request;
    if (Fields.has(tied, "change_id") && !Fields.isSet(tied, "change_id")) {
      tied = Fields.with(tied, "change_id", UUID.randomUUID().toString());
    }
    if (tied instanceof SetMandatesRequest it && it.getGrantCount() > 0 && it.getAsOf() == 0) {
      return Fields.with(tied, "as_of", offsetBefore(calls, it.getGrantor()));
    }
    return needsRevision(tied) ? Fields.with(tied, "if_revision", revision(calls, tied)) : tied;
  }

  /** A hold that names no deadline needs none, since nothing may delay or refuse it. */
  static boolean needsRevision(Message request) {
    return Fields.has(request, "if_revision")
        && !Fields.isSet(request, "if_revision")
        && (Fields.isSet(request, "settle_by") || !isHold(request));
  }

  static boolean isHold(Message amendment) {
    return Fields.get(amendment, "hold").equals(Hold.HOLD_ON.getValueDescriptor());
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

  private static int revision(Calls calls, Message amendment) {
    try {
      return amendment instanceof AmendOfferRequest ofOffer
          ? revisionOfOffer(calls, ofOffer)
          : revisionOfInstruction(calls, (AmendInstructionRequest) amendment);
    } catch (ProblemException failure) {
      // It may be on its way to the log.
      if (Set.of("UNKNOWN_INSTRUCTION", "UNKNOWN_OFFER").contains(failure.code())) {
        return 0;
      }
      throw failure;
    }
  }

  /** For an amendment that needs a revision. The read of that counts against the same quota. */
  private static boolean countsWithHolds(Message amendment) {
    return Fields.isSet(amendment, "settle_by")
        && !Fields.get(amendment, "hold").equals(Hold.HOLD_OFF.getValueDescriptor());
  }

  private static int revisionOfOffer(Calls calls, AmendOfferRequest amendment) {
    GetOfferRequest request =
        GetOfferRequest.newBuilder()
            .setParty(amendment.getParty())
            .setReference(amendment.getReference())
            .setBeforeChange(countsWithHolds(amendment))
            .setBeforeOrdinaryChange(!countsWithHolds(amendment))
            .build();
    return read(calls, LedgerGrpc.getGetOfferMethod(), request).getRevision();
  }

  private static int revisionOfInstruction(Calls calls, AmendInstructionRequest amendment) {
    GetInstructionRequest request =
        GetInstructionRequest.newBuilder()
            .setParty(amendment.getParty())
            .setCoordinator(amendment.getCoordinator())
            .setTradeId(amendment.getTradeId())
            .setBeforeChange(countsWithHolds(amendment))
            .setBeforeOrdinaryChange(!countsWithHolds(amendment))
            .build();
    return read(calls, LedgerGrpc.getGetInstructionMethod(), request).getRevision();
  }

  private static long offsetBefore(Calls calls, String grantor) {
    ListMandatesRequest request =
        ListMandatesRequest.newBuilder()
            .setGrantor(grantor)
            .setGrantee(grantor)
            .setBeforeChange(true)
            .build();
    try {
      return read(calls, LedgerGrpc.getListMandatesMethod(), request).getOffset();
    } catch (ProblemException failure) {
      // The change itself will be denied too, unless the node is of a release that has no as_of.
      if (failure.code().equals("PERMISSION_DENIED")) {
        return 0;
      }
      throw failure;
    }
  }

  private static <Q extends Message, A extends Message> A read(
      Calls calls, MethodDescriptor<Q, A> method, Q request) {
    return calls.persist(method, request, Need.NONE, new Doubt());
  }
}
