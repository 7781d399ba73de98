package harbourline.v1;

import com.google.protobuf.AbstractMessage;
import com.google.protobuf.Descriptors.FieldDescriptor;
import harbourline.v1.LedgerOuterClass.Leg;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps memos out of {@code toString}, which protobuf has made final. That prints what {@code
 * getAllFields} returns, so the build has a leg's go through here. JSON, comparison and an explicit
 * {@code TextFormat} use the same method and must lose nothing, so only the caller tells.
 */
final class Memos {
  private Memos() {}

  static Map<FieldDescriptor, Object> hideFromToString(Map<FieldDescriptor, Object> fields) {
    FieldDescriptor memo = Leg.getDescriptor().findFieldByNumber(Leg.MEMO_FIELD_NUMBER);
    if (!fields.containsKey(memo)
        || StackWalker.getInstance().walk(frames -> frames.noneMatch(Memos::isToString))) {
      return fields;
    }
    Map<FieldDescriptor, Object> shown = new TreeMap<>(fields);
    shown.put(memo, "[hidden]");
    return shown;
  }

  private static boolean isToString(StackWalker.StackFrame frame) {
    return frame.getClassName().startsWith(AbstractMessage.class.getName())
        && frame.getMethodName().equals("toString");
  }
}
