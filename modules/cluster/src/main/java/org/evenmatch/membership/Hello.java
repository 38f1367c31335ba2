package org.evenmatch.membership;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;

/**
 * What two nodes must have in common before they work together.
 *
 * @param cluster the cluster's id, empty until the node has first joined
 * @param oldest the lowest version of stored files, log entries and calls that the node can work at
 * @param format the highest
 * @param scoring the version of normalizers, keys and scores
 */
public record Hello(String cluster, int oldest, int format, int scoring) {
  public static final int FORMAT = FormatVersion.NEWEST;

  /** What was stored since this version is read as it is. */
  private static final int OLDEST_STORED = 1;

  public static final int SCORING = 1;

  private static final Pattern TEXT =
      Pattern.compile("(?:(\\d{1,9})-)?(\\d{1,9}) (\\d{1,9}) (\\S*)");

  /** A node that works at one version only. */
  public Hello(String cluster, int format, int scoring) {
    this(cluster, format, format, scoring);
  }

  /** This program, in the given cluster. */
  public static Hello of(String cluster) {
    return new Hello(cluster, FormatVersion.OLDEST, FORMAT, SCORING);
  }

  /** Whether this program reads a data folder or a snapshot of the version. */
  public static boolean reads(int format) {
    return format >= OLDEST_STORED && format <= FORMAT;
  }

  /** The form in which callers name themselves, which must never change. */
  public String text() {
    return versions() + " " + scoring + " " + cluster;
  }

  private String versions() {
    return oldest == format ? Integer.toString(format) : oldest + "-" + format;
  }

  static Hello parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw Failure.notNow("the caller has not said which release it runs");
    }
    int format = Integer.parseInt(parts.group(2));
    int oldest = parts.group(1) == null ? format : Integer.parseInt(parts.group(1));
    return new Hello(parts.group(4), oldest, format, Integer.parseInt(parts.group(3)));
  }

  /** Whether both are of one cluster, or both of none. */
  boolean isOfSameCluster(Hello other) {
    return cluster.equals(other.cluster);
  }

  /** False while either side has joined none. */
  public boolean isOfAnotherCluster(Hello other) {
    return !cluster.isEmpty() && !other.cluster.isEmpty() && !cluster.equals(other.cluster);
  }

  /** Refuses to mix with {@code other}. The names say whose each side is. */
  public void check(String name, Hello other, String otherName) {
    if (oldest > other.format || other.oldest > format || scoring != other.scoring) {
      throw Failure.badInput(
          String.format(
              "%s has format version %s and scoring version %d, but %s has %s and %d;"
                  + " run the same release of Evenmatch everywhere",
              name, versions(), scoring, otherName, other.versions(), other.scoring));
    }
    if (isOfAnotherCluster(other)) {
      throw Failure.badInput(
          String.format(
              "%s belongs to cluster %s, but %s to cluster %s; check the seeds and the data folder",
              name, cluster, otherName, other.cluster));
    }
  }
}
