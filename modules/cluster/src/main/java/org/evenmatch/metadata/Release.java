package org.evenmatch.metadata;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;

/**
 * The program that a node runs.
 *
 * @param name such as 0.8.0
 * @param oldest the lowest version of a cluster that it can be part of
 * @param newest the highest
 */
public record Release(String name, int oldest, int newest) {
  /** This program. */
  public static final Release OWN =
      new Release(ownName(), FormatVersion.OLDEST, FormatVersion.NEWEST);

  /** That of a member which has not started since format 7. */
  static final Release EARLIER = new Release("0.7.0 or earlier", 7, 7);

  /** Refuses a node that cannot work at the cluster's version. */
  public void requireFor(String node, int version) {
    // Logs of earlier formats are replayed with their members.
    if ((version < oldest || version > newest) && !equals(EARLIER)) {
      throw Failure.badInput(
          "node %s runs release %s, which cannot work at the cluster's version %d; %s"
              .formatted(
                  node,
                  name,
                  version,
                  version > newest
                      ? "start it with the cluster's release"
                      : "go back, and run `evenmatch cluster upgrade` first"));
    }
  }

  private static String ownName() {
    try (InputStream name = Release.class.getResourceAsStream("release.txt")) {
      return new String(Objects.requireNonNull(name).readAllBytes(), StandardCharsets.UTF_8)
          .strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
