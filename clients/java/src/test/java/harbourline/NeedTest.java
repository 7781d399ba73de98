package harbourline;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.Message;
import harbourline.v1.LedgerOuterClass.CoordinateRequest;
import harbourline.v1.LedgerOuterClass.GetRegistryRequest;
import harbourline.v1.LedgerOuterClass.InstructRequest;
import harbourline.v1.LedgerOuterClass.ListInstructionsRequest;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.SubmitSealedRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class NeedTest {
  /** Bug 4029. */
  @Test
  void fieldsThatFormatFiveWouldPassOverNeedFormatSix() {
    List<Message> requests =
        List.of(
            SubmitRequest.newBuilder().setCloseIfRefused(true).build(),
            SubmitSealedRequest.newBuilder().setCloseIfRefused(true).build(),
            InstructRequest.newBuilder().setCloseIfRefused(true).build(),
            CoordinateRequest.newBuilder().setCloseIfRefused(true).build(),
            ListInstructionsRequest.newBuilder().setIncludeEnding(true).build(),
            GetRegistryRequest.newBuilder().setBeforeChange(true).build());
    requests.forEach(it -> assertEquals(6, Need.of(it).format(), it.getClass().getName()));
  }
}
