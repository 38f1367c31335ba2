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

/** The files of {@link FileLocations}, by name, by holder and by number of holders. */
final class FileIndex {
  private static final class Held {
    final String node;
    final Set<String> names = new HashSet<>();
    long digest;

    Held(String node) {
      this.node = node;
    }
  }

  private final Map<String, FileRef> byName = new HashMap<>();
  private final Map<String, Held> byHolder = new HashMap<>();
  private final Map<Integer, Set<String>> byCount = new HashMap<>();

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
      holders[i] = held.node; // All files share one string for a node.
    }
    byName.put(name, file.heldBy(List.of(holders)));
  }

  void remove(String name) {
    FileRef file = byName.remove(name);
    if (file == null) {
      return;
    }
    Objects.requireNonNull(byCount.get(file.holders().size())).remove(name);
    long hash = hash(name);
    for (String node : file.holders()) {
      Held held = Objects.requireNonNull(byHolder.get(node));
      held.names.remove(name);
      held.digest -= hash;
      if (held.names.isEmpty()) {
        byHolder.remove(node);
      }
    }
  }
}
