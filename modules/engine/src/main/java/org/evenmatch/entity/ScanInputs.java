package org.evenmatch.entity;

import java.util.List;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Writes some of the snapshot's records and the stars of some result files to the first level.
 *
 * @param job travels with the task, as all workers would ask the leader for it at once
 * @param memory the heap for gathering stars; fixed, so that every attempt agrees
 */
record ScanInputs(
    List<SpreadIds> parts,
    List<MaskedFile> files,
    EntityJob.Shared job,
    ContractionLevel level,
    long memory)
    implements Work<LevelOutput> {
  @Override
  public LevelOutput run(TaskContext context) {
    TaskContext.PartitionWriter output =
        new FrontCoding(context.output(level.partitions()), level.partitions());
    RecordWriter rows = new RecordWriter(output);
    parts.forEach(part -> part.run(context, level, rows));
    StarWriter stars = new StarWriter(output, level);
    if (!files.isEmpty()) {
      new FindStars(EntityJob.of(context, job), stars).run(context, files, memory);
    }
    return stars.sent();
  }
}
