package org.evenmatch.entity;

import java.util.function.IntConsumer;
import org.evenmatch.task.TaskContext;

/**
 * One round of contraction. Its vertices are spread by hash over shards, and shard s reads links
 * from partition 2s and questions from partition 2s + 1.
 *
 * @param memory the heap that one table of a task may fill; fixed, so that every attempt agrees
 */
record Level(int number, int shards, long memory) {
  static final int PARTITIONS_EACH = 2;

  static int links(int shard) {
    return PARTITIONS_EACH * shard;
  }

  static int questions(int shard) {
    return PARTITIONS_EACH * shard + 1;
  }

  /** The partition in which a task that writes to this level keeps what it needs again later. */
  int notes() {
    return PARTITIONS_EACH * shards;
  }

  /** Calls the action for each question of a shard, with the view set to its vertex. */
  static void readQuestions(TaskContext.Partitions input, int shard, Id vertex, IntConsumer asker) {
    input.read(
        questions(shard),
        in -> {
          while (in.hasMore()) {
            vertex.read(in);
            asker.accept(in.readVarInt());
          }
        });
  }
}
