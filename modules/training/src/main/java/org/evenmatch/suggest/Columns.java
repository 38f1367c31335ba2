package org.evenmatch.suggest;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** Decides which columns a job compares, and notes why it leaves out the others. */
final class Columns {
  static final String HOLDS_IDS = "it holds the ids";

  private static final int MOST_COMPARED = 14;
  private static final int MOST_PROFILED = 24;
  private static final int INSPECTED_ROWS = 2000;

  /** Columns of different sources are taken for one if their words' counts have this cosine. */
  private static final double ALIKE = 0.4;

  private static final int LARGE_GROUP = 25;
  private static final double LEAST_COARSE_BITS = 3;

  private static final Pattern NOT_IN_NAME = Pattern.compile("[^\\p{L}\\p{Nd}]+");

  /** By column, why it is not compared. */
  final Map<String, String> leftOut = new LinkedHashMap<>();

  final List<String> warnings;

  /** In the order of the table. */
  final List<Feature> features = new ArrayList<>();

  /** For a column such as a postcode, one such as a town that it implies. */
  private final Map<Feature, Feature> coarser = new HashMap<>();

  /** A derived field's name is one of these, a dot and a suffix. */
  private final Set<String> stems = new HashSet<>();

  private final List<String> names;

  Columns(SampleTable table, List<String> names, List<String> profiled, boolean link) {
    this.names = names;
    List<String> others = new ArrayList<>(profiled);
    profiled.stream()
        .filter(column -> holdsTheIds(table, column))
        .forEach(column -> leftOut.put(column, HOLDS_IDS));
    others.removeAll(leftOut.keySet());
    if (names.size() > profiled.size()) {
      leftOut.put(
          names.get(profiled.size()),
          "it and all later ones are past the limit of " + profiled.size() + " columns");
    }
    List<DraftField> raws = aligned(table, others, link).stream().map(this::raw).toList();
    List<KnownValues> cleaned =
        Parallel.compute(raws, Suggester.THREADS, raw -> KnownValues.of(table, raw, raws));
    warnings = cleaned.stream().flatMap(each -> each.warnings().stream()).toList();
    List<FeatureBuilder> builders = new ArrayList<>();
    for (FeatureBuilder builder :
        Parallel.compute(
            cleaned, Suggester.THREADS, each -> new FeatureBuilder(table, each.known()))) {
      if (builder.profile().filled < Math.max(2, table.rows() / 200)) {
        leave(builder.columns(), "it is nearly empty");
      } else if (builder.profile().chance() > 0.9) {
        leave(builder.columns(), "nearly all its values are the same");
      } else {
        builders.add(builder);
      }
    }
    if (!builders.stream().allMatch(FeatureBuilder::isLongText)) {
      builders.stream()
          .filter(FeatureBuilder::isLongText)
          .forEach(
              builder -> leave(builder.columns(), "long texts say little beside shorter columns"));
      builders.removeIf(FeatureBuilder::isLongText);
    }
    features.addAll(Parallel.compute(builders, Suggester.THREADS, FeatureBuilder::build));
    keepBest(MOST_PROFILED);
    leaveRepeats(table);
    features.forEach(feature -> findCoarser(table, feature));
  }

  private static boolean holdsTheIds(SampleTable table, String column) {
    Column values = table.column(column);
    return IntStream.range(0, table.rows())
        .allMatch(
            row ->
                values.count(row) == 1
                    && (":" + table.sample.ids().text(row))
                        .endsWith(":" + values.texts(row).getFirst()));
  }

  /** Leaves out what tells least, until a job can compare the rest. */
  void keepComparable() {
    keepBest(MOST_COMPARED);
    while (features.stream().mapToDouble(Feature::outcomes).reduce(1, (a, b) -> a * b)
        >= (double) ScoreModel.MAX_OUTCOMES) {
      keepBest(features.size() - 1);
    }
  }

  /** The features, in which a column is compared only where the one that implies it differs. */
  List<Feature> compared() {
    List<Feature> compared = new ArrayList<>(features);
    for (Feature fine : features) {
      Feature coarse = coarser.get(fine);
      if (coarse != null && compared.remove(coarse)) {
        compared.set(compared.indexOf(fine), fine.orElse(coarse));
      }
    }
    return compared;
  }

