package org.evenmatch.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The drop of a run or a data set, which no checkpoint has yet.
 *
 * @param releases how many {@link HeldFiles} had had before it
 * @param position the data sets' sequence after it, or null if a run was dropped
 * @param keepsOverrides whether the data set's overrides stayed
 */
public record RecentDrop(
    long releases, String name, @Nullable Long position, boolean keepsOverrides) {
  /** Whether a state of the same history is from before this. A restore may revive the name. */
  public boolean follows(ClusterState state) {
    return state.files().held().releases() <= releases
        && (position == null || state.datasets().sequence() < position);
  }
}
