package org.evenmatch.score.measure;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edit distances of two fields. Where the <i>guest</i> field has only values that the host has
 * too, as a filtered copy does, the host's pass settles both. The host's conditions come first, and
 * its limit is no lower.
 */
final class SharedEditJoiner implements Joiner<SharedEditJoiner.Index> {

  /** It has the guest as a subset, or else by itself. */
  record Index(
      SpelledValues host,
      FieldLists guest,
      @Nullable PlacedValues subset,
      @Nullable SpelledValues apart) {
    SpelledValues guestApart() {
      return apart != null ? apart : new SpelledValues(guest);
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
    SpelledValues own = host.index(field);
    PlacedValues subset = PlacedValues.of(guestField, own);
    return subset.isWhole()
        ? new Index(own, guestField, subset, null)
        : new Index(own, guestField, null, guest.index(guestField));
  }

  @Override
  public long heapBytes(Index index) {
    return host.heapBytes(index.host)
        + (index.apart != null ? guest.heapBytes(index.apart) : 9L * index.host.values.length);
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
      EditJoiner.Hits rider = guest.new Hits(left.subset, right.subset);
      return concat(host.pass(left.host, right.host, rider), rider.lines);
    }
    SpelledValues apart = left.guestApart();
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
