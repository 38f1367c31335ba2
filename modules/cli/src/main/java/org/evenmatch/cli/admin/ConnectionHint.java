package org.evenmatch.cli.admin;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** The line that a user pastes into a shell to use a cluster. */
final class ConnectionHint {
  private static final Pattern PLAIN = Pattern.compile("[\\w./-]+");

  private ConnectionHint() {}

  static String of(Path connectionFile) {
    String path = connectionFile.toString();
    return "  export EVENMATCH_CLUSTER="
        + (PLAIN.matcher(path).matches() ? path : "'" + path.replace("'", "'\\''") + "'");
  }
}
