package org.evenmatch.catalogue.publish;

import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Sends the digests of some versions that went or came to the parts of their ids. */
record DigestVersions(SnapshotPart versions, boolean came, ShardRange parts)
    implements Work<Boolean> {
  /** The decision that names every column of both snapshots. */
  static final String COLUMNS = "columns";

  /** Takes the rows of one record, if there are any. */
  static RecordChange.@Nullable Content take(RowCursor digests, KeyedRow id) {
    ByteSlice before = ByteSlice.EMPTY;
    ByteSlice after = ByteSlice.EMPTY;
    for (KeyedRow row = digests.takeAt(id); row != null; row = digests.takeAt(id)) {
      ByteReader in = row.value().reader();
      if (in.readByte() == 0) {
        before = ByteSlice.read(in);
      } else {
        after = ByteSlice.read(in);
      }
    }
    return before.isEmpty() && after.isEmpty() ? null : new RecordChange.Content(before, after);
  }

  @Override
  public Boolean run(TaskContext context) {
    RowSender out = new RowSender(context, parts.end());
    versions.read(
        context,
        Set.of(context.decision(COLUMNS, String[].class)),
        chunk -> {
          ObjIntConsumer<ByteWriter> digests = SnapshotDiff.digests(chunk);
          for (int row = 0; row < chunk.rows(); row++) {
            ByteWriter digest = new ByteWriter(48);
            digests.accept(digest, row);
            ByteWriter value = new ByteWriter(48);
            value.writeByte(came ? 1 : 0);
            ByteSlice.of(digest).write(value);
            out.send(parts, new KeyedRow(ByteSlice.of(chunk.ids(), row), ByteSlice.of(value)));
          }
        });
    return true;
  }
}
