package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.exchange.Sources;
import org.jspecify.annotations.Nullable;

/**
 * Adjacent tasks of one stage, shared by all their readers. So an all-to-all exchange costs
 * producers plus consumers here, and not their product.
 */
final class Range {
  final StageState stage;
  final List<TaskState> producers;
  final List<TaskState> readers = new ArrayList<>(1);

  /** Producers whose partitions are not available. */
  int missing;

  /** Readers that must still run. */
  int needers;

  private @Nullable Sources table;
  private long version;

  Range(StageState stage, List<TaskState> producers) {
    this.stage = stage;
    this.producers = producers;
  }

  void moved() {
    table = null;
  }

  Sources table() {
    if (table == null) {
      List<String> holders =
          producers.stream().map(task -> task.holder == null ? "" : task.holder.id).toList();
      table = Sources.of(holders);
      version = (long) table.nodes().hashCode() << 32 ^ Arrays.hashCode(table.nodeOfTask());
    }
    return table;
  }

  long version() {
    table();
    return version;
  }
}
