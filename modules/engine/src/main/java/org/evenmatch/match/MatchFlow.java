package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.Key;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;

/**
 * A job, from its snapshot to its commit.
 *
 * @param sampled turns the big keys that the sample found into those that the job starts with
 */
public record MatchFlow(
    String yaml, JobSpec job, Snapshot snapshot, UnaryOperator<List<Key>> sampled) implements Flow {
  public MatchFlow(String yaml, JobSpec job, Snapshot snapshot) {
    this(yaml, job, snapshot, UnaryOperator.identity());
  }

  public MatchFlow(String yaml, Snapshot snapshot) {
    this(yaml, JobFile.parse(yaml), snapshot);
  }

  @Override
  public Commit run(FlowContext flow) {
    MatchPass pass = MatchPass.full(flow, yaml, job, snapshot, sampled);
    Manifest manifest = pass.manifest();
    FileRef manifestFile = manifest.save(flow.sink());
    List<FileRef> keep = new ArrayList<>(manifest.files());
    keep.add(manifestFile);
    long bytes = keep.stream().mapToLong(FileRef::size).sum();
    return new Commit(
        new MatchResult(manifestFile, bytes, pass.heavyCopies(), pass.findings().storing(bytes)),
        keep);
  }
}
