package org.evenmatch.job;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.job.DerivedField.Step;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.ScalarNode;

/** Reads the normalizers of one job file, and checks their arguments. */
final class StepReader {
  private static final int MAX_PATTERN_CHARACTERS = 1_000;

  /** A match takes time in proportion to the compiled pattern, and stack too. */
  private static final int MAX_PATTERN_INSTRUCTIONS = 2_000;

  private static final int MAX_REPLACED_WORDS = 50_000;

  private final YamlTree yaml;
  private final ValidationErrors errors;
  private final List<Runnable> errorsIfNew = new ArrayList<>();
  private long replacedWords;

  StepReader(YamlTree yaml, ValidationErrors errors) {
    this.yaml = yaml;
    this.errors = errors;
  }

  /** Reports the mistakes that earlier releases let pass, and with which a stored job opens. */
  void checkAsNew() {
    errorsIfNew.forEach(Runnable::run);
  }

  Stream<Step> read(Node node) {
    if (node instanceof MappingNode mapping) {
      if (mapping.getValue().size() != 1) {
        errors.add(
            node, "a normalizer must be a name, or one name with a count such as {prefix: 24}");
      }
      return yaml.mapping(node, "a normalizer", null).entrySet().stream()
          .map(entry -> step(node, entry.getKey(), entry.getValue()));
    }
    String name = yaml.text(node, "a normalizer");
    return name == null ? Stream.empty() : Stream.of(step(node, name, null));
  }

  private Step step(Node node, String name, @Nullable Node argument) {
    if (Normalizers.LISTED.containsKey(name)) {
      return new Step(
          name,
          0,
          switch (name) {
            case "extract" -> pattern(node, argument);
            case "replace" -> replacements(node, argument);
            case "date" -> dateFormats(node, argument);
            default -> texts(node, name, argument, "unknown");
          });
    }
    if (Normalizers.COUNTED.containsKey(name)) {
      if (argument == null) {
        errors.add(node, "'%s' needs a count, as in {%s: 24}".formatted(name, name));
      }
      return new Step(name, yaml.wholeNumber(argument, "'" + name + "'", 1));
    }
    if (!Normalizers.PLAIN.containsKey(name)) {
      errors.add(
          node,
          "unknown normalizer "
              + ValidationErrors.quote(name)
              + ValidationErrors.suggest(name, Normalizers.names()));
    } else if (argument != null) {
      errors.add(node, "'" + name + "' takes no value; write just its name");
    }
    return new Step(name, 0);
  }

  private List<String> texts(Node node, String name, @Nullable Node argument, String example) {
    if (argument == null) {
      errors.add(node, "'%s' needs values, as in {%s: [%s]}".formatted(name, name, example));
    }
    return yaml.oneOrMore(argument, "'" + name + "'").stream()
        .map(value -> yaml.text(noteOddSpace(value), "a value of '" + name + "'"))
        .filter(Objects::nonNull)
        .toList();
  }

  /** YAML keeps a no-break space beside an unquoted text, which then equals no value. */
  private Node noteOddSpace(Node node) {
    if (node instanceof ScalarNode scalar
        && scalar.isPlain()
        && OddSpaces.edge(scalar.getValue())) {
      String text = ValidationErrors.quote(scalar.getValue());
      errorsIfNew.add(
          () -> errors.add(node, text + " starts or ends with a space; remove it, or add quotes"));
    }
    return node;
  }

  private List<String> dateFormats(Node node, @Nullable Node argument) {
    List<String> formats = texts(node, "date", argument, "yyyy-MM-dd");
    for (String format : formats) {
      String what = "the date format " + ValidationErrors.quote(format);
      try {
        if (format.length() > MAX_PATTERN_CHARACTERS) {
          errors.add(node, what + " is too long");
        } else if (!new DatePattern(format).namesADay()) {
          errors.add(node, what + " needs a year as yyyy, a month as MM and a day as dd");
        } else if (new DatePattern(format).hasBrokenTime()) {
          errors.add(node, what + " needs its time as in HH:mm:ss, or as in hh:mm a");
        } else if (new DatePattern(format).lacksCentury()) {
          String example = ValidationErrors.quote(format + " from 1930");
          errorsIfNew.add(
              () ->
                  errors.add(
                      node, what + " needs a century; name its first year, as in " + example));
        }
      } catch (IllegalArgumentException e) {
        errors.add(node, what + " is not valid: " + e.getMessage());
      }
    }
    return formats;
  }

  private List<String> pattern(Node node, @Nullable Node argument) {
    if (!(argument instanceof ScalarNode scalar) || scalar.getValue().isEmpty()) {
      errors.add(node, "'extract' needs one pattern in single quotes, as in {extract: '[0-9]+'}");
      return List.of();
    }
    noteOddSpace(scalar);
    String pattern = scalar.getValue();
    String what = "the pattern " + ValidationErrors.quote(pattern);
    try {
      if (pattern.length() > MAX_PATTERN_CHARACTERS
          || Pattern.compile(pattern).programSize() > MAX_PATTERN_INSTRUCTIONS) {
        errors.add(node, what + " is too large; shorten it, or lower its repeat counts");
      }
    } catch (PatternSyntaxException e) {
      errors.add(node, what + " is not valid in RE2: " + e.getDescription());
    }
    return List.of(pattern);
  }

  /** Each word and then its replacement, sorted, as their order in the file means nothing. */
  private List<String> replacements(Node node, @Nullable Node argument) {
    if (!(argument instanceof MappingNode mapping) || mapping.getValue().isEmpty()) {
      errors.add(
          node, "'replace' needs words and their replacements, as in {replace: {bob: robert}}");
      return List.of();
    }
    replacedWords += mapping.getValue().size();
    if (replacedWords > MAX_REPLACED_WORDS) {
      errors.add(node, "the job replaces more than " + MAX_REPLACED_WORDS + " words");
      return List.of();
    }
    Map<String, String> sorted = new TreeMap<>();
    yaml.longMapping(mapping, "'replace'")
        .forEach(
            (word, value) -> {
              String quoted = ValidationErrors.quote(word);
              if (word.codePoints().anyMatch(Text::isSpace)) {
                errors.add(value, "'replace' takes single words, but " + quoted + " has a space");
              } else if (!(value instanceof ScalarNode scalar)) {
                errors.add(value, "the replacement of " + quoted + " must be a text");
              } else {
                boolean drops = YamlTree.unlessEmpty(value) == null;
                sorted.put(word, drops ? "" : Text.strip(scalar.getValue()));
              }
            });
    return sorted.entrySet().stream()
        .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
        .toList();
  }
}
