package org.evenmatch.entity.component;

import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Writes some of the snapshot's records and the stars of some result files to the first level.
 *
 * @param job travels with the task, as all workers would ask the leader for it at once
 * @param memory the heap for gathering stars; fixed, so that every attempt agrees
 * @param only the records that are wanted, or null for all
 */
record ScanInputs(
    List<SpreadIds> parts,
    List<MaskedFile> files,
    EntityJob.Shared job,
    ContractionLevel level,
    long memory,
    @Nullable IdFilter only)
    implements Work<LevelOutput> {
  @Override
  public LevelOutput run(TaskContext context) {
    TaskContext.PartitionWriter output =
        new FrontCoding(context.output(level.partitions()), level.partitions());
    RecordWriter rows = new RecordWriter(output);
    Predicate<IdView> wanted = IdFilter.open(context, only);
    parts.forEach(part -> part.run(context, level, wanted, rows));
    StarWriter stars = new StarWriter(output, level);

    if (!files.isEmpty()) {
      FindStars finder = new FindStars(context, EntityJob.of(context, job), memory, stars);
      if (only == null) {
        finder.findAll(files);
      } else {
        finder.findAmong(wanted, files);
      }
    }
    return stars.sent();
  }
}
