package org.evenmatch.service.catalogue;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.evenmatch.base.Waits;

/**
 * A few values, each of which one caller at a time loads, so that a new publication is opened once
 * and not by all its first readers. Unlike with Caffeine's own loading, an interrupt ends a wait.
 */
final class SharedCache<K, V> {
  private final Cache<K, V> values;
  private final Map<K, Semaphore> loading = new ConcurrentHashMap<>();

  SharedCache(int size) {
    values = Caffeine.newBuilder().maximumSize(size).softValues().executor(Runnable::run).build();
  }

  /**
   * For a value of each recent edition that grows with its sources or batches. Soft values stay
   * until the heap is full, and collections are slow long before.
   */
  static <K, V> SharedCache<K, V> ofLargeValues() {
    return new SharedCache<>(Math.clamp(Runtime.getRuntime().maxMemory() / (64 << 20), 4, 16));
  }

  V get(K key, Supplier<V> loader) {
    V value;
    while ((value = values.getIfPresent(key)) == null) {
      Semaphore own = new Semaphore(0);
      Semaphore other = loading.putIfAbsent(key, own);
      if (other == null) {
        try {
          value = loader.get();
          values.put(key, value);
          return value;
        } finally {
          loading.remove(key);
          own.release(Integer.MAX_VALUE);
        }
      }
      Waits.acquire(other, 1);
    }
    return value;
  }
}
