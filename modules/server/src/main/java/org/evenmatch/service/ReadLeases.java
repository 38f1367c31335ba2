package org.evenmatch.service;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.ReaderTable;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.AgeReaders;
import org.evenmatch.metadata.run.FindHeldRun;
import org.evenmatch.metadata.run.HoldRun;
import org.evenmatch.metadata.run.ReleaseRun;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds jobs for their readers, so that a drop takes no file from a read that has begun. */
public final class ReadLeases {
  private static final Logger LOG = LoggerFactory.getLogger(ReadLeases.class);
  private static final Duration TICK = Duration.ofSeconds(10);

  /** Renews a hold until it is closed. */
  public interface Renewal extends AutoCloseable {
    @Override
    void close();
  }

  private final Metadata metadata;
  private final Duration tick;

  public ReadLeases(Cluster cluster) {
    this(cluster, TICK);
  }

  ReadLeases(Cluster cluster, Duration tick) {
    this.metadata = cluster.metadata();
    this.tick = tick;
    cluster.whileLeading("reader-clock", this::keepTime);
  }

  /**
   * Holds a job if it is committed, and returns it in any state.
   *
   * @param reader a name of the client's choice, or null
   * @param continues whether the request is a later one of a read, which a drop does not stop
   */
  public RunInfo hold(String job, @Nullable String reader, boolean continues) {
    RunInfo held = reader == null ? metadata.query(new FindHeldRun(job, continues)).run() : null;
    return held != null ? held : metadata.submit(new HoldRun(job, checked(reader), continues));
  }

  public Renewal renew(String job, @Nullable String reader) {
    CountDownLatch closed = new CountDownLatch(1);
    Thread.startVirtualThread(() -> renewUntil(closed, job, reader));
    return closed::countDown;
  }

  public void release(String job, @Nullable String reader) {
    metadata.submit(new ReleaseRun(job, checked(reader)));
  }

  /**
   * Releases on another thread, as the caller's may be interrupted. A failure lets the hold lapse.
   */
  public void releaseSoon(String job, @Nullable String reader) {
    Thread.startVirtualThread(
        () -> {
          try {
            release(job, reader);
          } catch (Failure failure) {
            LOG.debug("a hold on {} was not released: {}", job, failure.getMessage());
          }
        });
  }

  private void renewUntil(CountDownLatch closed, String job, @Nullable String reader) {
    try {
      while (!closed.await(tick.toMillis(), TimeUnit.MILLISECONDS)) {
        try {
          hold(job, reader, true);
        } catch (Failure failure) {
          LOG.debug("a hold on {} was not renewed: {}", job, failure.getMessage());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepTime(Leadership leadership) {
    try {
      while (true) {
        Thread.sleep(tick);
        if (!leadership.read(state -> state.runs().readers().isEmpty())) {
          long ticks = leadership.read(state -> state.runs().readers().ticks());
          var _ = leadership.propose(new AgeReaders(ticks));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  static String checked(@Nullable String reader) {
    return reader == null ? ReaderTable.ANYONE : NameRules.token("a reader's name", reader);
  }
}
