package org.evenmatch.evaluate;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.evaluate.Evaluation.Quality;

/** A job's entities, each known by the hash of its id, as far as they can be judged by labels. */
final class FoundEntities {
  private static final Hasher64 HASH = Hashing.xxh3_64();

  private final Labels labels;

  /** For each entity of several records, those beside the one that it is named after. */
  private final Long2IntOpenHashMap others = new Long2IntOpenHashMap();

  /** Numbers the entities that have a labelled record. */
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

  /** The entity of each labelled id, or {@link Labels#NONE} if that names no record. */
  private final int[] found;

  private long allPairs;
  private long largest;
  private String largestId = "";

  FoundEntities(Labels labels) {
    this.labels = labels;
    found = new int[labels.size()];
    Arrays.fill(found, Labels.NONE);
  }

  void add(String id, String entityId, int labelled) {
    long entity = HASH.hashCharsToLong(entityId);
    long earlier = id.equals(entityId) ? 0 : others.addTo(entity, 1) + 1L;
    allPairs += earlier;
    if (earlier >= largest || (earlier + 1 == largest && entityId.compareTo(largestId) < 0)) {
      largest = earlier + 1;
      largestId = entityId;
    }
    if (labelled != Labels.NONE) {
      numbers.putIfAbsent(entity, numbers.size());
      found[labelled] = numbers.get(entity);
    }
  }

  Evaluation.Entities figures(long truePairs) {
    long right;
    long judged;
    if (labels.kind() == LabelColumns.Kind.ENTITIES) {
      right = Labels.equalPairs(records().mapToLong(i -> (long) found[i] << 32 | labels.entity(i)));
      judged = Labels.equalPairs(records().mapToLong(i -> found[i]));
    } else {
      right = countTogether(labels.listed(true));
      judged =
          labels.kind() == LabelColumns.Kind.TRUE_PAIRS
              ? allPairs
              : right + countTogether(labels.listed(false));
    }
    return new Evaluation.Entities(
        Quality.of(right, judged - right, truePairs), largest, largestId);
  }

  private IntStream records() {
    return IntStream.range(0, found.length).filter(i -> found[i] != Labels.NONE);
  }

  private long countTogether(LongStream pairs) {
    return pairs
        .filter(pair -> found[Labels.left(pair)] != Labels.NONE)
        .filter(pair -> found[Labels.left(pair)] == found[Labels.right(pair)])
        .count();
  }
}
