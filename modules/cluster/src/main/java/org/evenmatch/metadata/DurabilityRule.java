package org.evenmatch.metadata;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The one test of whether a file survives the losses that the cluster promises to survive. It does
 * not depend on who is up, so no false suspicion lowers the bar, and commands can apply it.
 *
 * @param zones of the storage nodes, by their ids
 * @param promisesZone whether a durable file needs copies in two zones
 */
public record DurabilityRule(int tolerate, Map<String, String> zones, boolean promisesZone) {
  public static DurabilityRule of(MemberTable members) {
    Map<String, String> zones = new HashMap<>();
    Map<String, Integer> sizes = new HashMap<>();
    for (Member member : members.storage()) {
      zones.put(member.id(), member.zone());
      if (!members.draining(member.id())) {
        sizes.merge(member.zone(), 1, Integer::sum);
      }
    }
    return new DurabilityRule(members.tolerate(), zones, needsTwoZones(members.tolerate(), sizes));
  }

  /**
   * Three zones ask for that, also if they are too uneven to keep their votes after the loss of
   * one. Saves then wait while only one zone is up, until the operator names fewer zones or adds
   * nodes.
   */
  public static boolean needsTwoZones(int tolerate, Map<String, Integer> sizes) {
    return tolerate > 0 && sizes.size() >= 3;
  }

  /**
   * This takes three zones. It also leaves more than {@code tolerate} nodes outside each zone, so
   * the machines that may be lost never take the second zone that a durable file needs.
   */
  public static boolean canLoseAZone(int tolerate, Map<String, Integer> sizes) {
    return sizes.values().stream().mapToInt(size -> Math.min(size, tolerate)).sum() > 2 * tolerate;
  }

  public boolean isDurable(Collection<String> holders) {
    return holders.size() > tolerate && (!promisesZone || spansZones(holders));
  }

  private boolean spansZones(Collection<String> holders) {
    String first = null;
    for (String holder : holders) {
      String zone = zones.getOrDefault(holder, "");
      if (first != null && !zone.equals(first)) {
        return true;
      }
      first = zone;
    }
    return false;
  }
}
