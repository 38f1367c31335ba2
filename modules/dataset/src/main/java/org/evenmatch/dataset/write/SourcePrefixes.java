package org.evenmatch.dataset.write;

import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.ReplacedSources;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A record belongs to the source whose name and a colon begin its id. This keeps one that is loaded
 * without a source from joining a source by chance.
 */
public final class SourcePrefixes {
  private static final int LONGEST_NAMED_ID = 100;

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
}
