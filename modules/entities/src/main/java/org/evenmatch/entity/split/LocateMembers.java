package org.evenmatch.entity.split;

import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Answers {@link ListIds} for one home, with the listed records that are in its large or its small
 * components.
 */
record LocateMembers(int home, SortMembers.Layout layout, boolean large, int shares)
    implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    LargeMembers members = LargeMembers.read(context, layout.members(home, large), _ -> true);
    RecordWriter out = new RecordWriter(context.output(shares));
    IdView id = new IdView();
    RecordWriter.readEach(
        context.input(1),
        home,
        in -> {
          id.read(in);
          int share = in.readVarInt();
          if (members.copy(id, out.bytes)) {
            out.send(share);
          }
        });
    return out.count();
  }
}
