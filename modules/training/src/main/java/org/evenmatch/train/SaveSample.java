package org.evenmatch.train;

import java.io.DataOutputStream;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Stores the drawn records in one file. Its summary is the number of slices that had room. */
record SaveSample(int slices) implements Work<Integer> {
  private static final int BLOCK_BYTES = 32 << 20;
  private static final int MOST_BYTES = 128 << 20;

  /** The records are compressed as they come, as a growing array of them overfills a small heap. */
  @Override
  public Integer run(TaskContext context) {
    AtomicInteger taken = new AtomicInteger();
    byte[] packed =
        Compression.compress(out -> taken.set(write(context, new DataOutputStream(out))));
    context.sink().save(packed, packed.length);
    return taken.get();
  }

  private int write(TaskContext context, DataOutputStream sample) {
    TaskContext.Partitions input = context.input(0);
    Consumer<ByteReader> append =
        in -> {
          int length = in.end() - in.position();
          if (sample.size() + length > MOST_BYTES) {
            throw Failure.badInput(
                "the compared fields are too long to train on; shorten them with {prefix: N}");
          }
          context.needs((long) sample.size() + length);
          Uncheck.run(() -> sample.write(in.array(), in.position(), length));
        };
    int taken = 0;
    while (taken < slices && sample.size() < BLOCK_BYTES) {
      input.read(taken++, append);
    }
    input.read(SampleDesign.BY_ID, append);
    return taken;
  }
}
