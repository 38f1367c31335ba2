package org.evenmatch.match;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileSink;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.PairBatch;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;

/**
 * Small untidy catalogs: skewed, overlapping, list-valued and missing keys, replaced and deleted
 * rows.
 */
public final class RandomCatalog {
  public static final String JOB =
      """
      dataset: catalog
      blocking: %s
      prior: -3.1
      compare:
        - field: title
          levels: [{exact: true, weight: 9}, {jaro_winkler: 0.9, weight: 4.3}, {token_jaccard: 0.5, weight: 1}]
          else: -5
        - field: tags
          levels: [{exact: true, weight: 2.2}, {levenshtein: 1, weight: 0.7}]
        - field: year
          levels: [{within: 0, weight: 2}, {within: 1.5, weight: 0.1}]
          else: -4
      """;

  private static final List<List<String>> ALL_RULES =
      List.of(
          List.of("author"),
          List.of("tags"),
          List.of("place", "author"),
          List.of("place"),
          List.of("tags", "year"));
  private static final List<String> FIELDS = List.of("title", "author", "place", "tags", "year");
  private static final List<String> WORDS =
      List.of("collected", "works", "poems", "poem", "война", "мир", "紅樓夢", "𝔘nicode", "of");

  private final Random random;
  private final List<List<String>> rules = new ArrayList<>();
  private final List<RecordChunk> batches = new ArrayList<>();
  private final Map<String, Map<String, List<String>>> live = new HashMap<>();

  private String derived = "";
  private String notes = "";
  private int sources;

  public RandomCatalog(long seed, int records) {
    random = new Random(new SplittableRandom(seed).nextLong());
    rules.addAll(ALL_RULES);
    Collections.shuffle(rules, random);
    rules.subList(1 + random.nextInt(4), rules.size()).clear();
    int keyRange = 2 + random.nextInt(records);
    boolean sorted = random.nextBoolean();
    for (int batch = 1 + random.nextInt(3); batch > 0; batch--) {
      addBatch(records, keyRange, sorted);
    }
  }

  /** Adds a first rule whose keys spell the beginning of one compared field, and all of another. */
  RandomCatalog blockOnTitleStart() {
    rules.addFirst(List.of("start", "author", "year"));
    derived = "fields: {start: {from: title, normalize: [{prefix: 6}]}}";
    for (Map<String, List<String>> record : live.values()) {
      record.put(
          "start",
          record.get("title").stream()
              .map(title -> Arrays.toString(title.codePoints().limit(6).toArray()))
              .toList());
    }
    return this;
  }

  /** Blocks on all rules, and compares a note so long that keys go first. */
  RandomCatalog addLongNotes() {
    ALL_RULES.stream().filter(rule -> !rules.contains(rule)).forEach(rules::add);
    notes = "  - {field: note, levels: [{exact: true, weight: 1}]}\n";
    Map<String, List<String>> noteOf = new HashMap<>();
    batches.replaceAll(
        chunk -> {
          List<List<String>> column = new ArrayList<>();
          for (int row = 0; row < chunk.rows(); row++) {
            List<String> note = noteOf.computeIfAbsent(chunk.ids().text(row), _ -> note(random));
            column.add(chunk.deletions().get(row) ? List.of() : note);
          }
          Map<String, Column> fields = new LinkedHashMap<>(chunk.fields());
          fields.put("note", Column.of(column));
          return new RecordChunk(chunk.ids(), fields, chunk.deletions());
        });
    live.forEach((id, record) -> record.put("note", noteOf.get(id)));
    return this;
  }

  /** Links across so many sources, of which the first is the largest. Some records have none. */
  RandomCatalog linkAcross(int count) {
    sources = count;
    Map<String, String> renamed = new HashMap<>();
    UnaryOperator<String> rename =
        id ->
            renamed.computeIfAbsent(
                id, _ -> (random.nextInt(30) == 0 ? "urn" : "s" + skewed(count)) + ":" + id);
    batches.replaceAll(
        chunk ->
            new RecordChunk(
                Column.of(
                    IntStream.range(0, chunk.rows())
                        .mapToObj(row -> List.of(rename.apply(chunk.ids().text(row))))
                        .toList()),
                chunk.fields(),
                chunk.deletions()));
    List.copyOf(live.keySet()).forEach(id -> live.put(rename.apply(id), live.remove(id)));
    return this;
  }

  /** A long text that no code can shorten much. One in four is the same. */
  public static List<String> note(Random random) {
    Random letters = random.nextInt(4) == 0 ? new Random(0) : random;
    return List.of(new String(letters.ints(1500, 'a', 'z').toArray(), 0, 1500));
  }

