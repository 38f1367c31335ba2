package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Frozen;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * Which files live. A file lives from its adoption for as long as its owner, another owner or a
 * named {@link Reference} keeps it. Where its copies are is for {@link FileLocations} to say.
 *
 * <p>An owner is open, then closed for ever. Only an open owner gains files, and others can keep
 * only files that live. So a file that is garbage once stays garbage, and acting on that knowledge
 * late is safe. Only a {@code Restoration} can bring a name back, with the same content.
 */
public final class FileTable {
  private final FileOwners owners;
  private final FileLocations locations;
  private final FileRetention retention;

  @JsonProperty private final FileReferences references;
  @JsonProperty private final NamedReferences named;

  /** The names of the live files, by the owner that wrote them. */
  private final Map<String, Set<String>> live = new HashMap<>();

  public FileTable() {
    this(new FileOwners(), new FileLocations(), new FileRetention(), null, null, List.of());
  }

  /**
   * Restores a snapshot, which holds the fields of the first three parts side by side. Those of
   * early formats have no {@code references}, and up to format 5 no {@code named} ones.
   */
  @JsonCreator
  private FileTable(
      @JsonUnwrapped FileOwners owners,
      @JsonUnwrapped FileLocations locations,
      @JsonUnwrapped FileRetention retention,
      @JsonProperty("references") @Nullable FileReferences references,
      @JsonProperty("named") @Nullable NamedReferences named,
      @JsonProperty("files") List<FileRef> files) {
    this.owners = owners;
    this.locations = locations;
    this.retention = retention;
    this.references = Objects.requireNonNullElseGet(references, FileReferences::new);
    this.named = Objects.requireNonNullElseGet(named, NamedReferences::new);
    files.forEach(this::add);
  }

  @JsonUnwrapped
  public FileLocations locations() {
    return locations;
  }

  @JsonUnwrapped
  public FileRetention retention() {
    return retention;
  }

  public NamedReferences named() {
    return named;
  }

  /** The garbage that waits for a checkpoint by itself. */
  public HeldFiles held() {
    return retention.held();
  }

  /** Lets an owner write files. Does nothing if the owner is, or ever was, open. */
  public void open(String owner) {
    owners.open(owner);
  }

  /** Opens the owner {@code kind-number}, and returns it. A kind's numbers must rise. */
  public String openRun(String kind, long number) {
    return owners.openRun(kind, number);
  }

  long latestRun(String kind) {
    return owners.latestRun(kind);
  }

  public boolean isOpen(String owner) {
    return owners.isOpen(owner);
  }

  public boolean isClosed(String owner) {
    return owners.isClosed(owner);
  }

  /** Whether any upload or run is under way. */
  public boolean hasOpenOwners() {
    return owners.anyOpen();
  }

  /** Closes the uploads of earlier positions that have yet to open. The position must not fall. */
  void closeUploadsBefore(long position) {
    owners.closeUploadsBefore(position);
  }

  /** Starts to refer to files that the owner wrote. Files that are already known stay as is. */
  public void adopt(String owner, List<FileRef> adopted) {
    if (!isOpen(owner)) {
      throw Failure.notNow(owner + " has ended, so its files can no longer be kept");
    }
    List<FileRef> fresh = new ArrayList<>();
    for (FileRef file : adopted) {
      if (!FileNames.owner(file.name()).equals(owner)) {
        throw new Failure(Failure.Kind.INTERNAL, owner + " did not write file " + file.name());
      }
      if (!lives(file.name())) {
        fresh.add(locations.admit(file));
      }
    }
    fresh.forEach(this::add);
  }

  /**
   * Ends an owner. Its files other than the named become garbage, and it refers to those named that
   * others wrote. Only the first call counts.
   */
  public void close(String owner, Collection<String> keepNames) {
    if (isClosed(owner)) {
      return;
    }
    Set<String> keep = new HashSet<>(keepNames);
    for (String name : keepNames) {
      if (!lives(name)) {
        throw new Failure(Failure.Kind.INTERNAL, "file " + name + " was never adopted");
      }
    }
    end(owner, keep);
    references
        .replace(
            Map.of(
                owner, keep.stream().filter(name -> !FileNames.owner(name).equals(owner)).toList()))
        .forEach(this::remove);
  }

