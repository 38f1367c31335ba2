package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.file.CompareCopies;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.store.ReplicaDisk.Condition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after this node's copies: fetches, repairs, trims and collects them. */
final class ReplicaManager {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);

  /** Bad copies that are not repaired within this time stop counting, and the leader takes over. */
  private static final Duration REPAIR_TIME = Duration.ofSeconds(2);

  /** A third of the time that the leader allows an order, so that what is done gets credited. */
  private static final Duration FETCH_TIME = ReplicationMonitor.ORDER_LIMIT.dividedBy(3);

  private static final Duration LEADER_LIMIT = Duration.ofSeconds(5);

  private final Cluster cluster;
  private final String self;
  private final ReplicaDisk disk;
  private final FileLookup lookup;
  private final FileSource reader;
  private final ReplicaInspector inspector;
  private final ReplicaReporter reporter;
  private final Consumer<String> checkLater;

  ReplicaManager(
      Cluster cluster,
      ReplicaDisk disk,
      FileLookup lookup,
      FileSource reader,
      ReplicaInspector inspector,
      Consumer<String> checkLater) {
    this.checkLater = checkLater;
    this.cluster = cluster;
    this.self = cluster.self().member().id();
    this.disk = disk;
    this.lookup = lookup;
    this.reader = reader;
    this.inspector = inspector;
    this.reporter = new ReplicaReporter(cluster.metadata(), disk, self);
  }

  /** Copies files to this node. Returns those that it now holds, and throws if that is none. */
  List<String> fetch(List<FileRef> files, boolean gently) {
    return gain(new ReplicaFetcher(disk, reader, gently, FETCH_TIME).fetch(files));
  }

  /**
   * Deletes this node's copies of files, as far as the holders that must stay verify theirs. The
   * table lets a copy go only while it counts all of those, so two trims cannot empty a zone.
   */
  List<String> trim(List<FileRef> files) {
    List<FileRef> others = files.stream().map(file -> file.without(self)).toList();
    DurabilityPolicy policy = new DurabilityPolicy(cluster.tolerate(), cluster.peers());
    return reporter.giveUp(
        inspector.inspect(others, true).files().stream()
            .map(file -> file.heldBy(policy.successors(self, file.holders())))
            .filter(file -> !file.holders().isEmpty())
            .toList());
  }

  /**
   * Replaces the copies that are indeed bad with good ones, or else stops claiming them. One that
   * cannot be read is replaced too, which harms nothing, but is claimed until it proves to be bad.
   *
   * @return false if it is still unknown what became of some, which are then checked again later
   */
  boolean repair(List<String> suspects) {
    long deadline = System.nanoTime() + REPAIR_TIME.toNanos();
    Map<String, FileRef> held =
        lookup.find(suspects).known().stream()
            .filter(file -> file.holders().contains(self))
            .collect(Collectors.toMap(FileRef::name, file -> file));
    List<String> lost = new ArrayList<>();
    Set<String> unread = new LinkedHashSet<>();
    for (String name : suspects) {
      FileRef file = held.get(name);
      Condition found = disk.check(name);
      if (found == Condition.INTACT
          || (file != null && deadline - System.nanoTime() >= 0 && tryRepair(file))) {
        continue;
      }
      if (found == Condition.UNKNOWN) {
        unread.add(name);
      } else if (file != null) {
        lost.add(name);
      }
    }
    if (!unread.isEmpty()) {
      keepTrying(unread);
    }
    if (!lost.isEmpty()) {
      cluster.requireDisk();
      LOG.warn("{} copies are missing or damaged, such as {}", lost.size(), lost.getFirst());
      reporter.lose(lost);
    }
    return unread.isEmpty();
  }

  private void keepTrying(Set<String> unread) {
    unread.forEach(checkLater);
    try {
      cluster.requireDisk();
      LOG.warn("{} copies cannot be read now, such as {}", unread.size(), unread.iterator().next());
      disk.noteUnread(unread);
    } catch (Failure _) {
      disk.excuse(unread);
    }
  }

  /**
   * Brings the disk and the table into line, and deletes garbage. One thread calls this.
   *
   * @return the number of copies that it found
   */
  int audit() {
    Consumer<String> collector = disk.garbageCollector();
    List<String> onDisk = disk.names();
    reconcile(onDisk, collector);
    return onDisk.size();
  }

  private void reconcile(List<String> onDisk, Consumer<String> collector) {
    long digest = FileLocations.digest(onDisk);
    String boot = cluster.self().boot();
    StoreOperations.Holding holding = new StoreOperations.Holding(self, boot, digest);
    // A stale yes only puts the work off until the next audit.
    if (cluster.callLeader(StoreOperations.SAME_COPIES, holding, LEADER_LIMIT)) {
      return;
    }
    CompareCopies.Listing listing = cluster.metadata().query(new CompareCopies(self, digest));
    DiskAudit audit = DiskAudit.of(onDisk, listing);
    FindFiles.Found unlisted = lookup.find(audit.unlisted());
    // Otherwise these could be the files of a restored folder that has taken its path.
    cluster.requireFolder();
    unlisted.unneeded().forEach(collector);
    boolean compared = repair(audit.missing());
    // Only the table can tell, as a recovery may take it back to before an earlier vouch.
    if (compared && !listing.boot().equals(boot)) {
      reporter.vouch(boot);
    }
    // Claimed first and trimmed later, so that one rule decides which copies can go.
    Map<Condition, List<FileRef>> found =
        unlisted.known().stream()
            .filter(file -> !file.holders().contains(self))
            .collect(Collectors.groupingBy(file -> disk.check(file.name())));
    gain(StoreOperations.names(found.getOrDefault(Condition.INTACT, List.of())));
    StoreOperations.names(found.getOrDefault(Condition.UNKNOWN, List.of())).forEach(checkLater);
    trim(
        found.getOrDefault(Condition.DAMAGED, List.of()).stream()
            .filter(file -> file.holders().size() > cluster.tolerate())
            .toList());
  }

  private List<String> gain(List<String> names) {
    if (!names.isEmpty()) {
      disk.syncNames();
    }
    return reporter.gain(names);
  }

  private boolean tryRepair(FileRef file) {
    try {
      new ReplicaFetcher(disk, reader, false, REPAIR_TIME).fetch(List.of(file));
      disk.syncNames();
      LOG.warn("Repaired the missing, damaged or unreadable copy of file {}", file.name());
      return true;
    } catch (Failure e) {
      StoreNodes.checkInterrupt();
      LOG.warn("Cannot repair file {}: {}", file.name(), e.getMessage());
      return false;
    }
  }
}
