package org.evenmatch.entity;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the pairs that {@link EntityJob#travels travel} in one share of the result to the owners of
 * the broken large components, or of all small ones.
 */
record SendMatches(List<FileRef> files, int share, int owners, boolean large)
    implements Work<Long> {
  /** The decision that lists the broken components' keys, in rising order. */
  static final String COMPONENTS = "broken-components";

  @Override
  public Long run(TaskContext context) {
    long[] broken = large ? context.decision(COMPONENTS, long[].class) : new long[0];
    LargeMembers members =
        LargeMembers.read(context, share, key -> !large || Arrays.binarySearch(broken, key) >= 0);
    if (members.isEmpty()) {
      return 0L;
    }
    EntityJob job = EntityJob.of(context);
    RecordWriter out = new RecordWriter(context.output(owners));
    MatchWriter matches = new MatchWriter(job, out, context.memory());
    SectionReader.forEach(
        context, files, job::travels, section -> matches.write(section, members.in(section), _ -> true));
    return out.count();
  }
}
