package org.evenmatch.service;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredResult;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;

/** Opens committed jobs, and keeps the last one opened while memory allows. */
public final class CommittedJobs {
  private final Metadata metadata;
  private final RunClient runs;
  private final FileSource files;

  /** A recovery that lost part of the log may give an id out again, but never a file's name. */
  private final Cache<String, CommittedJob> byManifest =
      Caffeine.newBuilder().maximumSize(1).softValues().executor(Runnable::run).build();

  public CommittedJobs(Metadata metadata, RunClient runs, FileSource files) {
    this.metadata = metadata;
    this.runs = runs;
    this.files = files;
  }

  /** Fails with NOT_NOW before the commit, and with JOB_ENDED if there will be none. */
  public CommittedJob open(String job) {
    return open(requireJob(runs.info(job)));
  }

  CommittedJob open(RunInfo run) {
    MatchResult result = Wire.decode(result(run), MatchResult.class);
    String manifest = result.manifest().name();
    // Not a loading cache, whose waits a reader's interrupt could not end.
    CommittedJob job = byManifest.getIfPresent(manifest);
    if (job == null) {
      String yaml = new String(run.input(), StandardCharsets.UTF_8);
      job =
          new CommittedJob(
              run.id(),
              StoredResult.open(files, yaml, result),
              new JobSnapshot(metadata, run.pin()));
      byManifest.put(manifest, job);
    }
    return job;
  }

  static RunInfo requireJob(RunInfo run) {
    if (!run.kind().equals(Jobs.MATCH)) {
      throw Failure.notFound("there is no job " + run.id());
    }
    return run;
  }

  static byte[] result(RunInfo run) {
    byte[] result = run.result();
    if (result != null) {
      return result;
    }
    if (!run.state().ended()) {
      throw Failure.notNow(
          "job " + run.id() + " is " + run.state().label() + " and not committed yet");
    }
    throw new Failure(
        Failure.Kind.JOB_ENDED,
        "job " + run.id() + (run.error() == null ? " was cancelled" : " failed: " + run.error()));
  }
}
