package org.evenmatch.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/** The files of {@link FileLocations}, by name and by their holders, with sums for each node. */
final class FileIndex {
  private static final class Held {
    final String node;
    final Set<Group> groups = new HashSet<>();
    long digest;
    long bytes;

    Held(String node) {
      this.node = node;
    }
  }

  /** The files that have the same holders, all of which share one list of them. */
  private static final class Group {
    final List<String> holders;
    final Map<String, FileRef> files = new HashMap<>();

    Group(List<String> holders) {
      this.holders = holders;
    }
  }

  private final Map<String, FileRef> byName = new HashMap<>();
  private final Map<String, Held> byHolder = new HashMap<>();
  private final Map<List<String>, Group> groups = new HashMap<>();

  /** The same groups, by their number of holders. */
  private final Map<Integer, Set<Group>> byCopies = new HashMap<>();

  /** The rule that was last asked about, and the groups that fail it with all their holders. */
  private @Nullable DurabilityRule judgedBy;

  private final Set<Group> weak = new HashSet<>();
  private long bytes;

  static long hash(String name) {
    return Hashing.xxh3_64().hashCharsToLong(name);
  }

  Optional<FileRef> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  List<FileRef> all() {
    return new ArrayList<>(byName.values());
  }

  List<String> namesWhere(Predicate<FileRef> test) {
    return byName.values().stream().filter(test).map(FileRef::name).sorted().toList();
  }

  Stream<FileRef> heldBy(String node) {
    Held held = byHolder.get(node);
    return held == null ? Stream.empty() : filesOf(held.groups.stream());
  }

  private static Stream<FileRef> filesOf(Stream<Group> groups) {
    return groups.flatMap(group -> group.files.values().stream());
  }

  long digestOf(String node) {
    Held held = byHolder.get(node);
    return held == null ? 0 : held.digest;
  }

  int count() {
    return byName.size();
  }

  long bytes() {
    return bytes;
  }

  long bytesOn(String node) {
    Held held = byHolder.get(node);
    return held == null ? 0 : held.bytes;
  }

  List<FileLocations.Placement> placements() {
    return placementsOf(groups.values().stream());
  }

  /** It reads all groups only if the rule is another than last time. */
  List<FileLocations.Placement> doubtfulPlacements(DurabilityRule rule, Predicate<String> live) {
    if (!rule.equals(judgedBy)) {
      judgedBy = rule;
      weak.clear();
      groups.values().forEach(this::judge);
    }
    return placementsOf(Stream.concat(weak.stream(), groupsOnOthersThan(live)).distinct());
  }

  private void judge(Group group) {
    if (judgedBy != null && !judgedBy.isDurable(group.holders)) {
      weak.add(group);
    }
  }

  private Stream<Group> groupsOnOthersThan(Predicate<String> live) {
    return byHolder.values().stream()
        .filter(it -> !live.test(it.node))
        .flatMap(it -> it.groups.stream());
  }

  private static List<FileLocations.Placement> placementsOf(Stream<Group> groups) {
    return groups
        .map(group -> new FileLocations.Placement(group.holders, group.files.size()))
        .toList();
  }

  /** It asks about each node once, and passes over no other group. */
  private Stream<Group> unsettledGroups(int copies, Predicate<String> live) {
    return Stream.concat(
            byCopies.entrySet().stream()
                .filter(each -> each.getKey() != copies)
                .flatMap(each -> each.getValue().stream()),
            groupsOnOthersThan(live))
        .distinct();
  }

  List<FileRef> unsettled(int copies, Predicate<String> live) {
    return filesOf(unsettledGroups(copies, live))
        .sorted(Comparator.comparing(FileRef::name))
        .toList();
  }

  /** The files with just these holders. */
  Stream<FileRef> placedOn(List<String> holders) {
    return filesOf(Stream.ofNullable(groups.get(holders)));
  }

  void put(FileRef file) {
    String name = file.name();
    remove(name);
    Group group = groups.get(file.holders());
    if (group == null) {
      // All groups share one string for a node.
      List<Held> holders =
          file.holders().stream().map(node -> byHolder.computeIfAbsent(node, Held::new)).toList();
      group = new Group(holders.stream().map(held -> held.node).toList());
      groups.put(group.holders, group);
      judge(group);
      byCopies.computeIfAbsent(holders.size(), _ -> new LinkedHashSet<>()).add(group);
      for (Held held : holders) {
        held.groups.add(group);
      }
    }
    FileRef placed = file.heldBy(group.holders);
    group.files.put(name, placed);
    byName.put(name, placed);
    count(placed, 1);
  }

  void remove(String name) {
    FileRef file = byName.remove(name);
    if (file == null) {
      return;
    }
    count(file, -1);
    Group group = Objects.requireNonNull(groups.get(file.holders()));
    group.files.remove(name);
    if (group.files.isEmpty()) {
      groups.remove(group.holders);
      weak.remove(group);
      Objects.requireNonNull(byCopies.get(group.holders.size())).remove(group);
      for (String node : group.holders) {
        byHolder.computeIfPresent(
            node, (_, held) -> held.groups.remove(group) && held.groups.isEmpty() ? null : held);
      }
    }
  }

  private void count(FileRef file, long sign) {
    long hash = hash(file.name());
    bytes += sign * file.size();
    for (String node : file.holders()) {
      Held held = Objects.requireNonNull(byHolder.get(node));
      held.digest += sign * hash;
      held.bytes += sign * file.size();
    }
  }
}
