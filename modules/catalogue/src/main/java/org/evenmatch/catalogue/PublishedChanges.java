package org.evenmatch.catalogue;

import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * The records that differ between two publications, in their entity id or their content. A change
 * that was taken back is none. So an entity's members, or their content, differ exactly if some
 * change names the entity.
 *
 * @param all the later publication's records, if all count as new
 */
public record PublishedChanges(List<Step> steps, LayeredTable all) {
  /** What the reads of all steps take together. */
  private static final int READ_BYTES = 2 << 20;

  private static final int READS_AT_ONCE = 8;

  /** The changes of one publication in between. */
  public record Step(SortedTable rows, boolean reversed) {
    public static Step of(FileSource files, PublicationInfo publication) {
      return new Step(publication.readChanges(files).rows(), publication.reversed());
    }

    RowCursor read(FileSource files, HashSpan span, int readBytes) {
      RowCursor stored = rows.read(files, span, readBytes);
      return !reversed
          ? stored
          : new RowCursor() {
            @Override
            protected @Nullable KeyedRow fetch() {
              KeyedRow row = stored.take();
              return row == null ? null : RecordChange.of(row).reversed().row();
            }
          };
    }
  }

  /**
   * Throws NOT_FOUND for an unknown or trimmed publication.
   *
   * @param since zero for the time before the first publication
   */
  public static PublishedChanges between(
      FileSource files, Catalogue catalogue, long since, long until) {
    int end = catalogue.indexOf(until) + 1;
    if (since == 0) {
      return new PublishedChanges(
          List.of(), PublishedEntities.open(files, catalogue.edition(until)).records());
    }
    int first = catalogue.indexOf(since) + 1;
    if (first > end) {
      throw Failure.badInput("publication " + since + " comes after publication " + until);
    }
    return new PublishedChanges(
        Parallel.map(
            catalogue.publications().subList(first, end),
            READS_AT_ONCE,
            each -> Step.of(files, each)),
        LayeredTable.EMPTY);
  }

  /** Only the files that may hold changes of a span. */
  public PublishedChanges within(HashSpan span) {
    return new PublishedChanges(
        steps.stream().map(step -> new Step(step.rows().within(span), step.reversed())).toList(),
        all.within(span));
  }

  /** The rows that reading all changes takes. */
  public long storedRows() {
    return all.base().rows()
        + all.overlayRows()
        + steps.stream().mapToLong(step -> step.rows().rows()).sum();
  }

  /** Gives the changes of a span's records, always in the same order. */
  public void forEach(FileSource files, HashSpan span, Consumer<RecordChange> changes) {
    all.read(files, span)
        .forEach(
            row ->
                changes.accept(
                    new RecordChange(row.key(), null, RecordEntry.of(row).entity(), null)));
    RecordChange.combine(
        steps.stream().map(step -> step.read(files, span, READ_BYTES / steps.size())).toList(),
        changes);
  }
}
