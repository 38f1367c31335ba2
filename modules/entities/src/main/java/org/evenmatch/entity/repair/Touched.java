package org.evenmatch.entity.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;

/** Some ids whose entities may change, and must be repaired together. */
record Touched(Cause cause, List<ByteSlice> ids) {
  private static final int MOST_IDS = 256;

  enum Cause {
    /** The record went or came. */
    CHANGED,

    /** New matches connect the records. */
    MATCHED,

    /** An override on them has begun or ceased to act, or acts in another turn. */
    DECIDED
  }

  static void forEach(TaskContext.Partitions input, int partition, Consumer<Touched> groups) {
    Cause[] causes = Cause.values();
    RecordWriter.readEach(
        input,
        partition,
        in -> {
          Cause cause = causes[in.readByte()];
          List<ByteSlice> ids = new ArrayList<>();
          for (int left = in.readVarInt(); left > 0; left--) {
            ids.add(ByteSlice.read(in));
          }
          groups.accept(new Touched(cause, ids));
        });
  }

  /** A long group goes as several, which share an id. */
  @SuppressWarnings("EnumOrdinal") // It lasts as long as the run.
  void send(RecordWriter out, int partition) {
    for (int first = 0; first == 0 || first < ids.size() - 1; first += MOST_IDS - 1) {
      List<ByteSlice> some = ids.subList(first, Math.min(ids.size(), first + MOST_IDS));
      out.bytes.writeByte(cause.ordinal());
      out.bytes.writeVar(some.size());
      some.forEach(id -> id.write(out.bytes));
      out.send(partition);
    }
  }
}
