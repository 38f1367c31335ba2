package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.faults.FollowedChanges.Keys;

/**
 * The changes of a large followed data set, as a pure function of a seed. Only the latest state is
 * kept. Each load adds an id of its own, so two states with the same ids have the same records.
 *
 * <p>Records match if they agree in {@code a} or {@code b}. The other blocking rules add no pair,
 * but fill the job's tables until their layers are due to be folded.
 */
final class LargeChanges {
  static final int RECORDS = 300_000;

  /** The first changes load one source each. */
  static final int SOURCES = 4;

  /** A request below the data set's path, and what it replaces: null for a new record. */
  record Change(String path, String content, Map<String, Keys> replaced) {}

  final Map<String, Keys> records = new HashMap<>();

  /** The changes so far. */
  int count;

  private final SplittableRandom random;
  private final int size;

  LargeChanges(long seed, int size) {
    random = new SplittableRandom(seed);
    this.size = size;
  }

  static String jobFile(String dataset, int follow) {
    return FollowedChanges.jobFile(dataset, follow)
        .replaceFirst(
            "blocking: .*",
            "blocking: [[a], [b], [a, b], [a, c], [b, c], [a, d], [b, d], [b, c, d]]");
  }

  /** One value of {@code a} in 300 is the same, which gives a big block and a large entity. */
  static Keys someKeys(int size, SplittableRandom random) {
    return new Keys(
        "a" + (random.nextInt(300) == 0 ? 0 : random.nextInt(size * 2 / 3)),
        "b" + random.nextInt(3 * size));
  }

  Change next() {
    int number = count++;
    boolean first = number < SOURCES;
    String source = "s" + (first ? number : random.nextInt(SOURCES));
    int most = Catalog.pick(List.of(5, 100, size / 40), random);
    IntStream numbers =
        first
            ? IntStream.range(0, size / SOURCES)
            : random.ints(1 + random.nextInt(most), 0, size / SOURCES).distinct();
    List<String> ids = new ArrayList<>(numbers.mapToObj(n -> source + ":r" + n).toList());
    int choice = first ? -1 : random.nextInt(30);
    Map<String, Keys> replaced = new HashMap<>();
    if (choice > 25) {
      ids.forEach(id -> replaced.put(id, records.remove(id)));
      String list = ids.stream().map(FollowedChanges::bare).collect(Collectors.joining("\n"));
      return new Change("deletions?source=" + source, list, replaced);
    }
    ids.add(source + ":mark" + number);
    ids.forEach(id -> replaced.put(id, records.put(id, someKeys(size, random))));
    String load = "batches?format=csv&source=" + source;
    return choice == 0
        ? new Change(
            load + "&replace=true",
            csv(records.keySet().stream().filter(id -> id.startsWith(source)).sorted().toList()),
            replaced)
        : new Change(load, csv(ids), replaced);
  }

  private String csv(List<String> ids) {
    var table = new StringBuilder("id,a,b,c,d\n");
    for (String id : ids) {
      Keys keys = records.get(id);
      int hash = id.hashCode() & 0xffff;
      table.append(
          String.join(
              ",", FollowedChanges.bare(id), keys.a(), keys.b(), "c" + hash % 5, "d" + hash % 7));
      table.append('\n');
    }
    return table.toString();
  }
}
