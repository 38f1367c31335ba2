package org.evenmatch.dataset.segment;

import java.util.BitSet;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Reads chosen rows of a {@link SnapshotPart}'s pieces, for one task. */
public final class RowReader {
  private final TaskContext context;
  private final FileSource files;

  /** {@code others} names a file once for each piece that the task will read from it. */
  public RowReader(TaskContext context, SnapshotPart part, Stream<FileRef> others) {
    this.context = context;
    this.files = sharing(context, Stream.concat(part.files(), others));
  }

  /** A source like {@link #files} for other files, each named once for each piece of it. */
  public static FileSource sharing(TaskContext context, Stream<FileRef> planned) {
    return new SharedFiles(context.files(), planned);
  }

  /** Tells a stored segment from all others, whichever batch lists it. */
  public static String nameOf(Segment segment) {
    Extent extent = segment.extent();
    return segment.file().name() + (extent == null ? "" : "@" + extent.offset());
  }

  /** It fetches a file with many small pieces only once. */
  public FileSource files() {
    return files;
  }

  public BitSet rowsExcept(Segment segment, @Nullable DeadRows dead) {
    BitSet live = new BitSet();
    live.set(0, segment.rows());
    if (dead != null) {
      live.andNot(dead.read(files));
    }
    return live;
  }

  /** The ids and the asked fields of some rows. */
  public RecordChunk read(Segment segment, Set<String> fields, BitSet rows) {
    context.progress(0);
    return segment.read(files, fields::contains, rows);
  }
}
