package org.evenmatch.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TaskPartitionsTest {
  private static final int ONCE = 1;
  private static final int RECORDS = 200;
  private static final int RECORD_BYTES = 500;
  private static final long MEMORY = 64 << 10;

  @TempDir Path folder;

  @Test
  void aSpentPartitionMakesRoomAndIsThenLost() {
    PartitionStore store = new PartitionStore("self", folder, 0);
    write(store, ONCE);
    long before = diskBytes();

    byte[] first = copy(store, ONCE, "copy");
    assertThat(first).hasSize(RECORDS * RECORD_BYTES);
    try (PartitionStore.Draft later = store.draft(1, MEMORY)) {
      later.write(0, first, 0, first.length);
      store.publish("run", "later", 0, later.sorter().output());
    }

    // Two copies were added, and one partition has gone.
    assertThat(copy(store, 0, "copy")).isEqualTo(first);
    assertThat(diskBytes() - before).isLessThan(RECORDS * RECORD_BYTES * 11 / 10);
    assertThatThrownBy(() -> copy(store, ONCE, "again")).isInstanceOf(UncheckedIOException.class);

    write(store, ONCE);
    assertThat(copy(store, ONCE, "again")).isEqualTo(first);
    store.drop("run", _ -> true);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aSpentPartitionStaysWhileThereIsRoomOrAReader() {
    PartitionStore roomy = new PartitionStore("self", folder, 1 << 20);
    write(roomy, ONCE);
    assertThat(copy(roomy, ONCE, "copy")).isEqualTo(copy(roomy, ONCE, "again"));

    PartitionStore full = new PartitionStore("self", folder, 0);
    write(full, ONCE);
    try (PartitionSet reader = full.open("run", input(ONCE))) {
      byte[] first = copy(full, ONCE, "copy");
      assertThat(copy(full, 0, "other")).isEqualTo(first).isEqualTo(read(reader, ONCE));
    }
  }

  @Test
  void theDigestIsTheSameWhereverAPartitionLies() {
    PartitionStore store = new PartitionStore("self", folder, 1 << 20);
    assertThat(write(store, ONCE)).isEqualTo(write(store, PartitionSet.NO_PARTITION));
  }

  /** Gives three partitions the same records. */
  private static long write(PartitionStore store, int readOnce) {
    try (TaskPartitions task = new TaskPartitions(store, MEMORY)) {
      TaskContext.PartitionWriter output = task.output(3, readOnce);
      byte[] record = new byte[RECORD_BYTES];
      for (int number = 0; number < 3 * RECORDS; number++) {
        ByteWriter.setInt(record, 0, number / 3);
        output.write(number % 3, record, 0, record.length);
      }
      long digest = task.finish(false);
      task.publish("run", "source", 0);
      return digest;
    }
  }

  private static byte[] copy(PartitionStore store, int partition, String stage) {
    try (TaskPartitions task = new TaskPartitions(store, MEMORY)) {
      task.addInput(input(partition), store.open("run", input(partition)));
      byte[] records = read(task.input(0), partition);
      task.output(1, PartitionSet.NO_PARTITION).write(0, records, 0, records.length);
      task.finish(false);
      task.publish("run", stage, 0);
      return records;
    }
  }

  private static Input input(int partition) {
    return new Input("source", 0, 1, partition, partition + 1);
  }

  private static byte[] read(TaskContext.Partitions input, int partition) {
    ByteWriter all = new ByteWriter();
    input.read(partition, in -> all.write(in.array(), in.position(), in.end() - in.position()));
    return all.toArray();
  }

  private long diskBytes() {
    return Stream.of(Objects.requireNonNull(folder.toFile().listFiles()))
        .mapToLong(File::length)
        .sum();
  }
}
