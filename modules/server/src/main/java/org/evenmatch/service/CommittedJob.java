package org.evenmatch.service;

import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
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

  /** Only a job across sources fetches its whole snapshot for this. */
  LinkedSources sources() {
    return spec().acrossSources() ? LinkedSources.all(snapshot.get()) : LinkedSources.NONE;
  }
}
