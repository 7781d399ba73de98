package harbourline;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import harbourline.v1.LedgerOuterClass.ReadAt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and sets the fields that have one name and one meaning in many of the API's messages. */
final class Fields {
  private static final Set<String> SPEAKERS =
      Set.of("party", "submitter", "coordinator", "grantor");

  private Fields() {}

  /** Returns 0 if the message has no such field. */
  static long number(Message message, String name) {
    return has(message, name) ? (Long) get(message, name) : 0;
  }

  static Object get(Message message, String name) {
    return message.getField(field(message, name));
  }

  static boolean has(Message message, String name) {
    return field(message, name) != null;
  }

  static boolean isSet(Message message, String name) {
    return has(message, name) && message.hasField(field(message, name));
  }

  @SuppressWarnings("unchecked") // A message's builder builds that same type.
  static <M extends Message> M with(M message, String name, Object value) {
    return (M) message.toBuilder().setField(field(message, name), value).build();
  }

  /** A request's first field names the party for which it speaks. This fills it, if it is empty. */
  static <Q extends Message> Q spokenFor(String party, Q request) {
    FieldDescriptor first = request.getDescriptorForType().findFieldByNumber(1);
    boolean isOpen =
        first != null && SPEAKERS.contains(first.getName()) && !request.hasField(first);
    return isOpen ? with(request, first.getName(), party) : request;
  }

  /**
   * Asks for an answer from no earlier than this offset, if the request can, and names no exact
   * one.
   */
  static <Q extends Message> Q atLeast(long offset, Q request) {
    if (has(request, "min_offset")) {
      return raised(request, "min_offset", offset);
    }
    if (has(request, "at") && get(request, "at") instanceof ReadAt at && !at.hasExactly()) {
      return with(request, "at", raised(at, "at_least", offset));
    }
    return request;
  }

  /** Returns the offset from which the request wants an answer at the earliest, or 0. */
  static long floor(Message request) {
    return has(request, "at") && get(request, "at") instanceof ReadAt at
        ? at.getAtLeast()
        : number(request, "min_offset");
  }

  /** Says whether the request leaves its expiry to the node, which would give each try another. */
  static boolean lacksDeadline(Message request) {
    return has(request, "expires_at")
        && !isSet(request, "expires_at")
        && !isSet(request, "expires_in_us")
        && !hasSettleBy(request);
  }

  /** Says whether it gives a settle-by time, as an offset, a date or a span. */
  static boolean hasSettleBy(Message request) {
    return Stream.of("settle_by", "settle_by_date", "settle_within_us")
        .anyMatch(name -> isSet(request, name));
  }

  /** Returns what a caller needs in order to find out what became of a request. */
  static String subject(Message request) {
    return Stream.of(
            "reference",
            "event_id",
            "submitter",
            "coordinator",
            "trade_id",
            "change_id",
            "expires_at",
            "settle_by",
            "settle_by_date")
        .filter(name -> isSet(request, name))
        .map(name -> name + "=" + get(request, name))
        .collect(Collectors.joining(", "));
  }

  private static <M extends Message> M raised(M message, String name, long least) {
    return number(message, name) < least ? with(message, name, least) : message;
  }

  private static FieldDescriptor field(Message message, String name) {
    return message.getDescriptorForType().findFieldByName(name);
  }
}
