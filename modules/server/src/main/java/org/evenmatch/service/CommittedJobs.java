package org.evenmatch.service;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredResult;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;

/** Opens committed jobs, and keeps the last one opened while memory allows. */
public final class CommittedJobs {
  /** Manifests from this size on take megabytes to decode, and so take turns. */
  private static final int LARGE_MANIFEST_BYTES = 32 << 10;

  private final Semaphore readingLarge = new Semaphore(1, true);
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

  FileSource files() {
    return files;
  }

  /** Fails with NOT_NOW before the commit, and with JOB_ENDED if there will be none. */
  public CommittedJob open(String job) {
    return open(requireJob(runs.info(job)));
  }

  CommittedJob open(RunInfo run) {
    MatchResult result = Wire.decode(result(run), MatchResult.class);
    CommittedJob job = byManifest.getIfPresent(result.manifest().name());
    if (job != null) {
      return job;
    }
    // Not a loading cache, whose waits a reader's interrupt could not end.
    if (result.manifest().size() < LARGE_MANIFEST_BYTES && result.commonValues() == null) {
      return read(run, result);
    }
    Waits.acquire(readingLarge, 1);
    try {
      job = byManifest.getIfPresent(result.manifest().name());
      return job != null ? job : read(run, result);
    } finally {
      readingLarge.release();
    }
  }

  private CommittedJob read(RunInfo run, MatchResult result) {
    String yaml = new String(run.input(), StandardCharsets.UTF_8);
    CommittedJob job =
        new CommittedJob(
            run.id(), StoredResult.open(files, yaml, result), new JobSnapshot(metadata, run.pin()));
    byManifest.put(result.manifest().name(), job);
    return job;
  }

  static RunInfo requireJob(RunInfo run) {
    if (!run.kind().equals(Jobs.MATCH)) {
      throw Failure.notFound("there is no job " + run.id());
    }
    return run;
  }

  /** A run's result. Fails with NOT_NOW before its end, and with JOB_ENDED without one. */
  public static byte[] result(RunInfo run) {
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
