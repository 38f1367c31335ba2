package org.evenmatch.schedule;

/**
 * An attempt's place among those of its worker. The least goes first.
 *
 * @param urgent whether it is of a short run or remakes lost partitions, and so goes before all
 *     others, in slots of its own
 */
public record Priority(boolean urgent, double order) implements Comparable<Priority> {
  static final Priority FIRST = new Priority(true, -1);

  @Override
  public int compareTo(Priority other) {
    return urgent != other.urgent ? (urgent ? -1 : 1) : Double.compare(order, other.order);
  }

  public boolean precedes(Priority other) {
    return compareTo(other) < 0;
  }

  /** This one, or if that does not precede the other, one that just does. */
  Priority ahead(Priority other) {
    Priority just = new Priority(other.urgent, other.order - 1);
    return precedes(just) ? this : just;
  }
}
