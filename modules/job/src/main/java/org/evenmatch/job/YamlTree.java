package org.evenmatch.job;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/**
 * Typed reading of YAML nodes. A wrong node is noted as a mistake and read as empty, so that
 * reading can go on. A null node is an absent one.
 */
final class YamlTree {
  static final int MAX_CHARACTERS = 250_000;
  static final int MAX_ENTRIES = 250;

  private static final int MAX_DEPTH = 16;
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d{1,100}(\\.\\d{0,100})?|\\.\\d{1,100})([eE][-+]?\\d{1,3})?");

  private final ValidationErrors errors;

  YamlTree(ValidationErrors errors) {
    this.errors = errors;
  }

  /** The document's root. Text that is not YAML is refused at its first error. */
  Node root(String yaml) {
    if (yaml.length() > MAX_CHARACTERS) {
      throw Failure.badInput("the job file is longer than " + MAX_CHARACTERS + " characters");
    }
    LoadSettings settings =
        LoadSettings.builder()
            .setSchema(new CoreSchema())
            .setMaxAliasesForCollections(MAX_ENTRIES)
            // The parser fails on a character whose two halves lie in different buffers.
            .setBufferSize(yaml.length() + 1)
            .build();
    try {
      checkShape(yaml, new Parse(settings).parseString(yaml));
      return new Compose(settings)
          .composeString(yaml)
          .orElseThrow(() -> Failure.badInput("the job file is empty"));
    } catch (MarkedYamlEngineException e) {
      String context =
          e.getContext() == null || e.getContext().isEmpty()
              ? ""
              : e.getContext()
                  + e.getContextMark().map(mark -> " at line " + (mark.getLine() + 1)).orElse("")
                  + ", ";
      errors.add(e.getProblemMark(), "not valid YAML: " + context + e.getProblem());
    } catch (ReaderException e) {
      int line =
          1
              + (int)
                  yaml.chars().takeWhile(c -> c != e.getCodePoint()).filter(c -> c == '\n').count();
      errors.add(
          line,
          "the character U+%04X is not allowed; save the file as UTF-8 text"
              .formatted(e.getCodePoint()));
    } catch (YamlEngineException e) {
      throw Failure.badInput("the job file is not valid YAML: " + e.getMessage());
    }
    throw errors.failure(yaml);
  }

  /**
   * The composer overflows its stack on deep nesting, never ends on a merge of itself, and doubles
   * keys that are lists or mappings with each merge.
   */
  private void checkShape(String yaml, Iterable<Event> events) {
    Deque<Open> open = new ArrayDeque<>();
    Set<Optional<Anchor>> collections = new HashSet<>();
    Optional<Mark> reached = Optional.empty();
    try {
      for (Event event : events) {
        reached = event.getEndMark();
        checkShape(event, open, collections);
        if (errors.any()) {
          throw errors.failure(yaml);
        }
      }
    } catch (IllegalArgumentException e) {
      errors.add(reached, "not valid YAML: an escape names no character");
      throw errors.failure(yaml);
    }
  }

  private void checkShape(Event event, Deque<Open> open, Set<Optional<Anchor>> collections) {
    if (event instanceof CollectionEndEvent) {
      open.pop();
    }
    if (!(event instanceof NodeEvent node)) {
      return;
    }
    boolean key = !open.isEmpty() && open.getFirst().nextIsKey();
    Optional<Anchor> anchor = node.getAnchor();
    if (node instanceof CollectionStartEvent) {
      open.push(new Open(anchor, node instanceof MappingStartEvent));
      collections.add(anchor);
    } else if (node instanceof ScalarEvent) {
      collections.remove(anchor);
    }
    if (open.size() > MAX_DEPTH) {
      errors.add(event.getStartMark(), "nested more than " + MAX_DEPTH + " deep");
    } else if (node instanceof AliasEvent && open.stream().anyMatch(o -> o.anchor.equals(anchor))) {
      errors.add(event.getStartMark(), "an alias refers to something that contains it");
    } else if (key && collections.contains(anchor)) {
      errors.add(event.getStartMark(), "a key must be a name, but is a list or a mapping");
    }
  }

  /** A list or a mapping that has begun and not ended. */
  private static final class Open {
    private final Optional<Anchor> anchor;
    private final boolean mapping;
    private int entries;

    Open(Optional<Anchor> anchor, boolean mapping) {
      this.anchor = anchor;
      this.mapping = mapping;
    }

    boolean nextIsKey() {
      return mapping && entries++ % 2 == 0;
    }
  }

  /** A mapping's values by key. Only the allowed keys may appear, or any if that is null. */
  Map<String, Node> mapping(
      @Nullable Node node, String what, @Nullable List<String> allowed, String... required) {
    if (!(node instanceof MappingNode mapping)) {
      wrong(node, what, "a mapping of keys to values");
      return new LinkedHashMap<>();
    }
    Map<String, Node> values = byKey(limit(mapping, what, mapping.getValue()), what, allowed);
    for (String key : required) {
      if (!values.containsKey(key)) {
        errors.add(mapping, what + " needs '" + key + "'");
      }
    }
    return values;
  }

  /** The values by key of a mapping whose size the caller limits. */
  Map<String, Node> longMapping(MappingNode mapping, String what) {
    return byKey(mapping.getValue(), what, null);
  }

  private Map<String, Node> byKey(
      List<NodeTuple> entries, String what, @Nullable List<String> allowed) {
    Map<String, Node> values = new LinkedHashMap<>();
    for (NodeTuple entry : entries) {
      String key = text(entry.getKeyNode(), "a key");
      if (key == null) {
        continue;
      }
      if (allowed != null && !allowed.contains(key)) {
        errors.add(
            entry.getKeyNode(),
            "unknown key "
                + ValidationErrors.quote(key)
                + " in "
                + what
                + ValidationErrors.suggest(key, allowed));
      } else if (values.putIfAbsent(key, entry.getValueNode()) != null) {
        errors.add(entry.getKeyNode(), ValidationErrors.quote(key) + " appears twice in " + what);
      }
    }
    return values;
  }

  List<Node> list(@Nullable Node node, String what, String expected) {
    if (node instanceof SequenceNode sequence) {
      return limit(sequence, what, sequence.getValue());
    }
    wrong(node, what, expected);
    return List.of();
  }

  List<Node> nonEmptyList(@Nullable Node node, String what, String expected) {
    if (node instanceof SequenceNode sequence && sequence.getValue().isEmpty()) {
      errors.add(node, what + " must not be empty");
    }
    return list(node, what, expected);
  }

  List<Node> oneOrMore(@Nullable Node node, String what) {
    return node instanceof ScalarNode
        ? List.of(node)
        : nonEmptyList(node, what, "a name or a list of names");
  }

  /** Any scalar as it was typed, so that a field may be named 020. */
  @Nullable String text(@Nullable Node node, String what) {
    if (node instanceof ScalarNode scalar && !scalar.getValue().isEmpty()) {
      return scalar.getValue();
    }
    wrong(node, what, "a name");
    return null;
  }

  /** An exact number that passes the test, or else zero. */
  BigDecimal decimal(
      @Nullable Node node, String what, String expected, Predicate<BigDecimal> test) {
    if (node instanceof ScalarNode scalar
        && scalar.isPlain()
        && NUMBER.matcher(scalar.getValue()).matches()) {
      BigDecimal value = new BigDecimal(scalar.getValue());
      if (test.test(value)) {
        return value;
      }
    }
    wrong(node, what, expected);
    return BigDecimal.ZERO;
  }

  double number(@Nullable Node node, String what) {
    return decimal(node, what, "a finite number", value -> Double.isFinite(value.doubleValue()))
        .doubleValue();
  }

  int wholeNumber(@Nullable Node node, String what, int least) {
    int most = 1_000_000;
    return decimal(
            node,
            what,
            "a whole number from " + least + " to " + most,
            value ->
                value.stripTrailingZeros().scale() <= 0
                    && value.doubleValue() >= least
                    && value.doubleValue() <= most)
        .intValue();
  }

  /** True or false, and false if absent. */
  boolean flag(@Nullable Node node, String what) {
    if (node instanceof ScalarNode scalar && node.getTag().equals(Tag.BOOL)) {
      return Boolean.parseBoolean(scalar.getValue());
    }
    wrong(node, what, "true or false");
    return false;
  }

  void requireTrue(Node node, String what) {
    if (!(node instanceof ScalarNode scalar
        && node.getTag().equals(Tag.BOOL)
        && Boolean.parseBoolean(scalar.getValue()))) {
      wrong(node, what, "true");
    }
  }

  /** Treats a key without a value as absent. */
  static @Nullable Node unlessEmpty(@Nullable Node node) {
    return node == null || node.getTag().equals(Tag.NULL) ? null : node;
  }

  private <T> List<T> limit(Node node, String what, List<T> entries) {
    if (entries.size() > MAX_ENTRIES) {
      errors.add(node, what + " has more than " + MAX_ENTRIES + " entries");
      return List.of();
    }
    return entries;
  }

  private void wrong(@Nullable Node node, String what, String expected) {
    if (node != null) {
      errors.add(node, what + " must be " + expected + ", but is " + describe(node));
    }
  }

  private static String describe(Node node) {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue().isEmpty()
          ? "empty"
          : (scalar.isPlain() ? "" : "the quoted text ")
              + ValidationErrors.quote(scalar.getValue());
    }
    return node instanceof SequenceNode ? "a list" : "a mapping";
  }
}
