package org.evenmatch.job;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Text;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.Node;

/** Collects what is wrong with a job file, to report it all at once in line order. */
final class ValidationErrors {
  private static final int MAX_SHOWN = 100;
  private static final int MAX_QUOTED = 60;
  private static final int MAX_CHOICES = 30;

  private record ValidationError(int line, String message) {}

  private final Set<ValidationError> found = new LinkedHashSet<>();

  void add(Node node, String message) {
    add(node.getStartMark(), message);
  }

  void add(Optional<Mark> mark, String message) {
    add(mark.map(Mark::getLine).orElse(0) + 1, message);
  }

  void add(int line, String message) {
    found.add(new ValidationError(line, message));
  }

  boolean any() {
    return !found.isEmpty();
  }

  /** Lists the mistakes, and what in the file's text may be their unseen cause. */
  Failure failure(String yaml) {
    String lines =
        found.stream()
            .sorted(Comparator.comparingInt(ValidationError::line))
            .limit(MAX_SHOWN)
            .map(error -> "\n  line " + error.line() + ": " + error.message())
            .collect(Collectors.joining());
    return Failure.badInput(
        "the job file has "
            + found.size()
            + (found.size() == 1 ? " mistake:" : " mistakes:")
            + lines
            + (found.size() > MAX_SHOWN ? "\n  ..." : "")
            + OddSpaces.noteOn(yaml).map(note -> "\n" + note).orElse(""));
  }

  /** Shortens a user's text and keeps it on one line. */
  static String quote(String text) {
    return "'"
        + shorten(text).replaceAll("\\p{Cc}", "?")
        + (text.length() > MAX_QUOTED ? "...'" : "'");
  }

  /** Ends a message about an unknown name with the nearest known one, or else with all of them. */
  static String suggest(String name, Collection<String> known) {
    List<String> choices = known.stream().sorted().toList();
    return choices.stream()
        .min(Comparator.comparingInt(choice -> SimilarNames.slips(name, choice)))
        .filter(
            nearest -> SimilarNames.slips(name, nearest) <= Math.min(name.length(), MAX_QUOTED) / 3)
        .map(nearest -> "; did you mean " + quote(nearest) + "?")
        .orElseGet(
            () ->
                choices.stream()
                    .limit(MAX_CHOICES)
                    .map(ValidationErrors::quote)
                    .collect(
                        Collectors.joining(
                            ", ", "; choose from ", choices.size() > MAX_CHOICES ? ", ..." : "")));
  }

  private static String shorten(String text) {
    return Text.first(text, MAX_QUOTED);
  }
}
