package org.evenmatch.durability;

import java.util.List;

/**
 * What the cluster could lose right now, and still have every file and a majority of its voters.
 *
 * @param shortFiles the files that lack a live copy, or a copy in a zone that could have one
 * @param unhealed what is still to be healed, or empty if nothing is
 * @param expired the names of the dead members that the cluster no longer counts
 */
public record Survival(Losses losses, long shortFiles, String unhealed, List<String> expired) {
  /** So many more machines, or else so many more whole zones, whichever they are. */
  public record Losses(int machines, int zones) {}

  public boolean healed() {
    return unhealed.isEmpty();
  }
}
