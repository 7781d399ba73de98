package harbourline;

import static harbourline.Cluster.DIR;
import static harbourline.Cluster.assertFails;
import static harbourline.Cluster.at;
import static harbourline.Cluster.follow;
import static harbourline.Cluster.harbourline;
import static harbourline.Cluster.profile;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.apache.commons.io.ByteOrderMark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ProfileTest {
  @Test
  void tokenIsNotSentToAnotherMembersApi() {
    Profile own = profile("bank-a");
    String wrong = profile("registrar").endpoints().get(0);
    try (Client misled = new Client(at(own, wrong));
        Client spared = new Client(at(own, wrong, own.endpoints().get(0)))) {
      // Had the token been sent, the answer would be UNAUTHENTICATED.
      assertFails("INVALID_PROFILE", misled::getOffset);
      assertFails("INVALID_PROFILE", () -> follow(misled, 0).findFirst());
      assertEquals(List.of("bank-a"), spared.getAccess().getActList());
    }
  }

  @Test
  void streamWithWrongTokenFailsAtOnce() {
    try (Client neighbour =
            new Client(profile("bank-b").withToken(profile("pension-fund").token()));
        Client stranger = new Client(profile("bank-b").withToken(profile("bank-a").token()))) {
      assertFails("PERMISSION_DENIED", () -> follow(neighbour, 0).findFirst());
      assertFails("UNAUTHENTICATED", () -> follow(stranger, 0).findFirst());
    }
  }

  @Test
  void streamOutlivesItsTokenIfItCanGetAnother() throws GeneralSecurityException {
    String secret = Profile.readText(DIR.resolve("nodes/custodian/keys/token.key")).strip();
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(HexFormat.of().parseHex(secret), mac.getAlgorithm()));
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    AtomicInteger issued = new AtomicInteger();
    Supplier<String> briefToken =
        () -> {
          issued.incrementAndGet();
          String claims =
              "{'iss':'harbourline','aud':'harbourline.v1.Ledger','read':'all','act':[],'exp':%d}";
          String signed =
              Stream.of("{'alg':'HS256'}", claims.formatted(System.currentTimeMillis() / 1000 + 8))
                  .map(
                      part ->
                          base64.encodeToString(
                              part.replace('\'', '"').getBytes(StandardCharsets.UTF_8)))
                  .collect(Collectors.joining("."));
          return signed
              + "."
              + base64.encodeToString(mac.doFinal(signed.getBytes(StandardCharsets.UTF_8)));
        };
    try (Client reader = new Client(profile("bank-b").withToken(briefToken));
        var batches = follow(reader, 0)) {
      assertTrue(batches.anyMatch(batch -> issued.get() > 1));
    }
  }

  @Test
  void profileFromAfterRotationTrustsOnlyTheNewKeys() {
    Profile old = profile("registrar");
    harbourline("govern rotate-keys registrar");
    Profile renewed = profile("registrar");
    Profile mixed =
        new Profile(
            old.endpoints(), renewed.authority(), old.serverName(), old.party(), old.token());
    try (Client client = new Client(renewed);
        Client misled = new Client(mixed)) {
      assertTrue(client.getOffset().getOffset() > 0);
      assertFails("INVALID_PROFILE", misled::getOffset);
    }
  }

  @Test
  void filesAreReadHoweverTheyWereSavedAndErrorsQuoteNoSecret() throws IOException {
    Path saved = DIR.resolve("clients/saved.toml");
    Path authority = DIR.resolve("clients/saved.pem");
    String text =
        Files.readString(DIR.resolve("clients/bank-a.toml")).replace("authority.pem", "saved.pem");
    String certificate = "Zürich\n" + Files.readString(profile("bank-a").authority());
    for (Charset encoding :
        List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      Files.writeString(saved, ByteOrderMark.UTF_BOM + text.replace("\n", "\r\n"), encoding);
      Files.writeString(
          authority, ByteOrderMark.UTF_BOM + certificate.replace("\n", "\r\n"), encoding);
      try (Client client = Client.fromProfile(saved)) {
        assertTrue(client.getOffset().getOffset() > 0);
      }
    }
    Files.writeString(authority, "");
    assertFails("INVALID_PROFILE", () -> Client.fromProfile(saved));
    for (String broken :
        List.of(
            "token = \"canary",
            "token = canary",
            "token = [\"canary\"]\nendpoints = 1\nauthority = 1",
            "")) {
      Files.writeString(saved, broken);
      assertFalse(
          assertFails("INVALID_PROFILE", () -> Profile.load(saved))
              .getMessage()
              .contains("canary"));
    }
  }
}
