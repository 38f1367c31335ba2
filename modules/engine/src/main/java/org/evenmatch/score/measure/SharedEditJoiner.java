package org.evenmatch.score.measure;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edit distances of two fields. Where the <i>guest</i> field has only values that the host has
 * in the same row, as a filtered copy does, the host's pass settles both. The host's conditions
 * come first, and its limit is no lower.
 */
final class SharedEditJoiner implements Joiner<SharedEditJoiner.Index> {
  /** Longer lists are not searched for the guest's values. */
  private static final int LONGEST_LIST = 8;

  /**
   * Where a guest field's values lie in its host.
   *
   * @param values the guest's number for each of the host's values, or -1
   * @param lanes a bit for each of the host's lanes that the guest has too
   */
  record Subset(FieldLists field, int[] values, long[] lanes) {}

  /** It has the guest as a subset, or else by itself. */
  record Index(
      Spellings host, FieldLists guest, @Nullable Subset subset, @Nullable Spellings apart) {
    Spellings guestApart() {
      return apart != null ? apart : new Spellings(guest);
    }
  }

  private final EditJoiner host;
  private final EditJoiner guest;

  SharedEditJoiner(EditJoiner host, EditJoiner guest) {
    this.host = host;
    this.guest = guest;
  }

  @Override
  public Index index(FieldLists field) {
    return index(field, field);
  }

  @Override
  public Index index(FieldLists field, FieldLists guestField) {
    Spellings own = host.index(field);
    Subset subset = isSubset(guestField, field) ? subset(guestField, own) : null;
    return new Index(own, guestField, subset, subset == null ? guest.index(guestField) : null);
  }

  private static boolean isSubset(FieldLists part, FieldLists whole) {
    for (int row = 0; row < part.rows(); row++) {
      int list = part.listOfRow[row];
      for (int i = part.lists.starts()[list]; i < part.lists.starts()[list + 1]; i++) {
        if (!has(whole, row, whole.values.find(part.values, part.lists.members()[i]))) {
          return false;
        }
      }
      if (part.lists.starts()[list + 1] - part.lists.starts()[list] > LONGEST_LIST) {
        return false;
      }
    }
    return true;
  }

  private static Subset subset(FieldLists part, Spellings whole) {
    int[] values = new int[whole.field.values.size()];
    Arrays.setAll(values, value -> part.values.find(whole.field.values, value));
    long[] lanes = new long[Math.ceilDiv(whole.lanes.size(), Long.SIZE)];
    for (int lane = 0; lane < whole.lanes.size(); lane++) {
      int value = whole.lanes.valueOfLane[lane];
      if (value != RowLanes.GAP && has(part, whole.lanes.row(lane), values[value])) {
        lanes[lane >> 6] |= 1L << lane;
      }
    }
    return new Subset(part, values, lanes);
  }

  /** Whether a value is among the first of a row's list. */
  private static boolean has(FieldLists field, int row, int value) {
    int first = field.lists.starts()[field.listOfRow[row]];
    int end = Math.min(first + LONGEST_LIST, field.lists.starts()[field.listOfRow[row] + 1]);
    for (int i = first; i < end; i++) {
      if (field.lists.members()[i] == value) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long heapBytes(Index index) {
    return host.heapBytes(index.host)
        + (index.apart != null ? guest.heapBytes(index.apart) : 5L * index.host.lanes.size());
  }

  /** A subset's own index, if a join needs one, is no larger than its host's. */
  @Override
  public long scratchBytes(Index index) {
    return host.scratchBytes(index.host)
        + (index.apart != null ? guest.scratchBytes(index.apart) : host.heapBytes(index.host));
  }

  @Override
  public long keptLines(Index left) {
    return host.keptLines(left.host) + (long) guest.conditions() * left.guest.keepers;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public ValueLines[] join(Index left, Index right) {
    if (left.subset != null && right.subset != null && host.hasKernelFor(left.host, right.host)) {
      EditJoiner.Guest rider = guest.new Guest(left.subset, right.subset);
      return concat(host.pass(left.host, right.host, rider), rider.lines());
    }
    Spellings apart = left.guestApart();
    return concat(
        host.join(left.host, right.host),
        guest.join(apart, left == right ? apart : right.guestApart()));
  }

  private static ValueLines[] concat(ValueLines[] first, ValueLines[] second) {
    return Stream.concat(Stream.of(first), Stream.of(second)).toArray(ValueLines[]::new);
  }

  /** It counts on the guest being a subset. */
  @Override
  public double cost(FieldLists sample) {
    return host.cost(sample);
  }
}
