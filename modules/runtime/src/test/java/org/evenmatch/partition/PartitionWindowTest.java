package org.evenmatch.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionWindowTest {
  private static final int PARTITIONS = 30;
  private static final int TASKS = 3;

  @TempDir Path folder;

  @Test
  void givesEachPartitionWholeInAnyOrderAndAnyMemory() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      PartitionStore store = new PartitionStore("a", folder, seed % 3 * 10_000L);
      List<ByteWriter> expected = produce(store, random);
      Input range = new Input("s", 0, TASKS, seed % 5, PARTITIONS - seed % 4);
      try (PartitionSet input = store.open("run", range)) {
        PartitionWindow window = new PartitionWindow(input, range, 1L << (8 + seed % 10));
        for (int next = range.firstPartition(); next < range.endPartition(); next++) {
          assertThat(read(window, next)).isEqualTo(expected.get(next).toArray());
          int other = random.nextInt(range.firstPartition(), range.endPartition());
          assertThat(read(window, other)).isEqualTo(expected.get(other).toArray());
        }
      }
      store.drop("run", _ -> true);
    }
  }

  @Test
  void theFirstPartitionBringsThoseThatFitAlong() throws IOException {
    PartitionStore store = new PartitionStore("a", folder, 0);
    List<ByteWriter> expected = produce(store, new Random(1));
    Input range = new Input("s", 0, TASKS, 0, PARTITIONS);
    try (PartitionSet input = store.open("run", range);
        Stream<Path> files = Files.list(folder)) {
      PartitionWindow window = new PartitionWindow(input, range, 1 << 20);
      assertThat(read(window, 0)).isNotEmpty();
      for (Path file : files.toList()) {
        Files.write(file, new byte[0]);
      }
      assertThat(read(window, PARTITIONS - 1)).isEqualTo(expected.getLast().toArray());
    }
    store.drop("run", _ -> true);
  }

  /** Some partitions stay empty, and some records are too long to share a block. */
  private static List<ByteWriter> produce(PartitionStore store, Random random) {
    List<ByteWriter> written = Stream.generate(ByteWriter::new).limit(PARTITIONS).toList();
    for (int task = 0; task < TASKS; task++) {
      try (TaskPartitions partitions = new TaskPartitions(store, 8000)) {
        TaskContext.PartitionWriter output =
            partitions.output(PARTITIONS, PartitionSet.NO_PARTITION);
        for (int i = 0; i < 300; i++) {
          byte[] record = new byte[i % 100 == 50 ? 1500 : random.nextInt(1, 40)];
          random.nextBytes(record);
          int partition = random.nextInt(PARTITIONS);
          if (partition % 11 != 7) {
            output.write(partition, record, 0, record.length);
            written.get(partition).write(record);
          }
        }
        partitions.finish(false);
        partitions.publish("run", "s", task);
      }
    }
    return written;
  }

  private static byte[] read(PartitionWindow window, int partition) {
    ByteWriter bytes = new ByteWriter();
    window.read(partition, in -> bytes.write(in.array(), in.position(), in.end() - in.position()));
    return bytes.toArray();
  }
}