  /** Has some live files keep the live files that they list, for as long as they live. */
  public void list(Map<String, List<String>> lists) {
    lists.forEach(
        (list, members) -> {
          var _ = references.replace(Map.of(FileReferences.asKeeper(list), members));
        });
  }

  /** Whether a known file is an owner's own, or kept by it, perhaps through lists. */
  public boolean keeps(String owner, String name) {
    return references.isUnder(
        name, it -> FileNames.owner(it).equals(owner) || references.has(owner, it));
  }

  /** Whether a file is one of these, or is kept by one of them. */
  public boolean isAmong(String name, Set<String> kept) {
    return references.isUnder(name, kept::contains);
  }

  /** These names, and those of all files that they list, however indirectly. */
  public List<String> withListed(List<String> names) {
    return withListed(names, _ -> true);
  }

  /** The same, without what named references keep already. The cost follows the answer. */
  public List<String> newToReferences(List<String> names) {
    return withListed(names, name -> !references.isNamed(name));
  }

  private List<String> withListed(List<String> names, Predicate<String> wanted) {
    Set<String> all = new LinkedHashSet<>();
    Deque<String> open = new ArrayDeque<>(names);
    for (String name; (name = open.poll()) != null; ) {
      if (wanted.test(name) && all.add(name)) {
        open.addAll(references.of(FileReferences.asKeeper(name)));
      }
    }
    return List.copyOf(all);
  }

  /** The names of the files that an owner keeps itself, and not only through lists, in order. */
  public List<String> keptBy(String owner) {
    return Stream.concat(namesOf(owner).stream(), references.of(owner).stream()).sorted().toList();
  }

  /** Ends an owner if it is open, and makes garbage of all files that only it keeps. */
  public void release(String owner) {
    references.replace(Map.of(owner, List.of())).forEach(this::remove);
    end(owner, references.releaseWriter(namesOf(owner)));
  }

  /** The same for a dropped run. Its own files, and all that become garbage, are held. */
  public void releaseDropped(String owner) {
    List<FileRef> kept = keptBy(owner).stream().flatMap(name -> find(name).stream()).toList();
    release(owner);
    retention.holdDropped(
        owner,
        kept.stream()
            .filter(it -> !lives(it.name()) || FileNames.owner(it.name()).equals(owner))
            .toList());
  }

  /** Keeps these files on the disks until a checkpoint knows of their drop. */
  void holdDropped(String dataset, List<String> names, Set<String> published) {
    retention.holdDropped(
        dataset, names.stream().flatMap(name -> find(name).stream()).toList(), published);
  }

  /** Makes one file of a closed owner garbage, as soon as nothing else keeps it. */
  void discard(String name) {
    if (references.releaseWriter(List.of(name)).isEmpty()) {
      remove(name);
    }
  }

  /** The names of the files that an owner or reference keeps but did not write, in order. */
  public List<String> referredToBy(String keeper) {
    return references.of(keeper);
  }

  /**
   * Gives named references, or a run that reads them, new sets of live files. What they let go is
   * held for a checkpoint, also if it is no garbage yet: the last checkpoint may list it under
   * these references, and its other keepers may go at any moment.
   */
  public void replaceReferences(Map<String, List<String>> kept) {
    retention.startHolding();
    for (var keeper : new TreeMap<>(kept).entrySet()) {
      Set<String> staying = Set.copyOf(keeper.getValue());
      List<FileRef> leaving =
          references.of(keeper.getKey()).stream()
              .filter(name -> !staying.contains(name))
              .flatMap(name -> find(name).stream())
              .toList();
      held().hold(keeper.getKey(), leaving);
    }
    references.replace(kept).forEach(this::remove);
  }

  /**
   * The names of all files of closed owners, in order. It leaves out what only keepers with this
   * prefix keep, or overlapping holds would never free it.
   */
  public List<String> holdable(String prefix) {
    Set<String> unneeded = references.keptOnlyBy(references.keepers(prefix));
    return live.keySet().stream()
        .filter(this::isClosed)
        .flatMap(owner -> namesOf(owner).stream())
        .filter(name -> !unneeded.contains(name))
        .sorted()
        .toList();
  }

  /** Has the keeper {@code prefix + id} refer to all {@link #holdable} files too. */
  public void holdAll(String prefix, String id) {
    List<String> names = holdable(prefix);
    String keeper = prefix + id;
    var _ =
        references.replace(
            Map.of(keeper, Stream.concat(references.of(keeper).stream(), names.stream()).toList()));
  }

