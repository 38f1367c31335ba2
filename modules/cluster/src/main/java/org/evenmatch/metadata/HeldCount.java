package org.evenmatch.metadata;

import java.util.List;
import java.util.Objects;
import org.evenmatch.dataset.DumpNote;
import org.evenmatch.metadata.BatchList.Entry;
import org.jspecify.annotations.Nullable;

/**
 * What the log knows of a source's held records, if it may have any.
 *
 * @param hold that of its dump, some of whose records later batches may have brought or deleted
 * @param records those that are held now, if that is known
 */
public record HeldCount(DumpNote.Hold hold, @Nullable Long records) {

  /** Takes the entries that may hold the source's ids. Null means that it has none. */
  public static @Nullable HeldCount of(String source, List<Entry> entries) {
    DumpNote.Hold hold =
        entries.stream()
            .map(entry -> entry.batch().hold())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (hold == null) {
      return null;
    }
    Entry last = entries.getLast();
    if (last.batch().replaces()) {
      return new HeldCount(hold, (long) hold.records());
    }
    Long records =
        last.info() != null && source.equals(last.batch().source()) ? last.info().held() : null;
    return Objects.equals(records, 0L) ? null : new HeldCount(hold, records);
  }

  /** The number, if it is known. */
  public static @Nullable Long recordsOf(@Nullable HeldCount held) {
    return held == null ? Long.valueOf(0) : held.records;
  }
}
