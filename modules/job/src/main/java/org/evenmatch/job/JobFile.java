package org.evenmatch.job;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.record.FieldNames;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;

/** Reads a job file. All its mistakes come in one bad-input failure, each with its line. */
public final class JobFile {
  private static final List<String> JOB_KEYS =
      List.of(
          "dataset",
          "optional",
          "fields",
          "blocking",
          "link",
          "oversized",
          "prior",
          "threshold",
          "compare",
          "entities");
  private static final List<String> CONDITIONS =
      List.of(
          "exact",
          "levenshtein",
          "damerau_levenshtein",
          "jaro_winkler",
          "token_jaccard",
          "token_overlap",
          "first_words",
          "within");
  private static final List<String> COMPARISON_KEYS =
      List.of("field", "levels", "else", "fixed", "fixed_else", "may_change");
  private static final List<String> LEVEL_KEYS =
      Stream.concat(CONDITIONS.stream(), Stream.of("weight", "field", "fixed", Rarity.KEY))
          .toList();

  /** A place that names a field which must have been loaded, unless it may be and is derived. */
  private record Reference(Node node, String name, boolean mayBeDerived) {}

  private final ValidationErrors errors = new ValidationErrors();
  private final YamlTree yaml = new YamlTree(errors);
  private final StepReader stepReader = new StepReader(yaml, errors);
  private final List<Reference> references = new ArrayList<>();
  private final List<Rarity> rarities = new ArrayList<>();

  private record Parsed(String text, JobSpec job) {}

  /** Every run and read of a job needs its file again, and cold code takes 10 ms for a long one. */
  private static volatile @Nullable Parsed latest;

  private JobFile() {}

  /** Reads a job without checking that its fields exist. */
  public static JobSpec parse(String text) {
    Parsed parsed = latest;
    if (parsed == null || !parsed.text().equals(text)) {
      parsed = new Parsed(text, new JobFile().read(text, null));
      latest = parsed;
    }
    return parsed.job();
  }

  /** Reads a job for a data set that has these fields. */
  public static JobSpec parse(String text, Set<String> datasetFields) {
    return parse(text, _ -> Optional.of(datasetFields));
  }

  /** Reads a job, given a way to find a data set's fields, or that it does not exist. */
  public static JobSpec parse(
      String text, Function<String, Optional<Set<String>>> fieldsOfDataset) {
    return new JobFile().read(text, fieldsOfDataset);
  }

  private JobSpec read(
      String text, @Nullable Function<String, Optional<Set<String>>> fieldsOfDataset) {
    Node root = yaml.root(text);
    Map<String, Node> job = yaml.mapping(root, "the job", JOB_KEYS, "dataset", "blocking");
    String dataset = yaml.text(job.get("dataset"), "'dataset'");
    Set<String> optional = optional(YamlTree.unlessEmpty(job.get("optional")));
    Map<String, Node> definitions = definitions(YamlTree.unlessEmpty(job.get("fields")));
    Map<String, DerivedField> fields = derivedFields(definitions);
    List<List<String>> blocking = new ArrayList<>();
    Set<Integer> optionalRules = new HashSet<>();
    for (Node rule : yaml.nonEmptyList(job.get("blocking"), "'blocking'", "a list of rules")) {
      Node marked = markedOptional(rule);
      if (marked != null) {
        optionalRules.add(blocking.size());
      }
      blocking.add(rule(marked == null ? rule : marked));
    }
    boolean acrossSources = isSet(job, "link", "across_sources");
    boolean truncates = isSet(job, "oversized", "truncate");
    ScoreModel model = model(job.get("prior"), YamlTree.unlessEmpty(job.get("compare")));
    double threshold = yaml.number(job.get("threshold"), "'threshold'");
    EntityRules entities = entityRules(YamlTree.unlessEmpty(job.get("entities")));
    // Only a new job is checked against its data set; a stored one must still open.
    if (dataset != null && fieldsOfDataset != null) {
      stepReader.checkAsNew();
      fieldsOfDataset
          .apply(dataset)
          .ifPresentOrElse(
              loaded -> checkReferences(loaded, optional, definitions.keySet()),
              () ->
                  errors.add(
                      job.getOrDefault("dataset", root),
                      "there is no data set " + ValidationErrors.quote(dataset)));
    }
    if (errors.any()) {
      throw errors.failure(text);
    }
    rarities.forEach(rare -> fields.put(rare.name(), rare.definition()));
    return new JobSpec(
        Objects.requireNonNull(dataset),
        Collections.unmodifiableMap(fields),
        List.copyOf(blocking),
        Set.copyOf(optional),
        Set.copyOf(optionalRules),
        acrossSources,
        truncates,
        model,
        threshold,
        entities,
        KeyHash.STRONG,
        null);
  }

