package org.evenmatch.base;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Values that a process keeps for later requests, within its memory budget. */
public interface ValueCache {
  /** Keeps nothing. */
  ValueCache NONE =
      new ValueCache() {
        @Override
        public <T> T get(String name, Class<T> type, Supplier<T> loader, ToLongFunction<T> bytes) {
          return loader.get();
        }

        @Override
        public long capacity() {
          return 0;
        }
      };

  /** The value of a name and a type, which must never stand for another value. */
  <T> T get(String name, Class<T> type, Supplier<T> loader, ToLongFunction<T> bytes);

  /** Whether {@link #get} would probably not have to load the value. */
  default boolean has(String name, Class<?> type) {
    return false;
  }

  /** The most bytes that it keeps. */
  long capacity();
}
