package org.evenmatch.client;

import java.io.IOException;
import java.time.Duration;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends changes to data sets so that one which is given up can never land on top of a later one.
 * Each carries a position that the client has seen. If a later change got in first, the node
 * answers with a newer position, and only a client that still waits can repeat with it.
 *
 * <p>An older position is as safe as a fresh one, so many changes and threads can share one.
 */
public final class ChangeSender {
  /** Even a client without patience repeats so often. */
  private static final int LEAST_TRIES = 5;

  /** A busy cluster refuses a key that states a position of minutes ago. */
  private static final Duration RECENT = Duration.ofSeconds(5);

  private record Reply(boolean applied, JsonNode body) {
    static Reply of(ApiResponse response) throws IOException {
      JsonNode body = response.json();
      if (response.status() != 200 && !body.has("position")) {
        throw response.failure(body);
      }
      return new Reply(response.status() == 200, body);
    }
  }

  private final Client client;
  private long position = -1;
  private long seenAt;

  public ChangeSender(Client client) {
    this.client = client;
  }

  /** Returns the answer to the change. No file is sent again while the cluster keeps it staged. */
  public JsonNode apply(ApiCall call) {
    ApiCall change = call.mayBeDated() ? call.dated(recentPosition()) : call;
    ApiCall next = change;
    @Nullable JsonNode rejects = null;
    long start = 0;
    for (int tries = 1; ; tries++) {
      Reply reply = client.call(next.at(position()), Reply::of);
      JsonNode body = reply.body();
      rejects = body.has("rejects") ? body.get("rejects") : rejects;
      if (reply.applied()) {
        return rejects == null ? body : ((ObjectNode) body).set("rejects", rejects);
      }
      start = tries == 1 ? System.nanoTime() : start;
      if (tries >= LEAST_TRIES
          && Duration.ofNanos(System.nanoTime() - start).compareTo(client.patience()) > 0) {
        throw Failure.notNow("other changes to the data set keep getting in first");
      }
      see(body.path("position").asLong());
      next = body.has("upload") ? change.beside("uploads", body.get("upload").asString()) : change;
    }
  }

  private synchronized long position() {
    if (position < 0) {
      see(client.json(ApiCall.get("position")).path("position").asLong());
    }
    return position;
  }

  private synchronized long recentPosition() {
    if (System.nanoTime() - seenAt > RECENT.toNanos()) {
      position = -1;
    }
    return position();
  }

  private synchronized void see(long newer) {
    seenAt = System.nanoTime();
    position = newer;
  }
}
