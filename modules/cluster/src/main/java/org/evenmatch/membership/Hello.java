package org.evenmatch.membership;

import org.evenmatch.base.Failure;

/**
 * What two nodes must have in common before they work together.
 *
 * @param cluster the cluster's id, empty until the node has first joined
 * @param format the version of stored files, log entries and calls between nodes
 * @param scoring the version of normalizers, keys and scores
 */
public record Hello(String cluster, int format, int scoring) {
  public static final int FORMAT = 7;

  /** What was stored since this version is read as it is. Only running nodes cannot mix. */
  private static final int OLDEST_STORED = 1;

  public static final int SCORING = 1;

  /** This program, in the given cluster. */
  public static Hello of(String cluster) {
    return new Hello(cluster, FORMAT, SCORING);
  }

  /** Whether this program reads a data folder or a snapshot of the version. */
  public static boolean reads(int format) {
    return format >= OLDEST_STORED && format <= FORMAT;
  }

  /** The form in which callers name themselves, which must never change. */
  public String text() {
    return format + " " + scoring + " " + cluster;
  }

  static Hello parse(String text) {
    if (!text.matches("\\d{1,9} \\d{1,9} \\S*")) {
      throw Failure.notNow("the caller has not said which release it runs");
    }
    String[] parts = text.split(" ", -1);
    return new Hello(parts[2], Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** False while either side has joined none. */
  public boolean isOfAnotherCluster(Hello other) {
    return !cluster.isEmpty() && !other.cluster.isEmpty() && !cluster.equals(other.cluster);
  }

  /** Refuses to mix with {@code other}. The names say whose each side is. */
  public void check(String name, Hello other, String otherName) {
    if (format != other.format || scoring != other.scoring) {
      throw Failure.badInput(
          String.format(
              "%s has format version %d and scoring version %d, but %s has %d and %d;"
                  + " run the same release of Evenmatch everywhere",
              name, format, scoring, otherName, other.format, other.scoring));
    }
    if (isOfAnotherCluster(other)) {
      throw Failure.badInput(
          String.format(
              "%s belongs to cluster %s, but %s to cluster %s; check the seeds and the data folder",
              name, cluster, otherName, other.cluster));
    }
  }
}
