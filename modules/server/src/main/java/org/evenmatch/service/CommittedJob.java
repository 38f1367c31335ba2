package org.evenmatch.service;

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

  boolean reproducible() {
    return manifest().reproducible(spec());
  }
}
