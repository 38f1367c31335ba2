package org.evenmatch.store;

import java.util.function.LongConsumer;

/** Who hears of the nanoseconds that each sync, and each read of a copy's chunk, has taken. */
public record DiskTimes(LongConsumer syncs, LongConsumer reads) {
  static final DiskTimes NONE = new DiskTimes(_ -> {}, _ -> {});
}
