package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Names a member of some big blocks, from which their keys' values can be worked out. */
public record FirstMemberWork(int[] partitions) implements Work<FirstMemberWork.Summary> {
  /** An id for each partition. */
  public record Summary(List<String> ids) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    BodyCode code = EntryCode.tables(context).bodies();
    List<String> ids = new ArrayList<>();
    for (int partition : partitions) {
      int before = ids.size();
      context
          .input(0)
          .read(
              partition,
              in -> {
                if (ids.size() == before) {
                  int end = EntryFormat.skipToBody(in) + in.position();
                  ids.add(code.id(in.array(), in.position(), end));
                }
              });
    }
    return new Summary(ids);
  }
}
