package org.evenmatch.membership;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Waits;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers with equal queries share calls to the leader. A caller only gets the answer to a
 * call that was sent after it came, so answers stay linearizable.
 */
public final class SharedQueries {
  private final Metadata metadata;

  /** The queries that a thread is sending, each with the answer for those who came since. */
  private final Map<Query<?>, Optional<CompletableFuture<Object>>> next = new HashMap<>();

  public SharedQueries(Metadata metadata) {
    this.metadata = metadata;
  }

  /** The answer may be shared, so it must not be changed. */
  public <R> R query(Query<R> query) {
    return query.answerType().cast(Waits.result(join(query)));
  }

  private synchronized CompletableFuture<Object> join(Query<?> query) {
    CompletableFuture<Object> answer =
        next.getOrDefault(query, Optional.empty()).orElseGet(CompletableFuture::new);
    if (next.put(query, Optional.of(answer)) == null) {
      // No caller's own thread, as an interrupt of that would fail the others.
      Thread.startVirtualThread(() -> send(query));
    }
    return answer;
  }

  private void send(Query<?> query) {
    for (CompletableFuture<Object> answer; (answer = take(query)) != null; ) {
      try {
        answer.complete(metadata.query(query));
      } catch (RuntimeException | Error e) {
        answer.completeExceptionally(e);
      }
    }
  }

  private synchronized @Nullable CompletableFuture<Object> take(Query<?> query) {
    Optional<CompletableFuture<Object>> answer = Objects.requireNonNull(next.remove(query));
    answer.ifPresent(_ -> next.put(query, Optional.empty()));
    return answer.orElse(null);
  }
}
