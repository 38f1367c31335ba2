package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RecordsByKey;
import org.evenmatch.base.Failure;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Finds partners by look-ups. A key with a stored block is scored there, and the others' records
 * come from the job's tables.
 */
record IndexedPartners(
    RecordsByKey tables, FileSource files, FileWork.Runner holders, BigBlockSearch blocks)
    implements PartnerSource {
  /** In a list that grows. */
  private static final int BYTES_PER_NUMBER = 16;

  /** Fewer rows cost less than the numbers of a big block's members. */
  private static final int WORTH_SIFTING = 48;

  @Override
  public void find(
      NewRecordScorer asked,
      BitSet watched,
      double minScore,
      WorkingMemory memory,
      Listener listener) {
    Map<Key, IntList> tiled = new LinkedHashMap<>();
    Map<Key, IntList> listed = new LinkedHashMap<>();
    asked
        .blocks()
        .forEach(
            (key, records) ->
                (blocks.has(key) && records.intStream().noneMatch(watched::get) ? tiled : listed)
                    .put(key, records));
    try {
      blocks.score(asked, tiled, minScore, listener);
      tables.read(files, holders, numbersBeside(tiled, listed, memory), listener::records);
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.DAMAGED ? new MatchTarget.LostTables(failure) : failure;
    }
  }

  /**
   * The records with a listed key, ascending. Big blocks often share their members, so those are
   * left out that the key's new records have all met in a tile.
   */
  private long[] numbersBeside(
      Map<Key, IntList> tiled, Map<Key, IntList> listed, WorkingMemory memory) {
    Map<Integer, Set<Key>> tilesOf = new HashMap<>();
    tiled.forEach(
        (key, records) ->
            records.forEach(
                (int record) -> tilesOf.computeIfAbsent(record, _ -> new HashSet<>()).add(key)));
    Map<Set<Key>, LongArrayList> byTiles =
        probe(
            listed.keySet(),
            key -> commonTo(Objects.requireNonNull(listed.get(key)), tilesOf),
            memory);

    Set<Key> sieves = new HashSet<>();
    byTiles.forEach(
        (met, numbers) -> sieves.addAll(numbers.size() < WORTH_SIFTING ? Set.of() : met));
    // The tables list a stored block's members exactly, and in ascending order.
    Map<Key, LongArrayList> members = probe(sieves, Function.identity(), memory);
    LongArrayList all = new LongArrayList();
    byTiles.forEach(
        (met, numbers) -> {
          for (Key key : met) {
            LongArrayList some = members.getOrDefault(key, LongArrayList.of());
            numbers.removeIf(
                (long number) -> Arrays.binarySearch(some.elements(), 0, some.size(), number) >= 0);
          }
          all.addAll(numbers);
        });
    return distinct(all);
  }

  private static Set<Key> commonTo(IntList records, Map<Integer, Set<Key>> keysOf) {
    Set<Key> common = new HashSet<>(keysOf.getOrDefault(records.getInt(0), Set.of()));
    records.forEach((int record) -> common.retainAll(keysOf.getOrDefault(record, Set.of())));
    return common;
  }

  /** The numbers under some keys, pooled by groups of keys. */
  private <G> Map<G, LongArrayList> probe(
      Set<Key> keys, Function<Key, G> groupOf, WorkingMemory memory) {
    Map<G, LongArrayList> groups = new HashMap<>();
    List<Key> order = new ArrayList<>(keys);
    List<LongArrayList> lists =
        order.stream()
            .map(key -> groups.computeIfAbsent(groupOf.apply(key), _ -> new LongArrayList()))
            .toList();
    tables.probe(
        files,
        holders,
        order,
        (key, number) -> {
          memory.add(BYTES_PER_NUMBER);
          lists.get(key).add(number);
        });
    return groups;
  }

  private static long[] distinct(LongArrayList numbers) {
    long[] sorted = numbers.elements();
    LongArrays.unstableSort(sorted, 0, numbers.size());
    int count = 0;
    for (int at = 0; at < numbers.size(); at++) {
      if (count == 0 || sorted[at] != sorted[count - 1]) {
        sorted[count++] = sorted[at];
      }
    }
    return Arrays.copyOf(sorted, count);
  }
}
