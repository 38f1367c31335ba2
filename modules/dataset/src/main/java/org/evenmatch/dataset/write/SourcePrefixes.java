package org.evenmatch.dataset.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.read.ReplacedSources;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * A record belongs to the source whose name and a colon begin its id. This keeps one that is loaded
 * without a source from joining a source by chance, and a source's export from doubling it.
 */
public final class SourcePrefixes {
  private static final int LONGEST_NAMED_ID = 100;
  private static final int SAMPLED_IDS = 100;

  private SourcePrefixes() {}

  /** The sources of some batches to which ids in a range could belong, sorted. */
  public static List<String> within(@Nullable IdRange ids, Stream<Batch> batches) {
    return batches
        .map(Batch::source)
        .filter(Objects::nonNull)
        .distinct()
        .filter(source -> ids != null && ids.overlaps(IdRange.ofSource(source)))
        .sorted()
        .toList();
  }

  /** Throws BAD_INPUT if a batch without a source has a record of one of the sorted sources. */
  public static void checkIds(FileSource files, Batch batch, List<String> sources) {
    ReplacedSources named = new ReplacedSources(sources);
    for (Segment segment : named.any() ? batch.segments() : List.<Segment>of()) {
      OptionalInt row = named.rowsOf(segment, files).findFirst();
      if (row.isPresent()) {
        String id = segment.read(files, _ -> false).ids().text(row.getAsInt());
        throw Failure.badInput(
            ("the id %s would name a record of the source %s; nothing was changed."
                    + " If that is meant, add --prefixed-ids; if not, give these records a --source of their own")
                .formatted(
                    NameRules.shorten(id, LONGEST_NAMED_ID), id.substring(0, id.indexOf(':'))));
      }
    }
  }

  /** Whether a batch is of a source, or has one of its ids. Only an id proves that, no range. */
  public static boolean has(FileSource files, Snapshot snapshot, String source) {
    ReplacedSources named = new ReplacedSources(List.of(source));
    return snapshot.sources().contains(source)
        || snapshot.ofSource(source).batches().stream()
            .filter(batch -> batch.source() == null)
            .flatMap(batch -> batch.segments().stream())
            .anyMatch(segment -> named.rowsOf(segment, files).findAny().isPresent());
  }

  /** Throws BAD_INPUT if the source is new, and live records have ids that start with its name. */
  public static void checkName(FileSource files, String source, List<Batch> before) {
    IdRange ids = IdRange.ofSource(source);
    List<Batch> reaching = before.stream().filter(batch -> batch.overlaps(ids)).toList();
    if (reaching.isEmpty() || before.stream().anyMatch(batch -> source.equals(batch.source()))) {
      return;
    }
    long taken =
        EffectCounter.ofEmptying(files, new Snapshot(reaching), source).count(_ -> {}).removed();
    if (taken > 0) {
      throw Failure.badInput(
          ("the new source %s would take over records that were loaded without a source, as the ids of %d start with '%s:';"
                  + " nothing was changed. If they are its own, add --prefixed-ids; if not, choose another name")
              .formatted(source, taken, source));
    }
  }

  /** A sample of the ids that start with the same prefix twice, as a source's export gets them. */
  static List<String> doubled(Column ids) {
    int prefix = ids.rows() == 0 ? 0 : ids.text(0).indexOf(':') + 1;
    if (prefix == 0) {
      return List.of();
    }
    // A source's name is ASCII, and all ids of its batch start with it.
    byte[] bytes = ids.bytes();
    IntList rows = new IntArrayList();
    for (int row = 0; row < ids.rows(); row++) {
      int second = ids.start(row) + prefix;
      if (ids.length(row) > 2 * prefix
          && bytes[second + prefix - 1] == ':'
          && Arrays.equals(bytes, second - prefix, second, bytes, second, second + prefix)) {
        rows.add(row);
      }
    }
    int count = Math.min(rows.size(), SAMPLED_IDS);
    return IntStream.range(0, count)
        .mapToObj(i -> ids.text(rows.getInt(i * rows.size() / count)))
        .toList();
  }

  /** Unites the chunks' samples. The result does not depend on their order. */
  static final class Sample {
    private final NavigableSet<String> ids =
        new TreeSet<>(Comparator.comparingLong(id -> IdHash.of(id).brief()));

    synchronized void addAll(List<String> more) {
      ids.addAll(more);
      while (ids.size() > SAMPLED_IDS) {
        ids.removeLast();
      }
    }

    synchronized List<String> of(@Nullable String source) {
      String twice = source + ":" + source + ":";
      return ids.stream().filter(id -> source != null && id.startsWith(twice)).sorted().toList();
    }
  }

  /**
   * The refusal of a batch whose ids were written as an export has them, or null. Only stored
   * records show that, as the ids of a source named urn may well start with urn:.
   *
   * @param doubled its {@link BatchWriter#doubledIds}
   */
  public static @Nullable String refusalOfExport(
      FileSource files, List<String> doubled, Snapshot before) {
    String prefix = doubled.getFirst().substring(0, doubled.getFirst().indexOf(':') + 1);
    FileWork.Runner runner = FileWork.Runner.here(files);
    Set<String> live =
        RecordLookup.liveIds(
            runner,
            before,
            doubled.stream().flatMap(id -> Stream.of(id, id.substring(prefix.length()))).toList());
    return doubled.stream()
        .filter(id -> !live.contains(id) && live.contains(id.substring(prefix.length())))
        .findFirst()
        .map(
            id ->
                ("the id %s has its source's prefix already, as in an export, and would become %s; nothing was changed."
                        + " To load such ids as they are, add --prefixed-ids; to delete them, leave out --source")
                    .formatted(
                        NameRules.shorten(id.substring(prefix.length()), LONGEST_NAMED_ID),
                        NameRules.shorten(id, LONGEST_NAMED_ID)))
        .orElse(null);
  }
}
