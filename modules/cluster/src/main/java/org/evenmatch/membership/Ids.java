package org.evenmatch.membership;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Random names for clusters, nodes, boots and Raft ids. */
public final class Ids {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Ids() {}

  public static String next() {
    return HexFormat.of().toHexDigits(RANDOM.nextLong());
  }
}
