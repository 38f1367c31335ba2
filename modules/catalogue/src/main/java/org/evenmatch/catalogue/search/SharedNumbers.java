package org.evenmatch.catalogue.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.StandardNumber;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** Tells whether a new record and a stored one have a standard number in common. */
final class SharedNumbers {
  /** Takes the number of a new record, and a stored row. */
  interface Pairs {
    boolean share(int record, int row);
  }

  /** Of each record. The rest would only add to a warning. */
  private static final int MOST_NUMBERS = 16;

  private final List<Set<String>> ofRecords = new ArrayList<>();
  private final Map<String, Optional<StandardNumber>> kinds = new HashMap<>();

  /** Adds the next new records. Those that are not watched share no number. */
  void add(RecordChunk records, boolean watched) {
    for (int row = 0; row < records.rows(); row++) {
      ofRecords.add(watched ? numbers(records, row) : Set.of());
    }
  }

  /** The new records that have any. */
  BitSet watched() {
    BitSet watched = new BitSet();
    for (int record = 0; record < ofRecords.size(); record++) {
      watched.set(record, !ofRecords.get(record).isEmpty());
    }
    return watched;
  }

  Pairs with(RecordChunk stored) {
    Map<Integer, Set<String>> ofRows = new HashMap<>();
    return (record, row) ->
        !ofRecords.get(record).isEmpty()
            && !Collections.disjoint(
                ofRecords.get(record), ofRows.computeIfAbsent(row, _ -> numbers(stored, row)));
  }

  private Set<String> numbers(RecordChunk chunk, int row) {
    return chunk.fields().keySet().stream()
        .sorted()
        .flatMap(
            field ->
                kinds.computeIfAbsent(field, StandardNumber::ofField).stream()
                    .flatMap(kind -> numbers(kind, chunk.field(field), row)))
        .limit(MOST_NUMBERS)
        .collect(Collectors.toSet());
  }

  private static Stream<String> numbers(StandardNumber kind, Column column, int row) {
    return IntStream.range(column.rowStarts()[row], column.rowStarts()[row + 1])
        .mapToObj(column::text)
        .flatMap(value -> kind.spell(value).stream())
        .map(number -> kind + number);
  }
}