  /** Whether the job has a key that can have only one value. */
  private boolean isSet(Map<String, Node> job, String key, String only) {
    Node node = job.get(key);
    String value = yaml.text(node, "'" + key + "'");
    if (node != null && value != null && !value.equals(only)) {
      errors.add(
          node,
          "'%s' can only be %s, but is %s".formatted(key, only, ValidationErrors.quote(value)));
    }
    return node != null;
  }

  private EntityRules entityRules(@Nullable Node node) {
    Map<String, Node> rules =
        yaml.mapping(node, "'entities'", List.of("apart_below", "one_per_source"));
    Node apartBelow = rules.get("apart_below");
    return new EntityRules(
        apartBelow == null ? Double.NEGATIVE_INFINITY : yaml.number(apartBelow, "'apart_below'"),
        yaml.flag(rules.get("one_per_source"), "'one_per_source'"));
  }

  /** The loaded fields that the data set may lack. */
  private Set<String> optional(@Nullable Node node) {
    return yaml.list(node, "'optional'", "a list of fields").stream()
        .map(field -> yaml.text(field, "an optional field"))
        .filter(Objects::nonNull)
        .map(FieldNames::canonical)
        .collect(Collectors.toSet());
  }

  private Map<String, Node> definitions(@Nullable Node node) {
    Map<String, Node> definitions = new LinkedHashMap<>();
    yaml.mapping(node, "'fields'", null)
        .forEach(
            (name, definition) -> {
              if (definitions.putIfAbsent(FieldNames.canonical(name), definition) != null) {
                errors.add(
                    definition,
                    ValidationErrors.quote(name) + " appears twice in 'fields'; names ignore case");
              }
            });
    return definitions;
  }

  private Map<String, DerivedField> derivedFields(Map<String, Node> definitions) {
    Map<String, DerivedField> fields = new LinkedHashMap<>();
    int steps = 0;
    for (Map.Entry<String, Node> entry : definitions.entrySet()) {
      String name = entry.getKey();
      String what = "the field " + ValidationErrors.quote(name);
      Map<String, Node> definition =
          yaml.mapping(entry.getValue(), what, List.of("from", "join", "normalize"));
      boolean joined = definition.containsKey("join");
      if (joined == definition.containsKey("from") && entry.getValue() instanceof MappingNode) {
        errors.add(
            entry.getValue(), what + " needs 'from' or 'join'" + (joined ? ", not both" : ""));
      }
      String key = joined ? "join" : "from";
      List<DerivedField.Step> normalizers =
          yaml.list(definition.get("normalize"), "'normalize'", "a list such as [fold]").stream()
              .flatMap(stepReader::read)
              .toList();
      List<String> from =
          yaml.oneOrMore(definition.get(key), "'" + key + "'").stream()
              .map(source -> reference(source, "'" + key + "'", name))
              .toList();
      fields.put(name, new DerivedField(from, joined, normalizers));
      if (steps <= YamlTree.MAX_ENTRIES && steps + normalizers.size() > YamlTree.MAX_ENTRIES) {
        errors.add(
            entry.getValue(), "the job has more than " + YamlTree.MAX_ENTRIES + " normalizers");
      }
      steps += normalizers.size();
    }
    definitions.forEach((name, node) -> checkCycle(name, node, fields));
    return fields;
  }

  private void checkCycle(String name, Node node, Map<String, DerivedField> fields) {
    List<String> others =
        Objects.requireNonNull(fields.get(name)).from().stream()
            .filter(from -> !from.equals(name))
            .toList();
    if (DerivedField.closure(others, fields).contains(name)) {
      errors.add(
          node,
          "the field " + ValidationErrors.quote(name) + " derives from itself through a cycle");
    }
  }

  /** The fields of a rule that is written as {@code optional: [isbn]}, or null for any other. */
  private @Nullable Node markedOptional(Node rule) {
    return rule instanceof MappingNode
        ? yaml.mapping(rule, "a blocking rule", List.of("optional")).get("optional")
        : null;
  }

  private List<String> rule(Node node) {
    return yaml.nonEmptyList(node, "a blocking rule", "a list of fields such as [isbn]").stream()
        .map(field -> reference(field, "a rule's field", null))
        .toList();
  }

  private ScoreModel model(@Nullable Node priorNode, @Nullable Node compare) {
    double prior = yaml.number(priorNode, "'prior'");
    List<Comparison> comparisons = new ArrayList<>();
    long outcomes = 1;
    double largestScore = Math.abs(prior);
    for (Node node : yaml.list(compare, "'compare'", "a list of comparisons")) {
      Comparison comparison = comparison(node);
      comparisons.add(comparison);
      if (comparison.levels().size() > Comparison.MAX_LEVELS) {
        errors.add(node, "a comparison has more than " + Comparison.MAX_LEVELS + " levels");
      }
      // Besides reaching a level, a field can differ or be missing.
      int codes = comparison.levels().size() + 2;
      largestScore +=
          comparison.levels().stream()
              .mapToDouble(level -> Math.abs(level.weight()))
              .reduce(Math.abs(comparison.otherwise()), Math::max);
      if (outcomes > ScoreModel.MAX_OUTCOMES / codes) {
        errors.add(
            node,
            "too many comparisons and levels: the product of each comparison's levels plus 2 must be at most 2^62");
        break;
      }
      outcomes *= codes;
      if (Double.isInfinite(largestScore)) {
        errors.add(node, "the weights are so large that a score could overflow");
        largestScore = 0;
      }
    }
    return new ScoreModel(prior, List.copyOf(comparisons));
  }

