package harbourline;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.tomlj.Toml;
import org.tomlj.TomlInvalidTypeException;
import org.tomlj.TomlParseResult;

/**
 * All that a client needs to reach its node.
 *
 * @param endpoints the {@code HOST:PORT} of each replica of one participant, in order of preference
 * @param authority the certificate of the authority that vouches for the API
 * @param serverName what a certificate must name before the token is sent to its holder
 * @param party the party for which a request speaks if it names none, or an empty string
 * @param token is asked at each try, on the caller's thread, so it can renew a token
 * @param ticket what {@link #withTicket} describes, or an empty string
 */
public record Profile(
    List<String> endpoints,
    Path authority,
    String serverName,
    String party,
    Supplier<String> token,
    String ticket) {

  /** Checks the ticket. */
  public Profile {
    if (!ticket.matches("(\\p{XDigit}{16})?")) {
      throw ProblemException.badProfile("a ticket has 16 hexadecimal digits");
    }
  }

  /** Makes a profile without a ticket. */
  public Profile(
      List<String> endpoints,
      Path authority,
      String serverName,
      String party,
      Supplier<String> token) {
    this(endpoints, authority, serverName, party, token, "");
  }

  /** Reads a profile as {@code harbourline init} writes it. */
  public static Profile load(Path file) {
    TomlParseResult toml = Toml.parse(readText(file));
    if (toml.hasErrors()) {
      // The whole error would quote the file, which holds secrets.
      throw ProblemException.badProfile(
          file + " is not TOML at " + toml.errors().get(0).position());
    }
    for (String key : List.of("endpoints", "authority", "token")) {
      if (!toml.contains(key)) {
        throw ProblemException.badProfile(file + " has no `" + key + "`");
      }
    }
    try {
      String token = toml.getString("token");
      return new Profile(
          toml.getArray("endpoints").toList().stream().map(Object::toString).toList(),
          file.resolveSibling(toml.getString("authority")),
          toml.getString("server_name", () -> serverNameOfMember(toml)),
          toml.getString("party", () -> ""),
          () -> token,
          toml.getString("ticket", () -> ""));
    } catch (TomlInvalidTypeException error) {
      throw ProblemException.badProfile(file + ": " + error.getMessage());
    }
  }

  /** Returns the same profile with another source of tokens, such as your identity provider. */
  public Profile withToken(Supplier<String> token) {
    return new Profile(endpoints, authority, serverName, party, token, ticket);
  }

  /**
   * Returns the same profile with the operator's ticket. Once the log has been resumed, a change
   * fails with {@code LOG_RESUMED} without it. Send through a client that has it only what you have
   * decided since the loss.
   */
  public Profile withTicket(String ticket) {
    return new Profile(endpoints, authority, serverName, party, token, ticket);
  }

  private static String serverNameOfMember(TomlParseResult toml) {
    for (String key : List.of("participant", "party")) {
      if (toml.contains(key)) {
        return key + "-" + toml.getString(key) + "-api.harbourline.invalid";
      }
    }
    throw ProblemException.badProfile("it names no `participant`");
  }

  /** Reads a file in UTF-8, or in the encoding that its byte order mark names. */
  static String readText(Path file) {
    ByteOrderMark[] marks = {ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE};
    try (var input = BOMInputStream.builder().setPath(file).setByteOrderMarks(marks).get()) {
      return IOUtils.toString(
          input, Objects.requireNonNullElse(input.getBOMCharsetName(), "UTF-8"));
    } catch (IOException error) {
      throw ProblemException.badProfile(error.toString());
    }
  }
}