  public String job() {
    return JOB.formatted(rules) + notes + derived + (sources > 0 ? "\nlink: across_sources" : "");
  }

  public Snapshot store(FileSink sink, Path scratch) {
    List<Batch> stored = new ArrayList<>();
    for (RecordChunk chunk : batches) {
      try (BatchWriter writer = new BatchWriter(sink, scratch, 1)) {
        writer.accept(chunk);
        stored.add(writer.finish(null, false));
      }
    }
    for (int source = 0; source < sources; source++) {
      try (BatchWriter writer = new BatchWriter(sink, scratch, 1)) {
        stored.add(writer.finish("s" + source, false));
      }
    }
    return new Snapshot(stored);
  }

  public List<String> ids() {
    return live.keySet().stream().sorted().toList();
  }

  /** Every pair as "left right score", by comparing each record with each other. */
  public List<String> bruteForce() {
    ScoreModel model = JobFile.parse(job()).model();
    ReferenceScorer scorer = new ReferenceScorer(model);
    Outcomes outcomes = new Outcomes(model);
    List<String> ids = ids();
    Column[] columns =
        model.fields().stream()
            .map(field -> Column.of(ids.stream().map(id -> live.get(id).get(field)).toList()))
            .toArray(Column[]::new);
    List<String> pairs = new ArrayList<>();
    for (int left = 0; left < ids.size(); left++) {
      String source = ids.get(left).substring(0, ids.get(left).indexOf(':') + 1);
      for (int right = left + 1; right < ids.size(); right++) {
        if (!(source.startsWith("s") && ids.get(right).startsWith(source))
            && shareKey(live.get(ids.get(left)), live.get(ids.get(right)))) {
          pairs.add(
              ids.get(left)
                  + " "
                  + ids.get(right)
                  + " "
                  + outcomes.score(scorer.outcome(columns, left, columns, right)));
        }
      }
    }
    Collections.sort(pairs);
    return pairs;
  }

  public static void describe(PairBatch batch, List<String> pairs) {
    for (int i = 0; i < batch.size(); i++) {
      pairs.add(
          batch.ids().text(batch.left()[i])
              + " "
              + batch.ids().text(batch.right()[i])
              + " "
              + batch.scores()[i]);
    }
  }

  private boolean shareKey(Map<String, List<String>> one, Map<String, List<String>> other) {
    return rules.stream()
        .anyMatch(
            rule ->
                rule.stream()
                    .noneMatch(field -> Collections.disjoint(one.get(field), other.get(field))));
  }

  private void addBatch(int records, int keyRange, boolean sorted) {
    List<Map<String, List<String>>> rows =
        Stream.generate(() -> record(keyRange))
            .limit(records * 2L / 3 + 1)
            .collect(Collectors.toList());
    if (sorted) {
      rows.sort(Comparator.comparing(row -> row.get("author").toString()));
    }
    List<List<String>> ids = new ArrayList<>();
    BitSet deletions = new BitSet();
    for (int row = 0; row < rows.size(); row++) {
      String id = "r" + random.nextInt(records);
      ids.add(List.of(id));
      if (random.nextInt(20) == 0) {
        deletions.set(row);
        rows.get(row).replaceAll((_, _) -> List.of());
        live.remove(id);
      } else {
        live.put(id, rows.get(row));
      }
    }
    Map<String, Column> fields = new LinkedHashMap<>();
    FIELDS.forEach(
        field -> fields.put(field, Column.of(rows.stream().map(row -> row.get(field)).toList())));
    batches.add(new RecordChunk(Column.of(ids), fields, deletions));
  }

  private Map<String, List<String>> record(int keyRange) {
    int author = skewed(keyRange);
    Map<String, List<String>> record = new HashMap<>();
    record.put(
        "title",
        sometimes(
            Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
                .limit(1 + random.nextInt(3))
                .collect(Collectors.joining(" "))));
    record.put("author", sometimes("a" + author));
    record.put("place", sometimes("p" + (random.nextInt(10) == 0 ? skewed(keyRange) : author)));
    record.put(
        "tags",
        Stream.generate(() -> "t" + skewed(keyRange)).limit(random.nextInt(4)).distinct().toList());
    record.put("year", sometimes(random.nextInt(20) == 0 ? "n.d." : "199" + random.nextInt(4)));
    return record;
  }

  private int skewed(int range) {
    return (int) (Math.pow(random.nextDouble(), 5) * range);
  }

  private List<String> sometimes(String value) {
    return random.nextInt(12) == 0 ? List.of() : List.of(value);
  }
}