  private Comparison comparison(Node node) {
    Map<String, Node> comparison =
        yaml.mapping(node, "a comparison", COMPARISON_KEYS, "field", "levels");
    // Only training reads these marks, from the text.
    yaml.flag(comparison.get("fixed"), "'fixed'");
    yaml.flag(comparison.get("fixed_else"), "'fixed_else'");
    yaml.flag(comparison.get("may_change"), "'may_change'");
    String field = reference(comparison.get("field"), "'field'", null);
    return new Comparison(
        field,
        yaml
            .nonEmptyList(
                comparison.get("levels"), "'levels'", "a list such as [{exact: true, weight: 5}]")
            .stream()
            .flatMap(level -> level(level, field))
            .toList(),
        yaml.number(comparison.get("else"), "'else'"));
  }

  private Stream<Comparison.Level> level(Node node, String own) {
    Map<String, Node> level = yaml.mapping(node, "a level", LEVEL_KEYS, "weight");
    double weight = yaml.number(level.remove("weight"), "'weight'");
    yaml.flag(level.remove("fixed"), "'fixed'");
    String field = otherField(level.remove("field"), level.remove(Rarity.KEY), own);
    if (level.size() != 1 && node instanceof MappingNode) {
      errors.add(node, "a level needs exactly one of " + String.join(", ", CONDITIONS));
    }
    return level.entrySet().stream()
        .map(
            entry ->
                new Comparison.Level(condition(entry.getKey(), entry.getValue()), weight, field));
  }

  /** The field that a level tests, or null for its comparison's own. */
  private @Nullable String otherField(@Nullable Node named, @Nullable Node limit, String own) {
    String field = named == null ? null : reference(named, "'field'", null);
    if (limit == null) {
      return field;
    }
    rarities.add(
        new Rarity(
            Objects.requireNonNullElse(field, own),
            yaml.wholeNumber(limit, "'" + Rarity.KEY + "'", 2)));
    return rarities.getLast().name();
  }

  private Condition condition(String key, Node value) {
    String what = "'" + key + "'";
    return switch (key) {
      case "levenshtein" -> new Condition.Levenshtein(yaml.wholeNumber(value, what, 0));
      case "damerau_levenshtein" ->
          new Condition.DamerauLevenshtein(yaml.wholeNumber(value, what, 0));
      case "jaro_winkler" -> new Condition.JaroWinkler(similarity(value, what));
      case "token_jaccard" -> new Condition.TokenJaccard(similarity(value, what));
      case "token_overlap" -> new Condition.TokenOverlap(similarity(value, what));
      case "within" ->
          new Condition.Within(
              yaml.decimal(
                  value, what, "a number of at least 0", distance -> distance.signum() >= 0));
      default -> {
        yaml.requireTrue(value, what);
        yield key.equals("exact") ? new Condition.Exact() : new Condition.FirstWords();
      }
    };
  }

  private double similarity(Node node, String what) {
    return yaml.decimal(
            node,
            what,
            "a number from 0 to 1",
            value -> value.signum() >= 0 && value.compareTo(BigDecimal.ONE) <= 0)
        .doubleValue();
  }

  /** Reads a field's name, within the definition of a derived field or elsewhere. */
  private String reference(@Nullable Node node, String what, @Nullable String defining) {
    String typed = yaml.text(node, what);
    if (node == null || typed == null) {
      return "";
    }
    String name = FieldNames.canonical(typed);
    references.add(new Reference(node, name, !name.equals(defining)));
    return name;
  }

  private void checkReferences(Set<String> loaded, Set<String> optional, Set<String> derived) {
    Set<String> stored = new HashSet<>(loaded);
    stored.addAll(optional);
    stored.add(JobSpec.ID);
    Set<String> all = new HashSet<>(stored);
    all.addAll(derived);
    List<Reference> unknown =
        references.stream()
            .filter(
                reference -> !(reference.mayBeDerived() ? all : stored).contains(reference.name()))
            .toList();
    if (loaded.isEmpty() && !unknown.isEmpty() && !errors.any()) {
      throw Failure.badInput(
          "the data set has no records with fields, so there is nothing to match; load some first");
    }
    unknown.stream()
        .limit(YamlTree.MAX_ENTRIES)
        .forEach(
            reference ->
                errors.add(
                    reference.node(),
                    "the data set has no field "
                        + ValidationErrors.quote(reference.name())
                        + ValidationErrors.suggest(
                            reference.name(), reference.mayBeDerived() ? all : stored)));
  }
}
