package org.evenmatch.dataset.write;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.read.ReplacedSources;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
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

  /** Whether the lowest or highest id of a batch has its source's prefix twice. */
  public static boolean mayBeExport(Batch batch) {
    IdRange ids = batch.ids();
    if (batch.source() == null || ids == null) {
      return false;
    }
    IdRange doubled = IdRange.ofSource(batch.source() + ":" + batch.source());
    return doubled.overlaps(IdRange.of(ids.first())) || doubled.overlaps(IdRange.of(ids.last()));
  }

  /**
   * The refusal of a batch whose ids were written as an export has them, or null. Only stored
   * records show that, as the ids of a source named urn may well start with urn:.
   */
  public static @Nullable String refusalOfExport(FileSource files, Batch batch, Snapshot before) {
    String prefix = batch.source() + ":";
    List<String> doubled =
        Stream.concat(
                batch.segments().stream()
                    .limit(1)
                    .map(segment -> segment.read(files, _ -> false).ids())
                    .flatMap(ids -> IntStream.range(0, ids.rows()).mapToObj(ids::text)),
                Optional.ofNullable(batch.ids()).stream()
                    .flatMap(ids -> Stream.of(ids.first(), ids.last()))
                    .map(id -> new String(id, StandardCharsets.UTF_8)))
            .filter(id -> id.startsWith(prefix + prefix))
            .limit(SAMPLED_IDS)
            .toList();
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
