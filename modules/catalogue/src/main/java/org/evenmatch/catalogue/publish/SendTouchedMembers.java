package org.evenmatch.catalogue.publish;

import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends one part's records of touched entities to their new entities, and returns their number.
 * Each record whose content differs goes to the changes, as if it stayed in its old entity.
 *
 * <p>Its inputs are the part's regrouped records and, if any content differs, the digests.
 *
 * @param lost if the published records cannot be read, what stands for their digests. It equals no
 *     digest, and no other publication's stand-in.
 */
record SendTouchedMembers(
    EntityPart part,
    LayeredTable published,
    boolean hasDigests,
    @Nullable String lost,
    ShardRange members,
    ShardRange changes)
    implements Work<Long> {
  /** The decision that holds the {@link TouchedFilter}. */
  static final String FILTER = "filter";

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, changes.end());
    SourceTally tally = new SourceTally(context);
    Predicate<ByteSlice> touched = context.decision(FILTER, TouchedFilter.class).open(context);
    long sent = 0;
    try (RowSorter regroupedRows = new RowSorter(context);
        RowSorter digestRows = new RowSorter(context)) {
      RowCursor regrouped = regroupedRows.addInput(0, FindRegrouped.REGROUPED.first()).sorted();
      RowCursor digests = (hasDigests ? digestRows.addInput(1, part.part()) : digestRows).sorted();
      RowCursor earlier = published.read(context.files(), part.span());
      for (KeyedRow id; (id = RowCursor.first(earlier, regrouped)) != null; ) {
        KeyedRow before = earlier.takeAt(id);
        RecordEntry entry = before == null ? null : RecordEntry.of(before);
        KeyedRow moved = regrouped.takeAt(id);
        KeyedRow member = member(id.key(), entry, moved, touched);
        if (member != null) {
          out.send(members, member);
          sent++;
        }
        RecordChange.Content content = DigestVersions.take(digests, id);
        boolean removed = moved != null && moved.isTombstone();
        if (lost != null && entry != null && (content != null || removed)) {
          content =
              new RecordChange.Content(
                  ByteSlice.of(lost), content == null ? ByteSlice.EMPTY : content.after());
        }
        if (content != null) {
          LastingId entity = entry == null ? null : entry.entity();
          out.send(changes, new RecordChange(id.key(), entity, entity, content).row());
          if (!content.before().isEmpty() && !content.after().isEmpty()) {
            tally.count(id.key(), SourceTally.EDITED);
          }
        }
      }
      KeyedRow stray = digests.peek();
      if (stray != null) {
        throw new Failure(
            Failure.Kind.INTERNAL, stray.key() + " is in a snapshot, but in no entity");
      }
    }
    tally.send(out);
    return sent;
  }

  private static @Nullable KeyedRow member(
      ByteSlice id,
      @Nullable RecordEntry entry,
      @Nullable KeyedRow regrouped,
      Predicate<ByteSlice> touched) {
    if (regrouped != null) {
      boolean removed = regrouped.isTombstone();
      return new TouchedMember(id, removed, entry).row(removed ? id : regrouped.value());
    }
    return entry != null && touched.test(entry.first())
        ? new TouchedMember(id, false, entry).row(entry.first())
        : null;
  }
}
