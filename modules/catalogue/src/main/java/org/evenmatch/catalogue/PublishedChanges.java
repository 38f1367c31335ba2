package org.evenmatch.catalogue;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The records that differ between two publications, in their entity id or their content. A change
 * that was taken back is none. So an entity's members, or their content, differ exactly if some
 * change names the entity.
 *
 * @param all if all records count as new, those of an edition. The steps then lead up to that
 *     edition, and are taken back.
 */
public record PublishedChanges(List<Step> steps, @Nullable LayeredTable all) {
  /** What the reads of all steps take together. */
  private static final int READ_BYTES = 2 << 20;

  /**
   * The changes of one or more publications in between.
   *
   * @param numbers if the rows are {@link Labelled}, the publications that count
   */
  public record Step(SortedTable rows, boolean reversed, @Nullable HashSpan numbers) {
    public static Step of(FileSource files, PublicationInfo publication) {
      return new Step(publication.readChanges(files).rows(), publication.reversed(), null);
    }

    static Step of(HistorySegment segment, long first, long last) {
      return segment.reversed() == null
          ? new Step(segment.changes(), false, new HashSpan(first, last))
          : new Step(segment.changes(), segment.reversed(), null);
    }

    /** A record's rows are in the order of time. */
    public RowCursor read(FileSource files, HashSpan span, int readBytes) {
      RowCursor stored = rows.read(files, span, readBytes);
      if (numbers != null) {
        RowCursor wanted = Labelled.within(stored, numbers.first(), numbers.last());
        return RowCursor.of(() -> wanted.stream().map(Labelled::plain).iterator());
      }
      return reversed
          ? RowCursor.of(
              () -> stored.stream().map(row -> RecordChange.of(row).reversed().row()).iterator())
          : stored;
    }
  }

  /**
   * Throws NOT_FOUND for an unknown or trimmed publication.
   *
   * @param since zero for the time before the first publication
   */
  public static PublishedChanges between(
      FileSource files, Catalogue catalogue, long since, long until) {
    PublicationHistory history = catalogue.history(files);
    var _ = history.get(until);
    if (since == 0) {
      Map.Entry<Long, Catalogue.Kept> later =
          Objects.requireNonNull(catalogue.whole().ceilingEntry(until));
      return new PublishedChanges(
          history.steps(until + 1, later.getKey()),
          PublishedEntities.open(files, later.getValue()).records());
    }
    if (history.get(since).number() > until) {
      throw Failure.badInput("publication " + since + " comes after publication " + until);
    }
    return new PublishedChanges(history.steps(since + 1, until), null);
  }

  /** Only the files that may hold changes of a span. */
  public PublishedChanges within(HashSpan span) {
    return new PublishedChanges(
        steps.stream()
            .map(step -> new Step(step.rows.within(span), step.reversed, step.numbers))
            .toList(),
        all == null ? null : all.within(span));
  }

  /** Whether a change may have been taken back by a later one. */
  public boolean maySpanSeveral() {
    return steps.size() > 1 || steps.stream().anyMatch(step -> step.numbers != null);
  }

  /** The rows that reading all changes takes. */
  public long storedRows() {
    return (all == null ? 0 : all.storedRows())
        + steps.stream().mapToLong(step -> step.rows().rows()).sum();
  }

  /** Gives the entities that any step changed, even if a later one took that back. Some repeat. */
  public void forEachEntity(FileSource files, HashSpan span, Consumer<LastingId> entities) {
    for (Step step : steps) {
      step.read(files, span, READ_BYTES).stream()
          .map(RecordChange::of)
          .flatMap(RecordChange::entities)
          .forEach(entities);
    }
  }

  /** Gives the changes of a span's records, always in the same order. */
  public void forEach(FileSource files, HashSpan span, Consumer<RecordChange> changes) {
    Stream<RecordChange> combined =
        RecordChange.combined(
            steps.stream().map(step -> step.read(files, span, READ_BYTES / steps.size())).toList());
    if (all == null) {
      combined.forEach(changes);
      return;
    }
    RowCursor later = RowCursor.of(() -> combined.map(RecordChange::row).iterator());
    RowCursor records = all.read(files, span);
    for (KeyedRow id; (id = RowCursor.first(later, records)) != null; ) {
      KeyedRow change = later.takeAt(id);
      KeyedRow now = records.takeAt(id);
      LastingId entity =
          change == null
              ? RecordEntry.of(Objects.requireNonNull(now)).entity()
              : RecordChange.of(change).before();
      if (entity != null) {
        changes.accept(new RecordChange(id.key(), null, entity, null));
      }
    }
  }
}
