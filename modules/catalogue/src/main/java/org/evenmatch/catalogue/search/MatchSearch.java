package org.evenmatch.catalogue.search;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.analysis.Key;
import org.evenmatch.base.Failure;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.catalogue.index.IndexUnit;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** The pairs that the published job would find between new records and the published ones. */
public final class MatchSearch {
  private static final int MOST_MATCHES = 250_000;

  /** The new records are held as read, as chosen, and as normalized in slices and whole. */
  private static final int COPIES_OF_RECORDS = 4;

  private static final int BYTES_PER_KEY = 160;
  private static final int BYTES_PER_MATCH = 48;

  private record Found(int record, String id, double score, Segment segment, int row) {}

  private MatchSearch() {}

  /**
   * Writes the matches in the order of the new records, and the best of each first. Any refusal or
   * warning comes before the first byte. The stream stays open.
   *
   * @param minScore null for the job's threshold
   */
  public static void write(
      PublishedRecords published,
      NewRecords records,
      @Nullable Double minScore,
      TableFormat format,
      OutputStream out,
      Consumer<String> warning) {
    try (WorkingMemory memory = new WorkingMemory("matching so many records at once")) {
      memory.add(COPIES_OF_RECORDS * records.bytes());
      write(published, records, minScore, memory, format, out, warning);
    }
  }

  private static void write(
      PublishedRecords published,
      NewRecords records,
      @Nullable Double minScore,
      WorkingMemory memory,
      TableFormat format,
      OutputStream out,
      Consumer<String> warning) {
    JobSpec job = published.rules().job();
    List<RecordChunk> chunks = records.live();
    requireFields(job, chunks);
    List<String> ids = records.ids();
    LinkedSources sources = LinkedSources.of(job, published.snapshot());
    NewRecordScorer scorer = new NewRecordScorer(job, chunks, ids, sources);
    memory.add((long) BYTES_PER_KEY * scorer.keys().size());
    List<Found> matches =
        matches(published, scorer, Objects.requireNonNullElse(minScore, job.threshold()), memory);
    if (scorer.undated() > 0) {
      warning.accept(job.undatedWarning(scorer.undated(), ids.size()));
    }
    RowWriter rows = format.open(List.of("id", "match_id", "entity_id"), "score", out);
    for (Found match : matches) {
      rows.text(ids.get(match.record()));
      rows.text(match.id());
      rows.text(published.entityOf(match.id()));
      rows.number(match.score());
      rows.endRow();
    }
    rows.finish();
  }

  /** A file with other headings would seem to match nothing. */
  private static void requireFields(JobSpec job, List<RecordChunk> chunks) {
    Set<String> read = job.loadedFields();
    if (!chunks.isEmpty()
        && !read.contains(JobSpec.ID)
        && chunks.stream().allMatch(chunk -> Collections.disjoint(chunk.fields().keySet(), read))) {
      throw Failure.badInput(
          "the records have none of the fields that the published job reads: "
              + String.join(", ", new TreeSet<>(read)));
    }
  }

  private static List<Found> matches(
      PublishedRecords published, NewRecordScorer scorer, double minScore, WorkingMemory memory) {
    List<Found> matches = new ArrayList<>();
    published.visit(
        candidates(published, scorer.keys()),
        (segment, found) -> {
          Map<Integer, String> ids = new HashMap<>();
          scorer.score(
              found.chunk(),
              (record, row, score) -> {
                if (score >= minScore) {
                  if (matches.size() == MOST_MATCHES) {
                    throw NewRecords.tooMuch(MOST_MATCHES, "pairs that reach the lowest score");
                  }
                  int idBytes =
                      ids.containsKey(row) ? 0 : BYTES_PER_MATCH + found.ids().length(row);
                  memory.add(BYTES_PER_MATCH + idBytes);
                  String id = ids.computeIfAbsent(row, found.ids()::text);
                  matches.add(new Found(record, id, score, segment, found.rows()[row]));
                }
              });
          return true;
        });
    BiPredicate<Segment, Integer> live =
        published.liveAmong(matches.stream().map(Found::id).distinct().toList());
    matches.removeIf(match -> !live.test(match.segment(), match.row()));
    matches.sort(
        Comparator.comparingInt(Found::record)
            .thenComparingDouble(match -> -match.score())
            .thenComparing(Found::id));
    return matches;
  }

  /** Searches that give every published record with one of the keys, and a few other rows. */
  private static List<SegmentSearch> candidates(PublishedRecords published, Set<Key> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    PublishedRules rules = published.rules();
    List<String> fields = List.copyOf(rules.job().loadedFields());
    long[] lows = keys.stream().mapToLong(Key::low).sorted().toArray();
    Function<IndexUnit, int[]> rowsOf =
        rules
            .index()
            .rowsWithAny(
                IndexUnit.termsOfKeys(rules.hashesOf(keys), rules.complete()), published.holders());
    List<SegmentSearch> searches = new ArrayList<>();
    for (Segment segment : published.segments()) {
      IndexUnit unit = rules.indexedKeysOf(segment);
      int[] rows = unit == null ? null : rowsOf.apply(unit);
      if (rows == null) {
        searches.add(new SegmentSearch.WithKeys(segment, fields, rules.jobFile(), lows));
      } else if (rows.length > 0) {
        searches.add(new SegmentSearch.At(segment, fields, rows));
      }
    }
    return searches;
  }
}
