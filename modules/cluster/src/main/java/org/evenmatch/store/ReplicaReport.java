package org.evenmatch.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evenmatch.files.FileRef;

/**
 * What the holders of some files found when they looked at their copies.
 *
 * @param files each file with the holders whose copy is good
 * @param required the number of copies that each file should have
 */
public record ReplicaReport(List<FileRef> files, int required, List<Fault> faults) {
  /** What is wrong with a copy. */
  public enum Problem {
    MISSING,
    DAMAGED,
    UNREACHABLE
  }

  /** A copy that is not known to be good. {@code node} is the holder's name. */
  public record Fault(String file, String node, Problem problem) {}

  /** Whether a file has no good copy within reach. */
  public boolean anyUnreadable() {
    return files.stream().anyMatch(file -> file.holders().isEmpty());
  }

  /** Those of the files that were asked about which have none. */
  List<FileRef> unverified(List<FileRef> asked) {
    Set<String> good =
        files.stream()
            .filter(file -> !file.holders().isEmpty())
            .map(FileRef::name)
            .collect(Collectors.toSet());
    return asked.stream().filter(file -> !good.contains(file.name())).toList();
  }

  /** Whether a file is proven lost: it has no good copy, and none that is only out of reach. */
  public boolean anyDestroyed() {
    return !destroyed().isEmpty();
  }

  /** The names of those files. */
  public List<String> destroyed() {
    Set<String> away =
        faults.stream()
            .filter(fault -> fault.problem == Problem.UNREACHABLE)
            .map(Fault::file)
            .collect(Collectors.toSet());
    return files.stream()
        .filter(file -> file.holders().isEmpty() && !away.contains(file.name()))
        .map(FileRef::name)
        .toList();
  }

  /** The names of the files of which a holder had no copy. */
  List<String> missing() {
    return faults.stream()
        .filter(it -> it.problem == Problem.MISSING)
        .map(Fault::file)
        .distinct()
        .toList();
  }

  /** This report, with a later one in its place for the files that have all their copies again. */
  ReplicaReport updatedBy(ReplicaReport later) {
    List<FileRef> whole =
        later.files.stream().filter(it -> it.holders().size() >= required).toList();
    Set<String> names = Set.copyOf(StoreOperations.names(whole));
    return new ReplicaReport(
        FileLookup.updated(files, whole),
        required,
        faults.stream()
            .filter(it -> it.problem != Problem.MISSING || !names.contains(it.file))
            .toList());
  }

  /** A line for each copy that is missing or damaged, and for each node that is out of reach. */
  public List<String> describeFaults() {
    List<String> lines = new ArrayList<>();
    Map<String, Integer> unreachable = new TreeMap<>();
    for (Fault fault : faults) {
      if (fault.problem == Problem.UNREACHABLE) {
        unreachable.merge(fault.node, 1, Integer::sum);
      } else {
        String problem = fault.problem.name().toLowerCase(Locale.ROOT);
        lines.add("the copy of %s on %s is %s".formatted(fault.file, fault.node, problem));
      }
    }
    unreachable.forEach(
        (node, copies) ->
            lines.add("%s is unreachable, with copies of %d of the files".formatted(node, copies)));
    return lines;
  }
}
