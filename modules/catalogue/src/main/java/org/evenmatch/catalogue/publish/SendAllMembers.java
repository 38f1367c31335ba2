package org.evenmatch.catalogue.publish;

import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** For a first publication, sends every record of a part to its entity. Returns their number. */
record SendAllMembers(EntityPart part, ShardRange members) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, members.end());
    part.read(
        context,
        row -> out.send(members, new TouchedMember(row.key(), false, null).row(row.value())));
    return out.sent();
  }
}
