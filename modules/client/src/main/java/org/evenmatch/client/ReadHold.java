package org.evenmatch.client;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Failure;

/**
 * Renews a reader's hold on a job, an export or a backup until it is closed, and then releases it.
 */
public final class ReadHold implements AutoCloseable {
  private static final Duration RENEWAL = Duration.ofSeconds(15);

  /** A hold that is not released lapses by itself, so the release is not worth a long wait. */
  private static final Duration LONGEST_RELEASE = Duration.ofSeconds(1);

  private final Client client;
  private final ApiCall renew;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread holder;

  /** Takes the segments of the hold's path. */
  public ReadHold(Client client, String... path) {
    this.client = client;
    renew = ApiCall.post(path);
    ApiCall release = ApiCall.delete(path);
    holder = Thread.ofPlatform().daemon().start(() -> hold(release));
  }

  /** Whether the cluster says that what was held is gone. */
  boolean hasLapsed() {
    try {
      client.json(renew);
      return false;
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.NOT_FOUND) {
        throw failure;
      }
      return true;
    }
  }

  private void hold(ApiCall release) {
    try {
      while (!closed.await(RENEWAL.toSeconds(), TimeUnit.SECONDS)) {
        send(renew);
      }
      send(release);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void send(ApiCall call) {
    try {
      client.json(call);
    } catch (Failure _) {
      // The read's own requests report what matters.
    }
  }

  @Override
  public void close() {
    closed.countDown();
    try {
      holder.join(LONGEST_RELEASE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
