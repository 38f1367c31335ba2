package org.evenmatch.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.legacy.CommitBatch;

/**
 * The real state machine behind a perfect log. It is harsher than Raft in one way: a deposed
 * leader's commands still arrive.
 */
final class SimLog {
  ClusterState state = ClusterState.tolerating(World.COPIES - 1);
  private final World world;
  private final List<Command<?>> entries = new ArrayList<>();
  private byte[] snapshot = Wire.encode(state);
  private int snapshotIndex;

  SimLog(World world) {
    this.world = world;
  }

  int size() {
    return entries.size();
  }

  void loadDataset() {
    DatasetTable.Upload upload =
        new DatasetTable.Upload("upload", "data", "key", world.nodes.firstKey());
    apply(new BeginUpload(upload, null, false));
    Batch empty = new BatchWriter(new MemoryFiles(), Path.of("unused"), 1).finish(null, false);
    apply(new CommitBatch(upload, empty, 0, 0, null));
  }

  /** Applies a command at once. The answer is empty if it was refused. */
  <R> Optional<R> apply(Command<R> command) {
    // Every position of the log is equally likely to be the snapshot's.
    if (world.random.nextInt(entries.size() + 1) == 0) {
      snapshot = Wire.encode(state);
      snapshotIndex = entries.size();
    }
    entries.add(command);
    world.fleet.before(command);
    Optional<R> answer = tryOn(state, command);
    answer.ifPresent(value -> world.invariants.applied(command, value));
    answer.ifPresent(world.fleet::after);
    return answer;
  }

  /** Sends a command again and again until an answer gets through. */
  <R> void submit(Program from, Command<R> command, Consumer<Optional<R>> then) {
    boolean[] answered = {false};
    from.repeat(
        World.SECOND,
        () -> {
          if (!answered[0]) {
            world.send(
                () -> {
                  Optional<R> answer = apply(command);
                  from.receive(
                      () -> {
                        if (!answered[0]) {
                          answered[0] = true;
                          then.accept(answer);
                        }
                      });
                });
          }
          return !answered[0];
        });
  }

  /** Restores the snapshot, applies the encoded entries after it, and expects the same bytes. */
  byte[] checkReplay() {
    ClusterState restored = Wire.decode(snapshot, ClusterState.class);
    for (Command<?> entry : entries.subList(snapshotIndex, entries.size())) {
      Command<?> decoded = Wire.decode(Wire.encode(entry), Command.class);
      tryOn(restored, decoded);
    }
    byte[] live = Wire.encode(state);
    Invariants.require(
        Arrays.equals(live, Wire.encode(restored)), "ReplayEqualsSnapshot", snapshotIndex);
    return live;
  }

  private static <R> Optional<R> tryOn(ClusterState target, Command<R> command) {
    try {
      return Optional.of(command.apply(target));
    } catch (Failure refusal) {
      return Optional.empty();
    }
  }
}
