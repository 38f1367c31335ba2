package org.evenmatch.analysis;

import java.util.function.Function;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.record.Column;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;

/**
 * A stored sub-block that is ready to be scored as a tile's columns. A node keeps it for change
 * rounds and for {@code match}. It has the members that are gone too, so it outlasts their going.
 */
public record PreparedMembers(Column ids, EarlierKeys earlierKeys, Scorer.Rows rows) {
  /**
   * Takes it from a cache, or reads and prepares it.
   *
   * @param name that of the job
   */
  public static PreparedMembers of(
      ValueCache cache,
      String name,
      SubBlockFiles subBlocks,
      int subBlock,
      FileSource files,
      Function<Column[], Scorer.Rows> preparer) {
    return cache.get(
        name + subBlocks.wholeName(subBlock),
        PreparedMembers.class,
        () -> {
          Members members = subBlocks.stored(subBlock, files, true);
          Column[] fields =
              members.fields().length == 0
                  ? new Column[] {Column.missing(members.size())}
                  : members.fields();
          return new PreparedMembers(members.ids(), members.earlierKeys(), preparer.apply(fields));
        },
        PreparedMembers::heapBytes);
  }

  /** The same in a task of the run's job. */
  public static PreparedMembers of(
      TaskContext context, SubBlockFiles subBlocks, int subBlock, FileSource files) {
    JobTools tools = RunJob.tools(context);
    return of(
        context.kept(),
        tools.name(),
        subBlocks,
        subBlock,
        files,
        fields -> tools.withScorer(scorer -> scorer.prepare(fields)));
  }

  public static boolean isKept(TaskContext context, SubBlockFiles subBlocks, int subBlock) {
    String name = RunJob.tools(context).name() + subBlocks.wholeName(subBlock);
    return context.kept().has(name, PreparedMembers.class);
  }

  /** See {@link Members#withSources}. */
  public EarlierKeys earlierKeys(LinkedSources sources) {
    return new Members(ids, BodyCodec.NO_FIELDS, earlierKeys).withSources(sources).earlierKeys();
  }

  private long heapBytes() {
    return ids.byteSize() + 12L * ids.rows() + 4L * earlierKeys.keys().length + rows.heapBytes();
  }
}
