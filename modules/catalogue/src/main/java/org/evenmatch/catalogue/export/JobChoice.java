package org.evenmatch.catalogue.export;

import java.util.List;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** All entities of a job, each named after its first record. */
final class JobChoice extends EntityChoice {
  /** A record without a match is alone in its entity, so its original need not travel. */
  record Send(HashSpan span, EntityTables tables, ShardRange ids) implements Work<Counts> {
    @Override
    public Counts run(TaskContext context) {
      RowSender out = new RowSender(context, ids.end());
      RowCursor records = tables.records().read(context.files(), span);
      RowCursor matched = tables.entities().read(context.files(), span);
      long lone = 0;
      for (KeyedRow row; (row = records.take()) != null; ) {
        ByteSlice entity = EntityRows.named(row);
        matched.skipTo(row);
        boolean alone = entity.equals(row.key()) && !matched.isAt(row);
        lone += alone ? 1 : 0;
        out.send(ids, new ChosenMember(entity, alone, ChosenMember.NO_TIME).row(row.key()));
      }
      return new Counts(out.sent(), lone, 0, null);
    }
  }

  private final FileRef entities;
  private final JobSpec job;

  JobChoice(FileRef entities, JobSpec job) {
    this.job = job;
    this.entities = entities;
  }

  @Override
  Stage<Counts> send(FlowContext flow, MergePlan plan, PublishStages stages, ShardRange ids) {
    EntitySet set = EntitySet.read(flow.files(), entities);
    int parts = set.parts();
    return stages.scanSpans(
        "choose",
        Counts.class,
        parts,
        set.records(),
        set.tables().records(),
        (part, _) -> {
          HashSpan span = HashSpan.part(part, parts);
          return new Send(span, set.tables().within(span), ids);
        },
        _ -> List.of());
  }

  @Override
  JobSpec job(FileSource files) {
    return job;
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
