package org.evenmatch.match.layer;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.evenmatch.analysis.Key;
import org.evenmatch.result.Manifest;

/** Which parts of some layers hold the tiles of each split block. */
final class TileParts {
  private final Map<Key, Set<Integer>> byBlock = new LinkedHashMap<>();

  TileParts(Manifest layers) {
    for (Manifest.Index layer : layers.layers()) {
      for (Manifest.Split split : layer.splits()) {
        int[] tiles = split.tiles();
        Key key = new Key(split.keyHigh(), split.keyLow());
        for (int at = 0; at < tiles.length; at += 4) {
          IntStream.range(tiles[at + 2], tiles[at + 3])
              .forEach(byBlock.computeIfAbsent(key, _ -> new TreeSet<>())::add);
        }
      }
    }
  }

  /** Each once. Those of a giant lie together, so that few joined files have several giants. */
  List<Integer> byBlock() {
    return byBlock.values().stream()
        .sorted(Comparator.comparingInt(parts -> -parts.size()))
        .flatMap(Set::stream)
        .distinct()
        .toList();
  }

  /** The blocks, once each of these groups of parts has become one part. */
  List<Manifest.Split> joined(List<List<Integer>> groups) {
    Map<Integer, Integer> groupOf = new LinkedHashMap<>();
    for (int group = 0; group < groups.size(); group++) {
      for (int part : groups.get(group)) {
        groupOf.put(part, group);
      }
    }
    return byBlock.entrySet().stream()
        .map(
            block ->
                Manifest.Split.unranked(
                    block.getKey().high(),
                    block.getKey().low(),
                    block.getValue().stream().mapToInt(groupOf::get)))
        .toList();
  }
}
