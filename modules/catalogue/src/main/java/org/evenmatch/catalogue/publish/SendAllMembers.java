package org.evenmatch.catalogue.publish;

import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** For a first publication, sends every record of a span to its entity. Returns their number. */
record SendAllMembers(HashSpan span, LayeredTable records, ShardRange members)
    implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, members.end());
    records
        .read(context.files(), span)
        .forEach(
            row ->
                out.send(
                    members,
                    new TouchedMember(row.key(), false, null, null).row(EntityRows.named(row))));
    return out.sent();
  }
}
