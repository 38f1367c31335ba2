package org.evenmatch.service.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.catalogue.Publisher;
import org.jspecify.annotations.Nullable;

/**
 * Runs the job and the entities of the next round while its caller publishes. Each of the three
 * steps takes the rounds in their order. It holds nothing that the log lacks, so a failure merely
 * ends it. See journal/a-pipeline-of-rounds.md.
 */
final class Pipeline implements AutoCloseable {
  /** A third gains little on idle machines, and on busy ones slows the round that is due. */
  private static final int MOST_ROUNDS = 2;

  /** What a round does before its publication. */
  interface Steps {
    /** Waits for a change that neither the last job nor the latest publication has. */
    void awaitChange(@Nullable RunInfo last);

    /** Starts or finds the job after the last one, and waits for its commit. */
    RunInfo runJob(@Nullable RunInfo last);

    /** The committed fold of entities and editions, if there is one. */
    Publisher.@Nullable Fold fold();

    void findEntities(RunInfo job, Publisher.@Nullable Fold fold);
  }

  /**
   * A job with its entities.
   *
   * @param fold one that they have adopted, and that its publication is to adopt and drop
   */
  record Prepared(RunInfo job, Publisher.@Nullable Fold fold) {}

  private final Steps steps;
  private final RoundPace pace = new RoundPace(Lane.BACKLOG.toNanos());
  private final List<Thread> threads;

  private final Deque<RunInfo> toGroup = new ArrayDeque<>();
  private final Deque<Prepared> toPublish = new ArrayDeque<>();

  private boolean publishing;
  private int most;
  private boolean entitiesFailed;
  private @Nullable RuntimeException failure;

  /**
   * Starts its threads.
   *
   * @param careful whether the first round runs alone
   */
  Pipeline(Steps steps, boolean careful, ThreadFactory factory) {
    this.steps = steps;
    most = careful ? 1 : MOST_ROUNDS;
    threads = List.of(factory.newThread(this::runJobs), factory.newThread(this::findEntities));
    threads.forEach(Thread::start);
  }

  /**
   * Takes the last answer as published, and waits for the next. A failed step throws once the round
   * before it is out.
   */
  synchronized Prepared next() {
    if (publishing) {
      long now = System.nanoTime();
      pace.publication.end(now);
      pace.publication.begin(now);
      toPublish.removeFirst();
      publishing = false;
      most = MOST_ROUNDS;
      notifyAll();
    }
    while (toPublish.isEmpty()) {
      if (failure != null && (entitiesFailed || toGroup.isEmpty())) {
        throw failure;
      }
      await(Long.MAX_VALUE);
    }
    publishing = true;
    return toPublish.getFirst();
  }

  /** Runs that have started go on, and the next pipeline finds them. */
  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void runJobs() {
    try {
      for (RunInfo last = null; ; ) {
        awaitRoom();
        steps.awaitChange(last);
        synchronized (this) {
          pace.job.begin(System.nanoTime());
        }
        last = steps.runJob(last);
        committed(last);
      }
    } catch (RuntimeException | Error e) {
      fail(e, false);
    }
  }

  private synchronized void awaitRoom() {
    for (long delay; (delay = delay(System.nanoTime())) > 0; ) {
      await(delay);
    }
  }

  private long delay(long now) {
    if (toGroup.size() + toPublish.size() >= most) {
      return Long.MAX_VALUE;
    }
    if (!toGroup.isEmpty()) {
      return pace.whileGrouping(now);
    }
    return toPublish.isEmpty() ? 0 : pace.whilePublishing(now);
  }

  private synchronized void committed(RunInfo job) {
    long now = System.nanoTime();
    pace.job.end(now);
    if (toGroup.isEmpty()) {
      pace.entities.begin(now);
    }
    toGroup.add(job);
    notifyAll();
  }

  private void findEntities() {
    try {
      // A publication drops its fold, so no later round may name it.
      for (Publisher.Fold adopted = null; ; ) {
        RunInfo job = nextToGroup();
        Publisher.Fold fold = steps.fold();
        Publisher.Fold fresh = fold == null || fold.equals(adopted) ? null : fold;
        steps.findEntities(job, fresh);
        adopted = fold;
        grouped(new Prepared(job, fresh));
      }
    } catch (RuntimeException | Error e) {
      fail(e, true);
    }
  }

  private synchronized RunInfo nextToGroup() {
    while (toGroup.isEmpty()) {
      await(Long.MAX_VALUE);
    }
    return toGroup.getFirst();
  }

  private synchronized void grouped(Prepared round) {
    long now = System.nanoTime();
    pace.entities.end(now);
    pace.entities.begin(now);
    if (toPublish.isEmpty()) {
      pace.publication.begin(now);
    }
    toGroup.removeFirst();
    toPublish.add(round);
    notifyAll();
  }

  private synchronized void fail(Throwable cause, boolean ofEntities) {
    if (failure == null || ofEntities) {
      failure = cause instanceof RuntimeException known ? known : new IllegalStateException(cause);
    }
    entitiesFailed |= ofEntities;
    notifyAll();
  }

  private void await(long nanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }
}
