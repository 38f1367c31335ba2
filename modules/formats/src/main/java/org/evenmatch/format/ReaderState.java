package org.evenmatch.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a file's earlier records mean for reading its later ones.
 *
 * @param count the lines, rows or records so far, as positions count them
 * @param names the fields' names, as the file spells them
 * @param onceIds the ids that may not come again
 * @param hasExactLongId see {@link LongIds}
 */
public record ReaderState(
    long count,
    List<String> names,
    List<String> onceIds,
    boolean hasExactLongId,
    Set<HexIds> hexIds,
    @Nullable Table table,
    @Nullable Marc marc) {
  public static final ReaderState START = start(_ -> {});

  /** At the start of a file, after those that the sink has taken. */
  public static ReaderState start(RecordSink sink) {
    return new ReaderState(0, List.of(), List.copyOf(sink.onceIds()), false, Set.of(), null, null);
  }

  /** This state after more binary ids. */
  public ReaderState with(Set<HexIds> more) {
    return new ReaderState(count, names, onceIds, hasExactLongId, hexIdsAnd(more), table, marc);
  }

  private Set<HexIds> hexIdsAnd(Set<HexIds> more) {
    Set<HexIds> all = new LinkedHashSet<>(hexIds);
    all.addAll(more);
    return all;
  }

  /** A table's latest header. */
  public record Table(String delimiter, List<String> header) {}

  /**
   * What binary MARC has shown of its encoding.
   *
   * @param firstGuess the position of the first record that others must vouch for
   */
  public record Marc(Marc8Evidence.Counts tally, @Nullable String firstGuess) {}

  /**
   * This state after a piece that was read from an older one, or null if the piece might have read
   * otherwise from this one.
   *
   * @param assumed what the piece was read from
   * @param reached what that led to
   */
  @Nullable ReaderState after(ReaderState assumed, ReaderState reached) {
    Set<String> allNames = new LinkedHashSet<>(names);
    allNames.addAll(reached.names);
    List<String> ids = new ArrayList<>(reached.onceIds);
    ids.removeAll(assumed.onceIds);
    if (!Objects.equals(table, assumed.table)
        || allNames.size() >= InputLimits.FIELDS
        || !Collections.disjoint(ids, onceIds)) {
      return null;
    }
    ids.addAll(onceIds);
    long shift = count - assumed.count;
    Marc sum = reached.marc;
    if (marc != null && sum != null) {
      Marc8Evidence.Counts tally =
          marc.tally.after(
              assumed.marc == null ? Marc8Evidence.Counts.NONE : assumed.marc.tally, sum.tally);
      if (tally == null) {
        return null;
      }
      String guess = sum.firstGuess == null ? null : Reject.shifted(sum.firstGuess, shift);
      sum = new Marc(tally, marc.firstGuess != null ? marc.firstGuess : guess);
    }
    return new ReaderState(
        reached.count + shift,
        List.copyOf(allNames),
        ids,
        hasExactLongId || reached.hasExactLongId,
        hexIdsAnd(reached.hexIds),
        reached.table,
        sum);
  }
}