  /** A key that all records share. */
  DraftField everyRecord() {
    return raw(List.of(JobSpec.ID)).then("any", "present");
  }

  void leave(Feature feature, String reason) {
    features.remove(feature);
    leave(feature.columns(), reason);
  }

  private void leave(List<String> columns, String reason) {
    columns.forEach(column -> leftOut.put(column, reason));
  }

  private void keepBest(int most) {
    features.stream()
        .sorted(Comparator.comparingDouble(feature -> -feature.bits()))
        .skip(most)
        .toList()
        .forEach(feature -> leave(feature, "the other columns tell more"));
  }

  private DraftField raw(List<String> columns) {
    String wanted =
        Text.first(NOT_IN_NAME.matcher(columns.getFirst()).replaceAll(" ").strip(), 24).strip();
    wanted = wanted.isEmpty() ? "column" : wanted.replace(' ', '_');
    String stem = wanted;
    for (int number = 2; isTaken(stem); number++) {
      stem = "c" + number + "_" + wanted;
    }
    stems.add(stem);
    return new DraftField(stem, columns, null, List.of());
  }

  /** Whether a field that is named after this stem could hide another. */
  private boolean isTaken(String stem) {
    return stems.contains(stem) || names.stream().anyMatch(name -> name.startsWith(stem + "."));
  }

  /** Groups the columns that hold the same under other names in different sources. */
  private List<List<String>> aligned(SampleTable table, List<String> columns, boolean link) {
    record Group(List<String> columns, BitSet sources) {}
    List<Group> groups = new ArrayList<>();
    for (String column : columns) {
      BitSet sources = new BitSet();
      Column values = table.column(column);
      IntStream.range(0, table.rows())
          .filter(row -> values.count(row) > 0)
          .forEach(row -> sources.set(table.sample.sources()[row] + 1));
      groups.add(new Group(new ArrayList<>(List.of(column)), sources));
    }
    record Likeness(Group one, Group other, double cosine) {}
    List<Likeness> alike = new ArrayList<>();
    Map<String, Map<String, Long>> words = new LinkedHashMap<>();
    for (int a = 0; a < groups.size(); a++) {
      for (int b = a + 1; b < groups.size(); b++) {
        if (!groups.get(a).sources().intersects(groups.get(b).sources())) {
          double cosine =
              cosine(
                  words.computeIfAbsent(columns.get(a), column -> words(table, column)),
                  words.computeIfAbsent(columns.get(b), column -> words(table, column)));
          alike.add(new Likeness(groups.get(a), groups.get(b), cosine));
        }
      }
    }
    alike.sort(Comparator.comparingDouble(pair -> -pair.cosine()));
    for (Likeness pair : alike) {
      if (pair.cosine() >= ALIKE
          && !pair.one().columns().isEmpty()
          && !pair.one().sources().intersects(pair.other().sources())) {
        pair.one().columns().addAll(pair.other().columns());
        pair.one().sources().or(pair.other().sources());
        pair.other().columns().clear();
      }
    }
    List<List<String>> aligned = new ArrayList<>();
    for (Group group : groups) {
      if (link && group.sources().cardinality() == 1) {
        leave(group.columns(), "only one source has it");
      } else if (!group.columns().isEmpty()) {
        aligned.add(List.copyOf(group.columns()));
      }
    }
    return aligned;
  }

  private static Map<String, Long> words(SampleTable table, String column) {
    Column values =
        table.values(FeatureBuilder.plain(new DraftField("", List.of(column), null, List.of())));
    return IntStream.range(0, Math.min(values.values(), 10 * INSPECTED_ROWS))
        .mapToObj(values::text)
        .flatMap(Text::words)
        .collect(Collectors.groupingBy(word -> word, Collectors.counting()));
  }

  /** Of the counts' roots, so that a few frequent words do not decide. */
  private static double cosine(Map<String, Long> one, Map<String, Long> other) {
    double shared =
        one.entrySet().stream()
            .mapToDouble(
                word -> Math.sqrt((double) word.getValue() * other.getOrDefault(word.getKey(), 0L)))
            .sum();
    return shared / Math.sqrt(1 + total(one) * total(other));
  }

  private static double total(Map<String, Long> counts) {
    return counts.values().stream().mapToDouble(count -> count).sum();
  }

