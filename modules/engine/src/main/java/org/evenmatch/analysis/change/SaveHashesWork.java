package org.evenmatch.analysis.change;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Stores the {@link KeyHashes} that some tasks of the keys stage have made. Those write partitions,
 * and so cannot save files.
 *
 * <pre>
 * record := part piece bytesLeft size byte*      some bytes of one segment's hashes
 * </pre>
 */
public record SaveHashesWork(int partition) implements Work<SaveHashesWork.Summary> {
  private static final int FILE_BYTES = 4 << 20;
  private static final int RECORD_BYTES = 64 << 10;

  /** In the order of the input. */
  public record Summary(List<Saved> saved) implements Packed {}

  /** Where the hashes of a part's piece lie among the task's files. */
  public record Saved(int part, int piece, int file, int offset, int length) {}

  public static void send(
      KeyHashes hashes, int part, int piece, int partition, TaskContext.PartitionWriter output) {
    byte[] bytes = hashes.encode();
    ByteWriter record = new ByteWriter();
    for (int from = 0; from < bytes.length; from += RECORD_BYTES) {
      int length = Math.min(RECORD_BYTES, bytes.length - from);
      record.truncate(0);
      record.writeVar(part);
      record.writeVar(piece);
      record.writeVar(bytes.length - from - length);
      record.writeSized(bytes, from, length);
      output.write(partition, record.array(), 0, record.size());
    }
  }

  @Override
  public Summary run(TaskContext context) {
    HashFiles files = new HashFiles(context);
    context.input(0).read(partition, files::add);
    files.endFile();
    return new Summary(files.saved);
  }

  private static final class HashFiles {
    private final TaskContext context;
    private final List<Saved> saved = new ArrayList<>();
    private final ByteWriter file = new ByteWriter();
    private int files;
    private int start;

    HashFiles(TaskContext context) {
      this.context = context;
    }

    void add(ByteReader in) {
      while (in.hasMore()) {
        int part = in.readVarInt();
        int piece = in.readVarInt();
        int bytesLeft = in.readVarInt();
        int length = in.readVarInt();
        file.write(in.array(), in.position(), length);
        in.skip(length);
        if (bytesLeft == 0) {
          saved.add(new Saved(part, piece, files, start, file.size() - start));
          start = file.size();
          if (start >= FILE_BYTES) {
            endFile();
          }
        }
      }
      context.progress(0);
    }

    void endFile() {
      if (file.size() > 0) {
        context.sink().save(file);
        file.truncate(0);
        files++;
        start = 0;
      }
    }
  }
}
