package org.evenmatch.dataset.read;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Unites what the slices of one group found for a run of its segments. */
record GatherDeadRows(List<FileRef> slices, int firstSlot, int slots) implements Work<DeadCounts> {
  private static final int READS_AT_ONCE = 8;

  @Override
  public DeadCounts run(TaskContext context) {
    List<BitSet> united = Stream.generate(BitSet::new).limit(slots).toList();
    FileSource files = context.files();
    Parallel.map(
        slices,
        READS_AT_ONCE,
        file -> {
          List<BitSet> found = new DeadRows(file, firstSlot).read(files, slots);
          synchronized (united) {
            for (int slot = 0; slot < slots; slot++) {
              united.get(slot).or(found.get(slot));
            }
          }
          return file;
        });
    return new DeadCounts(DeadRows.write(context.sink(), slots, united::get));
  }
}
