package org.evenmatch.membership;

import java.util.Locale;

/** What is slow about a node, compared with its peers. */
public enum Slowness {
  /** Its process runs only now and then, or has fallen silent. That slows all else too. */
  ANSWERS,
  SYNCS,
  READS;

  /** As users read it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
