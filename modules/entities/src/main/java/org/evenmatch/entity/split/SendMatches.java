package org.evenmatch.entity.split;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.SectionReader;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pairs that {@link EntityJob#travels travel} in one share of the result to the owners of
 * some components.
 *
 * @param components the decision that lists their keys in rising order; null for all located ones
 */
record SendMatches(List<MaskedFile> files, int share, int owners, @Nullable String components)
    implements Work<Long> {
  /** The large components that break a rule, and were not finished. */
  static final String BROKEN = "broken-components";

  /** The large components that their owners try to {@link SplitSparse finish}. */
  static final String SPARSE = "sparse-components";

  @Override
  public Long run(TaskContext context) {
    long[] keys = components == null ? null : context.decision(components, long[].class);
    LargeMembers members =
        LargeMembers.read(
            context, share, key -> keys == null || Arrays.binarySearch(keys, key) >= 0);
    if (members.isEmpty()) {
      return 0L;
    }
    EntityJob job = EntityJob.of(context);
    RecordWriter out = new RecordWriter(context.output(owners));
    MatchWriter matches = new MatchWriter(job, out, context.memory());
    SectionReader.forEach(
        context, files, job::travels, section -> matches.write(section, members.in(section)));
    return out.count();
  }
}
