package org.evenmatch.store;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.metadata.file.CompareCopies;

/**
 * How a node's disk differs from the table.
 *
 * @param missing files that the table counts on this node, and that are not on its disk
 * @param unlisted files on the disk that the table does not count on this node
 */
public record DiskAudit(List<String> missing, List<String> unlisted) {
  public static DiskAudit of(List<String> onDisk, CompareCopies.Listing listing) {
    return listing.same()
        ? new DiskAudit(List.of(), List.of())
        : new DiskAudit(
            except(listing.names(), onDisk).stream().sorted().toList(),
            except(onDisk, listing.names()));
  }

  static List<String> except(List<String> names, Collection<String> others) {
    Set<String> excluded = new HashSet<>(others);
    return names.stream().filter(name -> !excluded.contains(name)).toList();
  }
}