  /**
   * Two columns that mostly agree together would count twice. Only large groups of equal values
   * tell, as duplicates agree in all columns.
   */
  private void findCoarser(SampleTable table, Feature fine) {
    SampleTable.Hashes own = table.hashes(fine.whole());
    Map<Long, List<Integer>> groups =
        IntStream.range(0, table.rows())
            .filter(own::has)
            .boxed()
            .collect(Collectors.groupingBy(row -> own.values()[own.starts()[row]]));
    // A comparison is void where its own field is missing.
    if (IntStream.range(0, table.rows()).filter(own::has).count() < 0.9 * table.rows()) {
      return;
    }
    features.stream()
        .filter(other -> other.bits() < fine.bits() && other.bits() > LEAST_COARSE_BITS)
        .filter(
            other ->
                !coarser.containsValue(other)
                    && !coarser.containsKey(other)
                    && !coarser.containsValue(fine))
        .filter(other -> implied(table.hashes(other.whole()), groups.values(), table.rows()))
        .max(Comparator.comparingDouble(Feature::bits))
        .ifPresent(other -> coarser.put(fine, other));
  }

  private static boolean implied(
      SampleTable.Hashes values, Collection<List<Integer>> groups, int rows) {
    int compared = 0;
    int agreeing = 0;
    for (List<Integer> group : groups) {
      for (int member = 1; member < group.size() && group.size() >= LARGE_GROUP; member++) {
        int one = group.get(member - 1);
        int other = group.get(member);
        compared += values.has(one) && values.has(other) ? 1 : 0;
        agreeing += values.shared(one, other) ? 1 : 0;
      }
    }
    return compared > rows / 4 && agreeing > compared / 2;
  }

  /** A copy of another column, or one that is made of others, would count twice. */
  private void leaveRepeats(SampleTable table) {
    Map<Feature, List<Set<String>>> words = new LinkedHashMap<>();
    for (Feature feature : features) {
      Column values = table.values(feature.plain());
      words.put(
          feature,
          IntStream.range(0, Math.min(table.rows(), INSPECTED_ROWS))
              .mapToObj(
                  row ->
                      values.texts(row).stream().flatMap(Text::words).collect(Collectors.toSet()))
              .toList());
    }
    words.forEach(
        (feature, own) -> {
          List<String> parts = new ArrayList<>();
          for (Feature other : List.copyOf(features)) {
            List<Set<String>> theirs = words.getOrDefault(other, own);
            if (other.equals(feature) || !features.contains(feature)) {
              continue;
            }
            if (share(theirs, own, Set::equals) > 0.95 && share(own, theirs, Set::equals) > 0.95) {
              leave(other, "it repeats " + YamlText.scalar(feature.columns().getFirst()));
            } else if (other.kind() != Feature.Kind.CATEGORY
                && share(theirs, own, (part, whole) -> whole.containsAll(part)) > 0.8
                && share(theirs, own, Set::equals) < 0.5) {
              parts.add(other.columns().getFirst());
            }
          }
          if (parts.size() > 1 && madeOf(own, words, parts)) {
            leave(feature, "it is made of " + YamlText.list(parts));
          }
        });
  }

  /** Whether most of a column's words are in these other columns. */
  private static boolean madeOf(
      List<Set<String>> own, Map<Feature, List<Set<String>>> words, List<String> parts) {
    List<List<Set<String>>> ofParts =
        words.entrySet().stream()
            .filter(entry -> parts.contains(entry.getKey().columns().getFirst()))
            .map(Map.Entry::getValue)
            .toList();
    return IntStream.range(0, own.size())
            .flatMap(
                row ->
                    own.get(row).stream()
                        .mapToInt(
                            word ->
                                ofParts.stream().anyMatch(part -> part.get(row).contains(word))
                                    ? 1
                                    : 0))
            .average()
            .orElse(0)
        > 0.7;
  }

  /** Among the rows that have the first column, the share in which a test of both holds. */
  private static double share(
      List<Set<String>> one, List<Set<String>> other, BiPredicate<Set<String>, Set<String>> test) {
    return IntStream.range(0, one.size())
        .filter(row -> !one.get(row).isEmpty())
        .map(row -> test.test(one.get(row), other.get(row)) ? 1 : 0)
        .average()
        .orElse(0);
  }
}
