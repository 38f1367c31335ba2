package org.evenmatch.match;

import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.LiveVersions;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.TaskContext;

/** The tables of a stored analysis. A node keeps the lists of pieces that jobs share. */
public record StoredTables(FileRef analysis) implements LiveVersions {
  @Override
  public JobTables tables(TaskContext context) {
    return AnalysisHead.tables(context.files(), context.kept(), analysis);
  }
}
