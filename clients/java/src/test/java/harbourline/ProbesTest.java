package harbourline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ProbesTest {
  private static final class Case {
    private final Probes probes;
    private final long[] offsets;
    private int current;
    private Duration now = Duration.ZERO;

    Case(int count) {
      probes = new Probes(count);
      offsets = new long[count];
    }

    private Optional<Probes.Answer> answer(int replica, String pattern, int turn) {
      String[] words = pattern.split(",");
      String word = words[turn % words.length];
      if (word.equals("-")) {
        return Optional.empty();
      }
      offsets[replica] += word.endsWith("=") ? 0 : 1;
      Duration lag = Duration.ofMillis(Long.parseLong(word.replace("=", "")));
      return Optional.of(new Probes.Answer(Duration.ZERO, lag, offsets[replica]));
    }

    private void probe(List<String> patterns, int rounds) {
      for (int turn = 0; turn < rounds; turn++) {
        List<Optional<Probes.Answer>> answers = new ArrayList<>();
        for (String pattern : patterns) {
          answers.add(answer(answers.size(), pattern, turn));
        }
        now = now.plusMillis(50);
        current = probes.add(now, answers, current);
      }
    }

    String take(String step, List<String> patterns) {
      switch (step) {
        case "fail" -> current = (current + 1) % offsets.length;
        case "look" ->
            current = Probes.look(offsets.length, current, it -> answer(it, patterns.get(it), 0));
        default -> probe(patterns, Integer.parseInt(step));
      }
      String stuck =
          probes.stuck().stream().sorted().map(it -> " " + it).collect(Collectors.joining());
      return current + (stuck.isEmpty() ? "" : " stuck" + stuck);
    }
  }

  @Test
  void theCasesThatAllLibrariesShareHold() throws IOException {
    int steps = 0;
    for (String paragraph : Files.readString(Path.of("../choosing-a-replica.txt")).split("\n\n")) {
      Case taken = null;
      for (String line : paragraph.lines().filter(it -> !it.startsWith("#")).toList()) {
        String[] halves = line.split(" -> ");
        List<String> words = List.of(halves[0].replace(":", "").split(" "));
        List<String> patterns = words.subList(1, words.size());
        taken = taken == null ? new Case(patterns.size()) : taken;
        assertEquals(halves[1], taken.take(words.get(0), patterns), line + " in\n" + paragraph);
        steps++;
      }
    }
    assertTrue(steps > 30);
  }
}
