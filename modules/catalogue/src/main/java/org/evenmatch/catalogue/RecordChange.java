package org.evenmatch.catalogue;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.MergedRows;
import org.evenmatch.table.RowCursor;
import org.jspecify.annotations.Nullable;

/**
 * How a record differs between two publications.
 *
 * @param before its entity in the earlier one, or null if it is new
 * @param after its entity in the later one, or null if it was removed
 * @param content null if its content was never touched in between
 */
public record RecordChange(
    ByteSlice id,
    @Nullable LastingId before,
    @Nullable LastingId after,
    @Nullable Content content) {

  /** The digests of all fields and the original. That of an absent record is empty. */
  public record Content(ByteSlice before, ByteSlice after) {
    public boolean differs() {
      return !before.equals(after) && !SnapshotDiff.sameContent(before.toArray(), after.toArray());
    }
  }

  public static RecordChange of(KeyedRow row) {
    ByteReader in = row.value().reader();
    return new RecordChange(
        row.key(),
        LastingId.read(in),
        LastingId.read(in),
        in.hasMore() ? new Content(ByteSlice.read(in), ByteSlice.read(in)) : null);
  }

  /** Gives what is left of each record's changes in some tables, which are in the order of time. */
  public static void combine(List<RowCursor> tables, Consumer<RecordChange> changes) {
    combined(tables).forEach(changes);
  }

  /** The same changes, which are read as the stream is. */
  static Stream<RecordChange> combined(List<RowCursor> tables) {
    RowCursor rows = new MergedRows(tables, KeyedRow::compareKeys);
    return rows.stream()
        .map(
            row -> {
              RecordChange change = of(row);
              for (KeyedRow later; (later = rows.takeAt(row)) != null; ) {
                change = change.then(of(later));
              }
              return change;
            })
        .filter(RecordChange::differs);
  }

  public KeyedRow row() {
    ByteWriter value = new ByteWriter(48);
    LastingId.write(before, value);
    LastingId.write(after, value);
    if (content != null) {
      content.before.write(value);
      content.after.write(value);
    }
    return new KeyedRow(id, ByteSlice.of(value));
  }

  /** The one or two that it names. */
  public Stream<LastingId> entities() {
    return Stream.of(before, after).filter(Objects::nonNull).distinct();
  }

  /** Whether the record is new, was removed or has another entity id. */
  public boolean entityDiffers() {
    return !Objects.equals(before, after);
  }

  /** Whether anything is left of the change, which later ones may have taken back. */
  private boolean differs() {
    return entityDiffers() || (content != null && content.differs());
  }

  /** This change followed by a later one. */
  private RecordChange then(RecordChange later) {
    Content both =
        content == null
            ? later.content
            : later.content == null ? content : new Content(content.before, later.content.after);
    return new RecordChange(id, before, later.after, both);
  }

  public RecordChange reversed() {
    return new RecordChange(
        id, after, before, content == null ? null : new Content(content.after, content.before));
  }
}
