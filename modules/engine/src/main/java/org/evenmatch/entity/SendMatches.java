package org.evenmatch.entity;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Sends the matches in one share of the result to the owners of the broken large components. */
record SendMatches(List<FileRef> files, int share, int owners) implements Work<Long> {
  /** The decision that lists those components' keys, in rising order. */
  static final String COMPONENTS = "broken-components";

  @Override
  public Long run(TaskContext context) {
    long[] broken = context.decision(COMPONENTS, long[].class);
    LargeMembers members =
        LargeMembers.read(context.input(0), share, key -> Arrays.binarySearch(broken, key) >= 0);
    if (members.isEmpty()) {
      return 0L;
    }
    EntityJob job = EntityJob.of(context);
    RecordWriter out = new RecordWriter(context.output(owners));
    MatchWriter matches = new MatchWriter(job, out, context.memory());
    SectionReader.forEach(
        context, files, job::isMatch, section -> matches.write(section, members.in(section)));
    return out.count();
  }
}
