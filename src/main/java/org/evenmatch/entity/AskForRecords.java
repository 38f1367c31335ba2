package org.evenmatch.entity;

import java.util.Set;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Asks the first level for the entity of every record in a part of the snapshot. */
record AskForRecords(SnapshotPart part, Level level) implements Work<Sent> {
  @Override
  public Sent run(TaskContext context) {
    LevelWriter out = new LevelWriter(context, level);
    Id id = new Id();
    part.read(
        context,
        Set.of(),
        chunk -> {
          for (int row = 0; row < chunk.rows(); row++) {
            out.ask(id.set(chunk.ids(), row), 0);
          }
        });
    return out.sent();
  }
}
