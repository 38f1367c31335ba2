package org.evenmatch.service;

import java.util.Set;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredResult;
import org.evenmatch.result.Manifest;
import org.evenmatch.score.Outcomes;

/** A committed job, opened for reading. */
public record CommittedJob(String id, StoredResult stored, JobSnapshot snapshot) {
  public String yaml() {
    return stored.yaml();
  }

  public JobSpec spec() {
    return stored.spec();
  }

  public Outcomes outcomes() {
    return stored.outcomes();
  }

  public MatchResult result() {
    return stored.result();
  }

  public Manifest manifest() {
    return stored.manifest();
  }

  /**
   * Whether its keys and scores come out the same when they are made again. They need not, if an
   * earlier release ran it with normalizers that have since been corrected.
   */
  boolean reproducible() {
    return manifest().version() == Manifest.VERSION
        || spec().fields().values().stream()
            .flatMap(field -> field.steps().stream())
            .allMatch(step -> Set.of("fold", "prefix").contains(step.name()));
  }
}
