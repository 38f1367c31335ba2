package org.evenmatch.catalogue.export;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Waits;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Saves a task's output as files of Zstandard frames, each after its length. */
final class MergedPages {
  /** Before compression. Above 256 KiB the library picks slower parameters. */
  static final int PAGE_BYTES = 240 << 10;

  private static final int FILE_BYTES = 8 << 20;

  private final TaskContext context;
  private final ByteWriter file = new ByteWriter();

  MergedPages(TaskContext context) {
    this.context = context;
  }

  interface Reader {
    void accept(byte[] page) throws IOException;
  }

  static void read(byte[] file, Reader pages) throws IOException {
    try (WorkingMemory memory = new WorkingMemory("reading the largest merged record")) {
      for (ByteReader in = new ByteReader(file); in.hasMore(); ) {
        Waits.checkInterrupt();
        int length = in.readVarInt();
        // A table's page is decoded into a copy.
        memory.need(file.length + 2L * Compression.contentSize(file, in.position(), length));
        pages.accept(Compression.decompress(file, in.position(), length));
        in.skip(length);
      }
    }
  }

  /**
   * Passes frames on to a {@link Save} task, as a task may write partitions or files but not both.
   */
  static Consumer<ByteSlice> passOn(RowSender out, int partition) {
    return frame -> out.send(new ShardRange(partition, 1), new KeyedRow(ByteSlice.EMPTY, frame));
  }

  /** Saves the frames that a stage's tasks have passed on, each on its own worker. */
  static <S> Stage<Boolean> savePassed(
      FlowContext flow, Stage<S> stage, int partition, ToLongFunction<S> records) {
    List<Stage.Accepted<S>> done = stage.await();
    List<Task<Boolean>> tasks = new ArrayList<>();
    for (int task = 0; task < done.size(); task++) {
      long count = records.applyAsLong(done.get(task).summary());
      if (count > 0) {
        tasks.add(
            PublishStages.task(
                new Save(partition),
                List.of(stage.partitions(task, partition, partition + 1)),
                done.get(task).worker(),
                count));
      }
    }
    return flow.submit("save-" + stage.name(), Boolean.class, tasks);
  }

  record Save(int partition) implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      MergedPages pages = new MergedPages(context);
      RowSender.receive(context, 0, partition, row -> pages.add(row.value()));
      pages.save();
      return true;
    }
  }

  void add(ByteSlice frame) {
    if (file.size() + frame.length() >= Math.min(FILE_BYTES, context.memory() / 8)) {
      save();
    }
    frame.write(file);
  }

  void save() {
    if (file.size() > 0) {
      context.sink().save(file);
      file.truncate(0);
    }
  }
}
