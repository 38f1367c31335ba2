package org.evenmatch.consensus;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Optional;
import java.util.UUID;

/** Names one Raft log on a node: its generation, and the Raft id under which it was written. */
record LogName(long generation, String id) {
  static Optional<LogName> parse(String folder) {
    if (!folder.matches("\\d{1,18}-.+\\..+")) {
      return Optional.empty();
    }
    int dash = folder.indexOf('-');
    return Optional.of(
        new LogName(Long.parseLong(folder.substring(0, dash)), folder.substring(dash + 1)));
  }

  /** The name that the node had when it wrote the log. */
  String writer() {
    return Voters.Voter.nameOf(id);
  }

  String folder() {
    return generation + "-" + id;
  }

  /**
   * Each generation of each cluster is a Raft group of its own, so none hears another's messages.
   */
  UUID group(String cluster) {
    return new UUID(Hashing.xxh3_64().hashCharsToLong(cluster), generation);
  }
}
