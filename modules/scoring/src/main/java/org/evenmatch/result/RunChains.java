package org.evenmatch.result;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows each split block's runs through the layers, oldest first. Before format 8, a layer named
 * only the runs that it adds to those of the last layer with the same block.
 */
final class RunChains {
  private record Key(long high, long low) {}

  private final Map<Key, List<Manifest.Run>> latest = new HashMap<>();

  /** Takes a block of the next layer, and returns all its runs. */
  List<Manifest.Run> follow(Manifest.Split split) {
    List<Manifest.Run> all = new ArrayList<>(split.runs());
    if (split.inheritedFrom() > 0) {
      all.addAll(inherited(split, split.inheritedFrom()));
    }
    latest.put(keyOf(split), all);
    return all;
  }

  private List<Manifest.Run> inherited(Manifest.Split split, int from) {
    return latest.getOrDefault(keyOf(split), List.of()).stream()
        .map(run -> run.movedBy(from))
        .toList();
  }

  private static Key keyOf(Manifest.Split split) {
    return new Key(split.keyHigh(), split.keyLow());
  }
}
