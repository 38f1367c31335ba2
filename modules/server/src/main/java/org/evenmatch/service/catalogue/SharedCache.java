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
