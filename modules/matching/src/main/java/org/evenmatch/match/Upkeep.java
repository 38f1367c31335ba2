package org.evenmatch.match;

import org.jspecify.annotations.Nullable;

/**
 * What a chain of jobs needs beside its rounds, as its latest job has found.
 *
 * @param foldDue whether a {@link FoldFlow} has work
 * @param baseDue why a full job should replace the chain, if it should
 */
public record Upkeep(boolean foldDue, @Nullable String baseDue) {
  public static final Upkeep NONE = new Upkeep(false, null);
}
