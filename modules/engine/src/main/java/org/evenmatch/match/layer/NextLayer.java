package org.evenmatch.match.layer;

import java.util.List;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes a job's result from its parent's: without the pairs of the record versions that went, and
 * with a layer of the pairs of those that came. A flow does this at most once.
 */
public final class NextLayer {
  private final FlowContext flow;
  private final String yaml;
  private final JobSpec job;
  private final Manifest parent;
  private final Masking masking;

  private NextLayer(
      FlowContext flow,
      String yaml,
      Manifest parent,
      List<SnapshotParts.Placed> went,
      long records) {
    this.flow = flow;
    this.yaml = yaml;
    this.parent = parent;
    job = JobFile.parse(yaml);
    if (!parent.reproducible(job) || parent.index().keyHash() != job.keyHash()) {
      throw new IllegalArgumentException("the parent's keys and outcomes cannot be made again");
    }
    masking = new Masking(flow, yaml, job, parent, went, records);
  }

  /**
   * Starts to mask the versions that went, and does not wait.
   *
   * @param yaml the job file, whose fields, blocking and levels must be the parent's
   * @param records about how many the snapshot has
   */
  public static NextLayer start(
      FlowContext flow,
      String yaml,
      Manifest parent,
      List<SnapshotParts.Placed> went,
      long records) {
    return new NextLayer(flow, yaml, parent, went, records);
  }

  /** Whether {@link #finish} will read each of the parent's parts through. */
  public boolean readsParts() {
    return masking.hasNewIds();
  }

  /**
   * Returns the job's manifest, which is not saved yet. It fails unless the mask takes just as many
   * pairs from the parent's files as are gone. Both arguments are under the job's weights.
   *
   * @param layer the pairs with a version that came; null if none came
   * @param gone the parent's pairs with a version that went
   */
  public Manifest finish(@Nullable Manifest layer, Histogram gone) {
    Outcomes outcomes = new Outcomes(job.model());
    Manifest below = Reweighing.run(flow, yaml, parent);
    Histogram pairs = below.histogram(outcomes);
    Histogram came = layer == null ? new Histogram(outcomes) : layer.histogram(outcomes);
    if (pairs.binWidth() > 0 && gone.pairs() > 0) {
      // The remaining scores may fit narrower bins, and only the files can tell.
      Manifest uncounted = Manifests.stack(below, masking.await(), layer, pairs);
      return Reweighing.recount(flow, yaml, uncounted, pairs.pairs() - gone.pairs() + came.pairs());
    }
    if (gone.pairs() > 0) {
      pairs.subtract(gone);
    }
    long inherited = pairs.pairs();
    Manifest whole =
        Manifests.stack(below, masking.await(), layer, pairs.addEncoded(came.encode()));
    if (readsParts() || gone.pairs() > 0) {
      MaskCheck.run(flow, whole.sources().subList(0, below.parts().size()), inherited);
    }
    return whole;
  }
}
