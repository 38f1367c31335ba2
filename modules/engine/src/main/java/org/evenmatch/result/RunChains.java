package org.evenmatch.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Follows each split block's runs through the layers, oldest first. A layer names only the runs
 * that it adds to those of the last layer with the same block.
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

  /** A new layer's block, without its last runs if those are just the ones followed so far. */
  Manifest.Split abridge(Manifest.Split whole) {
    List<Manifest.Run> runs = whole.runs();
    int own = runs.size() - latest.getOrDefault(keyOf(whole), List.of()).size();
    if (own < 0 || own == runs.size()) {
      return whole;
    }
    int from = runs.get(own).firstSubBlock();
    return from > 0 && areSame(runs.subList(own, runs.size()), inherited(whole, from))
        ? new Manifest.Split(
            whole.keyHigh(), whole.keyLow(), List.copyOf(runs.subList(0, own)), from, whole.tiles())
        : whole;
  }

  private List<Manifest.Run> inherited(Manifest.Split split, int from) {
    return latest.getOrDefault(keyOf(split), List.of()).stream()
        .map(run -> run.movedBy(from))
        .toList();
  }

  private static boolean areSame(List<Manifest.Run> some, List<Manifest.Run> others) {
    return IntStream.range(0, some.size())
        .allMatch(
            i ->
                some.get(i).ranks().equals(others.get(i).ranks())
                    && some.get(i).firstSubBlock() == others.get(i).firstSubBlock()
                    && Arrays.equals(some.get(i).slices(), others.get(i).slices()));
  }

  private static Key keyOf(Manifest.Split split) {
    return new Key(split.keyHigh(), split.keyLow());
  }
}
