package org.evenmatch.serve;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a list's records in large <i>windows</i>, ahead of its harvester. Records are stored in
 * compressed pages and listed in another order, so the larger a window, the fewer pages a record
 * costs. Windows only save time: what none has is fetched when it is asked for.
 */
final class ReadAhead implements AutoCloseable {
  static final int MOST_ITEMS = 32_768;

  /** Of one list, and of all. A window takes about 6 KB of disk for each item. */
  private static final int AHEAD = 4;

  private static final int MOST_WINDOWS = 12;

  /** A list's first window is smaller, as its harvester waits for it. */
  private static final int FIRST_ITEMS = 8_192;

  private static final Duration IDLE = Duration.ofSeconds(60);

  private static final class Window {
    final ListPosition.Harvest list;
    final long start;
    final CompletableFuture<EntityBatch> batch = new CompletableFuture<>();
    EntityBatch.@Nullable Head head;

    Window(ListPosition.Harvest list, long start) {
      this.list = list;
      this.start = start;
    }

    boolean covers(long position) {
      return start == position
          || (start < position && head != null && (head.next() == null || position < head.next()));
    }
  }

  private final EntityBatch.Source cluster;
  private final String dataset;
  private final List<Window> windows = new ArrayList<>();

  /** A window that is dropped keeps its room until it has been fetched. */
  private final Semaphore room = new Semaphore(MOST_WINDOWS);

  /** Where each list with windows stands. */
  private final Map<ListPosition.Harvest, ListPosition> reached = new HashMap<>();

  ReadAhead(EntityBatch.Source cluster, String dataset) {
    this.cluster = cluster;
    this.dataset = dataset;
  }

  /** A batch with the items from a position on, which may have earlier ones too. */
  EntityBatch open(ListPosition.Harvest list, long position, int limit) {
    Window window = find(list, position);
    if (window != null) {
      EntityBatch batch = window.batch.exceptionally(_ -> null).join();
      synchronized (this) {
        if (batch != null && windows.contains(window) && window.covers(position)) {
          return batch.share();
        }
      }
    }
    return cluster.fetch(list.call(dataset, position, limit, true));
  }

  /** Notes where a list goes on, drops the windows behind, and begins those ahead. */
  synchronized void expect(ListPosition next) {
    reached.put(next.harvest(), next);
    drop(
        window ->
            window.list.equals(next.harvest())
                && window.start < next.start()
                && !window.covers(next.start()));
    extend(next.harvest());
    if (windows.stream().noneMatch(window -> window.list.equals(next.harvest()))) {
      reached.remove(next.harvest());
    } else {
      CompletableFuture.delayedExecutor(IDLE.toSeconds(), TimeUnit.SECONDS)
          .execute(() -> endIfAt(next));
    }
  }

  synchronized void end(ListPosition.Harvest list) {
    reached.remove(list);
    drop(window -> window.list.equals(list));
  }

  private synchronized void endIfAt(ListPosition position) {
    if (position.equals(reached.get(position.harvest()))) {
      end(position.harvest());
    }
  }

  private synchronized @Nullable Window find(ListPosition.Harvest list, long position) {
    return windows.stream()
        .filter(window -> window.list.equals(list) && window.covers(position))
        .findFirst()
        .orElse(null);
  }

  /** Begins a list's next window, once the last one's end is known. */
  private void extend(ListPosition.Harvest list) {
    ListPosition at = reached.get(list);
    if (at == null) {
      return;
    }
    Long start = at.start();
    for (int ahead = 0; ahead < AHEAD && start != null; ahead++) {
      Window window = find(list, start);
      if (window == null && room.tryAcquire()) {
        begin(new Window(list, start), ahead == 0 ? FIRST_ITEMS : MOST_ITEMS);
      }
      if (window == null || window.head == null) {
        return;
      }
      start = window.head.next();
    }
  }

  private void begin(Window window, int limit) {
    windows.add(window);
    Thread.ofPlatform()
        .daemon()
        .name("read-ahead")
        .start(
            () -> {
              try {
                window.batch.complete(
                    cluster.fetch(
                        window.list.call(dataset, window.start, limit, true),
                        head -> learn(window, head)));
              } catch (RuntimeException | Error e) {
                // The harvester's own request will meet the failure, if it lasts.
                drop(window::equals);
                window.batch.completeExceptionally(e);
              }
            });
  }

  private synchronized void learn(Window window, EntityBatch.Head head) {
    window.head = head;
    extend(window.list);
  }

  private synchronized void drop(Predicate<Window> unwanted) {
    for (Window window : windows.stream().filter(unwanted).toList()) {
      windows.remove(window);
      var _ = window.batch.thenAccept(EntityBatch::close).whenComplete((_, _) -> room.release());
    }
  }

  @Override
  public synchronized void close() {
    reached.clear();
    drop(_ -> true);
  }
}
