package org.evenmatch.base;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The version at which this process writes files, log entries and messages. A node keeps to its
 * cluster's version, so that every member reads what it writes, and the release before still can.
 */
public final class FormatVersion {
  /** The newest version that this program reads and writes. */
  public static final int NEWEST = newest();

  /** The oldest version that this program can write, and so run a cluster at. */
  public static final int OLDEST = 8;

  private static final AtomicInteger CURRENT = new AtomicInteger(NEWEST);

  private FormatVersion() {}

  /** No constant, which the compiler would copy into other classes. */
  private static int newest() {
    return 8;
  }

  /** It rises while a node runs, so a writer asks once for each file. */
  public static int current() {
    return CURRENT.get();
  }

  /**
   * Makes this process write as the oldest cluster would, until it learns its cluster's version.
   */
  public static void awaitCluster() {
    CURRENT.set(OLDEST);
  }

  /** Notes a version that the cluster has reached. */
  public static void reached(int version) {
    CURRENT.accumulateAndGet(Math.min(version, NEWEST), Math::max);
  }
}
