package org.evenmatch.catalogue.review;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublicationHistory;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.jspecify.annotations.Nullable;

/**
 * Some of the records that one publication changed. A first publication lists none.
 *
 * @param next where the next page starts, or null after the last. A page ends early, even empty,
 *     once it has passed over a million changes of other sources.
 */
public record ChangePage(List<Changed> changes, @Nullable Long next) {
  private static final int PART_ROWS = 16_384;
  private static final int MOST_PARTS = 64;

  /** A start is a part's number times this, plus the wanted rows of the part that came before. */
  private static final long PART_STRIDE = 1_000_000;

  /** An entity id is null for a new or a removed record, which does not count as edited. */
  public record Changed(
      String id, @Nullable String oldEntityId, @Nullable String newEntityId, boolean edited) {
    static Changed of(RecordChange change) {
      RecordChange.Content content = change.content();
      LastingId before = change.before();
      LastingId after = change.after();
      return new Changed(
          change.id().toString(),
          before == null ? null : before.toString(),
          after == null ? null : after.toString(),
          before != null && after != null && content != null && content.differs());
    }
  }

  /** Reads the page at {@code start}, which is 0 or an earlier page's {@code next}. */
  public static ChangePage read(
      FileSource files,
      PublicationHistory history,
      PublicationInfo publication,
      @Nullable String source,
      long start,
      int limit) {
    Predicate<ByteSlice> wanted = CatalogueTables.ofSource(source);
    long number = publication.number();
    PublishedChanges all = new PublishedChanges(history.steps(number, number), null);
    // The parts must not depend on how the changes are stored, which may change between pages.
    long rows = all.storedRows() == 0 ? 0 : publication.counts().sum();
    int parts = Math.toIntExact(Math.ceilDiv(rows, PART_ROWS));
    int first = (int) Math.min(parts, start / PART_STRIDE);
    int end = Math.min(parts, first + MOST_PARTS);
    List<Changed> page = new ArrayList<>();
    for (int part = first; part < end; part++) {
      long from = part == first ? start % PART_STRIDE : 0;
      long to = from + limit - page.size();
      AtomicLong seen = new AtomicLong();
      all.forEach(
          files,
          HashSpan.part(part, parts),
          change -> {
            if (wanted.test(change.id()) && seen.getAndIncrement() >= from && page.size() < limit) {
              page.add(Changed.of(change));
            }
          });
      if (seen.get() > to) {
        return new ChangePage(page, part * PART_STRIDE + to);
      }
    }
    return new ChangePage(page, end < parts ? end * PART_STRIDE : null);
  }
}
