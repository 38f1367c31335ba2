package org.evenmatch.format;

import java.util.Set;

/**
 * Says that some binary ids of Parquet are stored as hexadecimal text of this length.
 *
 * @param raw whether they were other bytes, or else such text already
 */
public record HexIds(int length, boolean raw) {
  /** Whether two different ids may have got one text. */
  public static boolean mayCollide(Set<HexIds> all) {
    return all.stream().anyMatch(ids -> all.contains(new HexIds(ids.length, !ids.raw)));
  }
}
