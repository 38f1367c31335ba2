package org.evenmatch.catalogue.publish;

import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.entity.stored.KeyProbes;
import org.evenmatch.entity.stored.TaskTable;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends one part's records of touched entities to their new entities, and returns their number.
 * Each record whose content differs goes to the changes, as if it stayed in its old entity. So does
 * each id that a renaming has left or filled.
 *
 * <p>Its inputs are the part's regrouped records, the ids of the touched entities' members and, if
 * any content differs, the digests.
 *
 * @param renamed see {@link RenamedRecords#entries}
 * @param heirs see {@link RenamedRecords#heirs}
 * @param lost if the published records cannot be read, what stands for their digests. It equals no
 *     digest, and no other publication's stand-in.
 */
record SendTouchedMembers(
    int part,
    HashSpan span,
    TaskTable published,
    SortedTable renamed,
    SortedTable heirs,
    boolean hasDigests,
    @Nullable String lost,
    ShardRange members,
    ShardRange changes)
    implements Work<Long> {

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, changes.end());
    SourceTally tally = new SourceTally(context);
    long sent = 0;
    try (RowSorter regroupedRows = new RowSorter(context);
        RowSorter memberRows = new RowSorter(context);
        RowSorter digestRows = new RowSorter(context);
        RowSorter ids = new RowSorter(context)) {
      receive(context, 0, FindRegrouped.REGROUPED.first(), regroupedRows, ids);
      receive(context, 1, part, memberRows, ids);
      if (hasDigests) {
        receive(context, 2, part, digestRows, ids);
      }
      RenamedRecords.read(renamed, context.files(), span).forEach(ids::add);
      RowCursor regrouped = regroupedRows.sorted();
      RowCursor touched = memberRows.sorted().distinct();
      RowCursor digests = digestRows.sorted();
      RowCursor earlier = new KeyProbes(context.files(), published.open(context), ids.sorted());
      RowCursor renames = RenamedRecords.read(renamed, context.files(), span);
      RowCursor names = RenamedRecords.read(heirs, context.files(), span);
      for (KeyedRow id; (id = RowCursor.first(earlier, regrouped, renames)) != null; ) {
        touched.skipTo(id);
        names.skipTo(id);
        Sides sides =
            new Sides(
                id.key(),
                entryOf(earlier.takeAt(id)),
                renames.takeAt(id),
                names.takeAt(id),
                regrouped.takeAt(id));
        KeyedRow member = sides.member(touched.isAt(id));
        if (member != null) {
          out.send(members, member);
          sent++;
        }
        RecordChange.Content content = DigestVersions.take(digests, id);
        if (lost != null && sides.stored != null && (content != null || sides.isGone())) {
          content =
              new RecordChange.Content(
                  ByteSlice.of(lost), content == null ? ByteSlice.EMPTY : content.after());
        }
        if (content != null || sides.renamed != null) {
          out.send(
              changes,
              new RecordChange(id.key(), entityOf(sides.stored), entityOf(sides.entry()), content)
                  .row());
          if (sides.isEdited(content)) {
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

  private static void receive(
      TaskContext context, int input, int partition, RowSorter rows, RowSorter ids) {
    RowSender.receive(
        context,
        input,
        partition,
        row -> {
          rows.add(row);
          ids.add(row.with(ByteSlice.EMPTY));
        });
  }

  private static @Nullable RecordEntry entryOf(@Nullable KeyedRow row) {
    return row == null || row.isTombstone() ? null : RecordEntry.of(row);
  }

  private static @Nullable LastingId entityOf(@Nullable RecordEntry entry) {
    return entry == null ? null : entry.entity();
  }

  /** What the published, the renamed and the regrouped records have under one id. */
  private record Sides(
      ByteSlice id,
      @Nullable RecordEntry stored,
      @Nullable KeyedRow renamed,
      @Nullable KeyedRow heir,
      @Nullable KeyedRow regrouped) {
    /** The published entry of the record that has the id after the renamings. */
    @Nullable RecordEntry entry() {
      return renamed == null ? stored : entryOf(renamed);
    }

    boolean isGone() {
      return regrouped == null ? renamed != null : regrouped.isTombstone();
    }

    /** A new id is an edit too. */
    boolean isEdited(RecordChange.@Nullable Content content) {
      return renamed != null
          ? !renamed.isTombstone() && !isGone()
          : content != null && !content.before().isEmpty() && !content.after().isEmpty();
    }

    @Nullable KeyedRow member(boolean touched) {
      RecordEntry entry = entry();
      if (regrouped != null) {
        return new TouchedMember(id, isGone(), entry, formerId())
            .row(isGone() ? id : regrouped.value());
      }
      return entry != null && touched
          ? new TouchedMember(id, false, entry, null).row(entry.first())
          : null;
    }

    /** A new record under an id that another has left had none, and goes by a name of its own. */
    private @Nullable ByteSlice formerId() {
      if (renamed == null) {
        return null;
      }
      if (heir != null) {
        return heir.value();
      }
      return renamed.isTombstone() ? RenamedIds.displaced(id, 0) : RenamedRecords.formerId(renamed);
    }
  }
}
