package org.evenmatch.metadata.file;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileLocations;
import org.jspecify.annotations.Nullable;

/**
 * A node's report of its own copies. It counts only with the node's current sequence number, {@code
 * turn}, so a late or doubled one cannot bring back a copy that was deleted, or drop one that was
 * made again.
 *
 * @param boot set once the node has compared its whole disk with the table since it started
 * @param gained files of which it has a synced copy
 * @param lost files whose copy is missing or damaged
 * @param surplus files whose copy it would delete, each with the other holders that have just
 *     verified theirs
 */
public record ChangeCopies(
    String node,
    long turn,
    @Nullable String boot,
    List<String> gained,
    List<String> lost,
    List<FileRef> surplus)
    implements Command<ChangeCopies.Outcome> {
  /**
   * What became of a change.
   *
   * @param turn the node's next turn
   * @param deletable the surplus copies that no longer count, and that the node may now delete
   */
  public record Outcome(boolean applied, long turn, List<String> deletable) {}

  @Override
  public Outcome apply(ClusterState state) {
    FileLocations files = state.files().locations();
    if (!files.takeTurn(node, turn, boot)) {
      return new Outcome(false, files.ledger(node).turn(), List.of());
    }
    gained.forEach(name -> files.addHolder(name, node));
    lost.forEach(name -> files.removeHolder(name, node));
    List<String> deletable = new ArrayList<>();
    for (FileRef file : surplus) {
      // A witness that gave up its own copy since it verified it is no longer a holder.
      long witnesses =
          files.holders(file.name()).stream()
              .filter(holder -> !holder.equals(node) && file.holders().contains(holder))
              .filter(holder -> !files.isDrained(holder))
              .count();
      if (witnesses >= files.requiredCopies()) {
        files.removeHolder(file.name(), node);
        deletable.add(file.name());
      }
    }
    return new Outcome(true, turn + 1, deletable);
  }

  @Override
  public Class<Outcome> answerType() {
    return Outcome.class;
  }
}
