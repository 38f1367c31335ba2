package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.files.FileRef;

/**
 * A finished attempt at a task, as the log keeps it.
 *
 * @param worker the id of the node that ran it, whose process {@code boot} holds its partitions
 * @param digest a checksum of its partitions, which a repeat must match
 */
public record AcceptedAttempt(
    String stage,
    int task,
    String worker,
    String boot,
    byte[] summary,
    long digest,
    List<FileRef> files) {
  /** The same attempt, with partitions that no process holds. */
  public AcceptedAttempt withoutPartitions() {
    return new AcceptedAttempt(stage, task, worker, "-", summary, digest, files);
  }
}
