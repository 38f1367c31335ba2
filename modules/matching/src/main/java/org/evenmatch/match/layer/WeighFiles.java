package org.evenmatch.match.layer;

import java.util.List;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.result.FileWeigher;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Gives some result files to a {@link FileWeigher} for the run's job. */
record WeighFiles(List<MaskedFile> files, FileWeigher.Stale stale)
    implements Work<FileWeigher.Summary> {
  @Override
  public FileWeigher.Summary run(TaskContext context) {
    FileWeigher weigher = new FileWeigher(context, RunJob.of(context), stale);
    files.forEach(weigher::add);
    return weigher.finish();
  }
}
