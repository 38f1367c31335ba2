package org.evenmatch.store;

import java.util.List;
import org.evenmatch.files.FileRef;

/**
 * What the holders of some files found when they looked at their copies.
 *
 * @param files each file with the holders whose copy is good
 * @param required the number of copies that each file should have
 */
public record CopyReport(List<FileRef> files, int required, List<Fault> faults) {
  /** What is wrong with a copy. */
  public enum Problem {
    MISSING,
    DAMAGED,
    UNREACHABLE
  }

  /** A copy that is not known to be good. {@code node} is the holder's name. */
  public record Fault(String file, String node, Problem problem) {}
}
