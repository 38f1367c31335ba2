package org.evenmatch.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Joins small pieces of work, as each task costs the leader time and may leave a file. */
public final class Bundles {
  private Bundles() {}

  /** Cuts a list into runs that weigh at most so much, unless a single item weighs more. */
  public static <T> List<List<T>> of(List<T> items, ToDoubleFunction<T> weight, double most) {
    List<List<T>> bundles = new ArrayList<>();
    double room = Double.NEGATIVE_INFINITY;
    for (T item : items) {
      double own = weight.applyAsDouble(item);
      if (own > room) {
        bundles.add(new ArrayList<>());
        room = most;
      }
      bundles.getLast().add(item);
      room -= own;
    }
    return bundles;
  }
}
