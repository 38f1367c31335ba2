package org.evenmatch.catalogue.export;

import java.util.List;
import org.evenmatch.catalogue.publish.EntityPart;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** All entities of a job, each named after its first record. */
final class JobChoice extends EntityChoice {
  record Send(EntityPart part, ShardRange ids) implements Work<Counts> {
    @Override
    public Counts run(TaskContext context) {
      RowSender out = new RowSender(context, ids.end());
      part.read(context, row -> out.send(ids, new ChosenMember(row.value(), false).row(row.key())));
      return new Counts(out.sent(), 0, 0);
    }
  }

  private final FileRef entities;

  JobChoice(FileRef entities) {
    this.entities = entities;
  }

  @Override
  Stage<Counts> send(FlowContext flow, PublishStages stages, ShardRange ids) {
    EntitySet set = EntitySet.read(flow.files(), entities);
    int parts = set.parts().size();
    return stages.scanSpans(
        "choose",
        Counts.class,
        parts,
        set.records(),
        LayeredTable.EMPTY,
        (part, _) -> new Send(new EntityPart(entities, part, parts), ids),
        _ -> List.of());
  }

  @Override
  @Nullable String source() {
    return null;
  }

  @Override
  boolean hasDeletions() {
    return false;
  }
}
