package org.evenmatch.membership;

import java.util.HexFormat;
import org.evenmatch.metadata.Ancestry;

/**
 * Cluster ids, of which no two histories share one. A created or restored cluster draws 16
 * hexadecimal digits, its <i>origin</i>. A forced recovery keeps the origin, and appends eight
 * digits for its generation and eight random ones. So two ids alone tell whether one cluster may
 * have been recovered from the other, and a recovery that was cut off needs no other record.
 */
public final class ClusterIds {
  /** The later of two recoveries need not be the one that users have gone on with. */
  public static final String KEEP_ONE_SIDE =
      "each side may hold data that the other lacks, so choose one, and stop all nodes of the other"
          + " before you empty their data folders";

  private static final int ORIGIN = 16;
  private static final int PART = 8;

  private ClusterIds() {}

  /** Whether the text is an id that a creation or a restore may draw. */
  public static boolean isOrigin(String text) {
    return text.matches("[0-9a-f]{16}");
  }

  /** Draws the id of the cluster that a forced generation begins. */
  public static String recovered(String former, long generation) {
    return origin(former)
        + HexFormat.of().toHexDigits((int) (generation / Ancestry.FORCED_STEP))
        + Ids.next().substring(0, PART);
  }

  /** The forced generation that began the cluster, or 0. Older logs are of a former cluster. */
  public static long since(String id) {
    return id.length() == ORIGIN + 2 * PART
        ? HexFormat.fromHexDigitsToLong(id, ORIGIN, ORIGIN + PART) * Ancestry.FORCED_STEP
        : 0;
  }

  /** Whether only recoveries part the two clusters. */
  public static boolean related(String one, String other) {
    return !one.isEmpty() && !other.isEmpty() && origin(one).equals(origin(other));
  }

  /** Whether the first cluster comes from a later recovery than the second. */
  public static boolean replaces(String id, String former) {
    return related(id, former) && since(id) > since(former);
  }

  /**
   * Whether a node has merely missed a recovery. One that has followed a generation which the
   * recovered cluster does not descend from may hold confirmed data of its own, and stays apart.
   *
   * @param known the node's ancestry
   * @param theirs the recovered cluster's, which has confirmed nothing until that names its start
   */
  public static boolean missed(String id, Ancestry known, String recovered, Ancestry theirs) {
    return replaces(recovered, id)
        && (theirs.forced() < since(recovered) || theirs.includesGenerationOf(known));
  }

  private static String origin(String id) {
    return (id + "0".repeat(ORIGIN)).substring(0, ORIGIN);
  }
}