  /**
   * Ends some of the {@linkplain #holdAll holds}. What becomes garbage waits for a checkpoint, as
   * the last one may list it under a keeper that has gone since.
   */
  void releaseHolds(String prefix, Predicate<String> ended) {
    for (String keeper : references.keepers(prefix).stream().filter(ended).toList()) {
      Collection<String> unkept = references.replace(Map.of(keeper, List.of()));
      retention.holdAfterBackup(unkept.stream().flatMap(name -> find(name).stream()).toList());
      unkept.forEach(this::remove);
    }
  }

  /** Lets a file of a backup live, although its owner is closed. */
  public void revive(FileRef file) {
    if (holders(file.name()).isEmpty()) {
      add(locations.admit(file));
    }
  }

  /**
   * Makes of a backup's table the next table of the cluster that has its files' copies. All other
   * files of that cluster become garbage. A refusal changes nothing.
   */
  FileTable withCopiesOf(FileTable cluster) {
    // In order, so that all voters refuse for the same file.
    for (String name : locations.namesWhere(_ -> true)) {
      int size = find(name).orElseThrow().size();
      var _ =
          cluster.locations.admit(
              cluster
                  .find(name)
                  .filter(copy -> copy.size() == size)
                  .orElseThrow(
                      () -> Failure.badInput("file " + name + " of the backup has not arrived")));
    }
    cluster.locations.namesWhere(file -> !lives(file.name())).forEach(cluster::forget);
    owners.closeThoseOf(cluster.owners);

    // A checkpoint is due at once, as no older log has any of this.
    cluster.retention.countCompaction(Set.of());
    return new FileTable(
        owners, cluster.locations, cluster.retention, references, named, cluster.locations.all());
  }

  /** The file with its current holders, if it lives. */
  public Optional<FileRef> find(String name) {
    return locations.find(name);
  }

  /** The nodes that hold a file now; none if it does not live. */
  public List<String> holders(String name) {
    return locations.holders(name);
  }

  /** The files that an owner has adopted and still keeps, by name. */
  public List<FileRef> filesOf(String owner) {
    return namesOf(owner).stream().sorted().map(name -> find(name).orElseThrow()).toList();
  }

  /** Whether nothing refers to a file, or ever will. An unknown owner's files are not garbage. */
  public boolean isGarbage(String name) {
    return isClosed(FileNames.owner(name)) && !lives(name);
  }

  @JsonUnwrapped
  public FileOwners snapshotOwners() {
    return owners;
  }

  @JsonProperty("files")
  Frozen snapshotFiles() {
    List<FileRef> files = locations.all();
    return Frozen.later(
        files.size(), () -> files.stream().sorted(Comparator.comparing(FileRef::name)).toList());
  }

  private void end(String owner, Set<String> keep) {
    owners.close(owner);
    // In order, so that all voters hold the files of lists in the same releases.
    namesOf(owner).stream().filter(name -> !keep.contains(name)).sorted().forEach(this::remove);
  }

  private boolean lives(String name) {
    return live.getOrDefault(FileNames.owner(name), Set.of()).contains(name);
  }

  /** The names of an owner's live files, in no order. */
  private List<String> namesOf(String owner) {
    return List.copyOf(live.getOrDefault(owner, Set.of()));
  }

  private void add(FileRef file) {
    live.computeIfAbsent(FileNames.owner(file.name()), _ -> new HashSet<>()).add(file.name());
    locations.add(file);
  }

  /** What goes with a list is held, as the last checkpoint may have it under any of its keepers. */
  private void remove(String name) {
    forget(name);
    String keeper = FileReferences.asKeeper(name);
    if (!references.of(keeper).isEmpty()) {
      List<String> unkept = List.copyOf(references.replace(Map.of(keeper, List.of())));
      retention.startHolding();
      held().hold(held().holderOf(name), unkept.stream().flatMap(it -> find(it).stream()).toList());
      unkept.forEach(this::remove);
    }
  }

  private void forget(String name) {
    live.computeIfPresent(
        FileNames.owner(name),
        (_, names) -> {
          names.remove(name);
          return names.isEmpty() ? null : names;
        });
    locations.remove(name);
  }
}
