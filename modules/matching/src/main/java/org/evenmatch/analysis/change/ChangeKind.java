package org.evenmatch.analysis.change;

import java.util.List;

/** How a version of a record stands to the parent's snapshot. In a full job, all came. */
public enum ChangeKind {
  CAME,
  WENT,
  UNCHANGED;

  public static final List<ChangeKind> ALL = List.of(values());

  /** Its place in the order in which a block lists its members. */
  @SuppressWarnings("EnumOrdinal") // It is not stored.
  public int number() {
    return ordinal();
  }
}
