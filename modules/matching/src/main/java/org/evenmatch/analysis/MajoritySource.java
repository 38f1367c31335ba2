package org.evenmatch.analysis;

/**
 * Boyer and Moore's majority vote over the sources of a block's members. Votes can be added up in
 * any order. If all but m members have one source, the lead lacks at most 2m of all members.
 */
final class MajoritySource {
  private int source;
  private long lead;

  /** Adds members of one source, or with -1 of none. */
  void add(int other, long members) {
    if (other >= 0) {
      lead += other == source ? members : -members;
      source = lead < 0 ? other : source;
      lead = Math.abs(lead);
    }
  }

  int source() {
    return source;
  }

  /** At least so many members have that source. */
  long lead() {
    return lead;
  }
}
