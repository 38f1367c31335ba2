package org.evenmatch.execution.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileLocations;

/**
 * Gives flows their snapshots. Rounds follow each other within seconds, and share nearly all their
 * batches, so a file's holders are looked up again only after one of its copies has moved.
 */
final class LocatedBatches {
  /** With the hashes of its files' names, which are far quicker to search than its parts. */
  private record Located(Batch batch, int[] files) {
    static Located of(Batch bare, FileLocations table) {
      Batch batch = bare.withFiles(file -> table.find(file.name()).orElse(file));
      return new Located(
          batch, batch.parts().stream().mapToInt(part -> part.file().name().hashCode()).toArray());
    }

    Located after(IntSet moved, FileLocations table) {
      return new Located(
          batch.withFiles(
              file ->
                  moved.contains(file.name().hashCode())
                      ? table.find(file.name()).orElse(file)
                      : file),
          files);
    }

    boolean mayHaveAny(IntSet hashes) {
      for (int file : files) {
        if (hashes.contains(file)) {
          return true;
        }
      }
      return false;
    }
  }

  /** By the identity of the state's batch, and only for as long as the state has that. */
  private final Cache<Batch, Located> located =
      Caffeine.newBuilder().weakKeys().softValues().executor(Runnable::run).build();

  private long moves;

  synchronized Snapshot snapshot(ClusterState state, String pin) {
    FileLocations table = state.files().locations();
    if (moves != table.moves()) {
      table
          .movedSince(moves)
          .ifPresentOrElse(files -> follow(files, table), located::invalidateAll);
      moves = table.moves();
    }
    return new Snapshot(
        state.datasets().pinned(pin).stream()
            .map(batch -> located.get(batch, bare -> Located.of(bare, table)).batch)
            .toList());
  }

  private void follow(List<String> files, FileLocations table) {
    IntSet hashes = new IntOpenHashSet();
    files.forEach(name -> hashes.add(name.hashCode()));
    for (Map.Entry<Batch, Located> each : located.asMap().entrySet()) {
      if (each.getValue().mayHaveAny(hashes)) {
        located.put(each.getKey(), each.getValue().after(hashes, table));
      }
    }
  }
}
