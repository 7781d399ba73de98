package harbourline;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import harbourline.v1.LedgerOuterClass.Leg;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemosTest {
  private static final Leg LEG = Leg.newBuilder().setInstrument("EUR").setMemo("canary").build();

  @Test
  void noMessageOrBuilderPrintsMemos() {
    SubmitRequest request = SubmitRequest.newBuilder().addLegs(LEG).build();
    for (Object it : List.of(LEG, LEG.toBuilder(), request, request.toBuilder())) {
      assertTrue(it.toString().contains("EUR"));
      assertFalse(it.toString().contains("canary"));
    }
  }

  @Test
  void reflectionAndTheTextFormatKeepIt() {
    assertTrue(LEG.getAllFields().containsValue("canary"));
    assertTrue(TextFormat.printer().printToString(LEG).contains("canary"));
  }
}
