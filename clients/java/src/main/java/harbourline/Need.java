package harbourline;

import com.google.protobuf.Message;
import java.util.Comparator;
import java.util.Map;

/**
 * A field that a request has, and the format of the first release that knows it.
 *
 * <p>Invariant: no node is sent a field of the caller's that it would pass over. Nodes refuse
 * unknown fields from format 6 on, so the lists here end with that format.
 */
record Need(String field, int format) {
  static final Need NONE = new Need("", 4);

  /** These give the last field that a release knows, of each request that has grown since. */
  private static final Map<String, Integer> LAST_OF_FORMAT_4 =
      Map.of(
          "SubmitRequest", 5,
          "InstructRequest", 9,
          "CoordinateRequest", 6,
          "FollowUpdatesRequest", 4,
          "GetBalancesRequest", 4,
          "ListMandatesRequest", 3,
          "GetRegistryRequest", 1,
          "GetPublicKeysRequest", 0);

  private static final Map<String, Integer> LAST_OF_FORMAT_5 =
      Map.ofEntries(
          Map.entry("SubmitRequest", 6),
          Map.entry("SubmitSealedRequest", 3),
          Map.entry("InstructRequest", 14),
          Map.entry("CoordinateRequest", 7),
          Map.entry("GetOfferRequest", 3),
          Map.entry("AmendOfferRequest", 7),
          Map.entry("CancelOfferRequest", 3),
          Map.entry("ListInstructionsRequest", 5),
          Map.entry("GetInstructionRequest", 4),
          Map.entry("AmendInstructionRequest", 7),
          Map.entry("SetMandatesRequest", 5),
          Map.entry("ListMandatesRequest", 4),
          Map.entry("GetRegistryRequest", 9));

  static Need of(Message request) {
    String name = request.getDescriptorForType().getName();
    return request.getAllFields().keySet().stream()
        .map(it -> new Need(it.getName(), formatOf(name, it.getNumber())))
        .max(Comparator.comparingInt(Need::format))
        .orElse(NONE);
  }

  private static int formatOf(String request, int field) {
    if (field > LAST_OF_FORMAT_5.getOrDefault(request, field)) {
      return 6;
    }
    return field > LAST_OF_FORMAT_4.getOrDefault(request, field) ? 5 : 4;
  }

  ProblemException refusal() {
    return ProblemException.of(
        "INVALID_REQUEST",
        "The node's release would pass over `%s`, so the call was not sent to it.".formatted(field)
            + " Upgrade the node to a release of format %d or later.".formatted(format));
  }
}
