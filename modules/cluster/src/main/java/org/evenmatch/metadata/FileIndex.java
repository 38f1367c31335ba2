package org.evenmatch.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.evenmatch.files.FileRef;

/** The files of {@link FileLocations}, by name, by holder and by number of holders, with sums. */
final class FileIndex {
  private static final class Held {
    final String node;
    final Set<String> names = new HashSet<>();
    long digest;
    long bytes;

    Held(String node) {
      this.node = node;
    }
  }

  /** The files that have the same holders, all of which share one list of them. */
  private static final class Group {
    final List<String> holders;
    int files;

    Group(List<String> holders) {
      this.holders = holders;
    }
  }

  private final Map<String, FileRef> byName = new HashMap<>();
  private final Map<String, Held> byHolder = new HashMap<>();
  private final Map<Integer, Set<String>> byCount = new HashMap<>();
  private final Map<List<String>, Group> groups = new HashMap<>();
  private long bytes;

  static long hash(String name) {
    return Hashing.xxh3_64().hashCharsToLong(name);
  }

  Optional<FileRef> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  Collection<FileRef> all() {
    return byName.values().stream().sorted(Comparator.comparing(FileRef::name)).toList();
  }

  List<String> namesWhere(Predicate<FileRef> test) {
    return byName.values().stream().filter(test).map(FileRef::name).sorted().toList();
  }

  List<String> heldBy(String node) {
    Held held = byHolder.get(node);
    return held == null ? List.of() : held.names.stream().sorted().toList();
  }

  long digestOf(String node) {
    Held held = byHolder.get(node);
    return held == null ? 0 : held.digest;
  }

  long bytes() {
    return bytes;
  }

  long bytesOn(String node) {
    Held held = byHolder.get(node);
    return held == null ? 0 : held.bytes;
  }

  List<FileLocations.Placement> placements() {
    return groups.values().stream()
        .map(group -> new FileLocations.Placement(group.holders, group.files))
        .toList();
  }

  List<FileRef> unsettled(int copies, Predicate<String> live) {
    Set<String> names = new TreeSet<>();
    byCount.forEach((count, files) -> names.addAll(count == copies ? Set.of() : files));
    byHolder.forEach((node, held) -> names.addAll(live.test(node) ? Set.of() : held.names));
    return names.stream().map(name -> find(name).orElseThrow()).toList();
  }

  void put(FileRef file) {
    String name = file.name();
    remove(name);
    byCount.computeIfAbsent(file.holders().size(), _ -> new HashSet<>()).add(name);
    long hash = hash(name);
    String[] holders = new String[file.holders().size()];
    for (int i = 0; i < holders.length; i++) {
      Held held = byHolder.computeIfAbsent(file.holders().get(i), Held::new);
      held.names.add(name);
      held.digest += hash;
      held.bytes += file.size();
      holders[i] = held.node; // All files share one string for a node.
    }
    Group group = groups.computeIfAbsent(List.of(holders), Group::new);
    group.files++;
    bytes += file.size();
    byName.put(name, file.heldBy(group.holders));
  }

  void remove(String name) {
    FileRef file = byName.remove(name);
    if (file == null) {
      return;
    }
    Objects.requireNonNull(byCount.get(file.holders().size())).remove(name);
    groups.computeIfPresent(file.holders(), (_, group) -> --group.files == 0 ? null : group);
    bytes -= file.size();
    long hash = hash(name);
    for (String node : file.holders()) {
      Held held = Objects.requireNonNull(byHolder.get(node));
      held.names.remove(name);
      held.digest -= hash;
      held.bytes -= file.size();
      if (held.names.isEmpty()) {
        byHolder.remove(node);
      }
    }
  }
}
