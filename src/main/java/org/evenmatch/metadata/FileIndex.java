package org.evenmatch.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;

/** The files of a {@link FileTable}, by name, by holder and by number of holders. */
final class FileIndex {
  private static final class Held {
    final Set<String> names = new HashSet<>();
    long digest;
  }

  private final TreeMap<String, FileRef> byName = new TreeMap<>();
  private final Map<String, Held> byHolder = new HashMap<>();
  private final Map<Integer, Set<String>> byCount = new HashMap<>();

  static long hash(String name) {
    return Hashing.xxh3_64().hashCharsToLong(name);
  }

  boolean contains(String name) {
    return byName.containsKey(name);
  }

  Optional<FileRef> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  Collection<FileRef> all() {
    return byName.values();
  }

  List<FileRef> of(String owner) {
    // '/' follows '.', so this range is the names that start with the owner and a dot.
    return byName.subMap(owner + ".", owner + "/").values().stream()
        .filter(file -> FileNames.owner(file.name()).equals(owner))
        .toList();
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
    byName.put(name, file.heldBy(file.holders().stream().map(String::intern).toList()));
    byCount.computeIfAbsent(file.holders().size(), _ -> new HashSet<>()).add(name);
    long hash = hash(name);
    for (String node : file.holders()) {
      Held held = byHolder.computeIfAbsent(node, _ -> new Held());
      held.names.add(name);
      held.digest += hash;
    }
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
