package org.evenmatch.schedule;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.exchange.PartitionLocations;
import org.jspecify.annotations.Nullable;

/**
 * Adjacent tasks of one stage, shared by all their readers. So an all-to-all exchange costs
 * producers plus consumers here, and not their product.
 */
final class TaskRange {
  final StageState stage;
  final List<TaskState> producers;
  final List<TaskState> readers = new ArrayList<>(1);

  /** Producers whose partitions are not available. */
  int missing;

  /** Readers that must still run. */
  int needers;

  private @Nullable PartitionLocations table;
  private long version;

  TaskRange(StageState stage, List<TaskState> producers) {
    this.stage = stage;
    this.producers = producers;
  }

  void moved() {
    table = null;
  }

  PartitionLocations table() {
    if (table == null) {
      List<String> holders =
          producers.stream().map(task -> task.holder == null ? "" : task.holder.id).toList();
      table = PartitionLocations.of(holders);
      // Leader and workers cache tables by this alone.
      version = Hashing.xxh3_64().hashBytesToLong(Wire.encode(table));
    }
    return table;
  }

  long version() {
    table();
    return version;
  }
}
