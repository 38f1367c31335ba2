package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * Which files are referred to, and which nodes hold them.
 *
 * <p>An owner is open, then closed for ever, and only an open owner gains files. So a file that is
 * garbage once stays garbage, and acting on that knowledge late is safe.
 */
public final class FileTable {
  /**
   * What a node last said of its copies.
   *
   * @param turn the number of its changes so far
   * @param boot the start of its process in which it last compared its disk with this table
   */
  public record Ledger(long turn, String boot) {}

  private static final Ledger NEW_LEDGER = new Ledger(0, "");
  private static final Pattern RUN_ID = Pattern.compile("(.+)-([1-9][0-9]{0,17})");

  @JsonProperty private int copies = 1;
  @JsonProperty private final TreeSet<String> open = new TreeSet<>();
  @JsonProperty private final TreeSet<String> closed = new TreeSet<>();
  @JsonProperty private final TreeSet<String> departed = new TreeSet<>();
  @JsonProperty private final TreeMap<String, Ledger> ledgers = new TreeMap<>();

  /** Members whose drain has ended. They may be switched off at any moment. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> drained = new TreeSet<>();

  private final FileIndex files = new FileIndex();
  @JsonProperty private final FileReferences references = new FileReferences();

  /** An upload whose id sorts before this is closed unless it is open, and needs no entry. */
  @JsonProperty private String horizon = UploadIds.LEAST;

  /** For each kind of run, the latest number. Up to it, an id that is not open is closed. */
  @JsonProperty private final TreeMap<String, Long> latestRuns = new TreeMap<>();

  /** The compactions that have taken effect, and how many of them a checkpoint covers. */
  @JsonProperty private long compactions;

  @JsonProperty private long checkpointed;
  @JsonProperty private List<String> checkpointHolders = List.of();

  /** What the compactions since the last checkpoint have made garbage, or null if not noted. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable TreeSet<String> compacted;

  /** Null until a log's first {@link ReleaseBatches}. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable HeldFiles held;

  /** Catches up with a change of members. Every command that adds or removes one calls this. */
  void follow(MemberTable members) {
    requireCopies(members.tolerate() + 1);
    ledgers.keySet().stream()
        .filter(node -> !members.contains(node))
        .toList()
        .forEach(this::forgetHolder);
    members.all().forEach(member -> ledgers.putIfAbsent(member.id(), NEW_LEDGER));
  }

  /** Sets how many holders a new file needs: one more than the losses tolerated. */
  public void requireCopies(int count) {
    copies = count;
  }

  /** Stops counting a node's copies, for good. */
  public void forgetHolder(String node) {
    departed.add(node);
    drained.remove(node);
    ledgers.remove(node);
    for (String name : files.heldBy(node)) {
      removeHolder(name, node);
    }
  }

  void setDrained(String node, boolean on) {
    if (on) {
      drained.add(node);
    } else {
      drained.remove(node);
    }
  }

  boolean isDrained(String node) {
    return drained.contains(node);
  }

  /** Lets an owner write files. Does nothing if the owner is, or ever was, open. */
  public void open(String owner) {
    FileNames.checkOwner(owner);
    if (!isClosed(owner)) {
      open.add(owner);
    }
  }

  /** Opens the owner {@code kind-number}, and returns it. A kind's numbers must rise. */
  String openRun(String kind, long number) {
    String id = kind + "-" + number;
    open(id);
    latestRuns.put(kind, number);
    closed.subSet(kind + "-", kind + ".").removeIf(this::isPastRun);
    return id;
  }

  long latestRun(String kind) {
    return latestRuns.getOrDefault(kind, 0L);
  }

  public boolean isOpen(String owner) {
    return open.contains(owner);
  }

  public boolean isClosed(String owner) {
    return closed.contains(owner) || (!isOpen(owner) && (isPastUpload(owner) || isPastRun(owner)));
  }

  private boolean isPastUpload(String owner) {
    return owner.startsWith(UploadIds.LEAST) && owner.compareTo(horizon) < 0;
  }

  private boolean isPastRun(String owner) {
    Matcher id = RUN_ID.matcher(owner);
    return id.matches() && Long.parseLong(id.group(2)) <= latestRun(id.group(1));
  }

  /** Closes the uploads of earlier positions that have yet to open. The position must not fall. */
  void closeUploadsBefore(long position) {
    horizon = UploadIds.before(position);
    closed.subSet(UploadIds.LEAST, horizon).clear();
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
      if (!files.contains(file.name())) {
        FileRef held = amongMembers(file);
        if (held.holders().size() < copies) {
          throw Failure.notNow(
              "file %s is on %d of the cluster's nodes and needs %d"
                  .formatted(file.name(), held.holders().size(), copies));
        }
        fresh.add(held);
      }
    }
    fresh.forEach(files::put);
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
      if (!files.contains(name)) {
        throw new Failure(Failure.Kind.INTERNAL, "file " + name + " was never adopted");
      }
    }
    end(owner, keep);
    keep.stream()
        .filter(name -> !FileNames.owner(name).equals(owner))
        .forEach(name -> references.add(owner, name));
  }

  /** Whether a known file is an owner's own, or kept by it. */
  boolean keeps(String owner, String name) {
    return FileNames.owner(name).equals(owner) || references.has(owner, name);
  }

  /** Ends an owner if it is open, and makes garbage of all files that only it keeps. */
  public void release(String owner) {
    references.end(owner).forEach(files::remove);
    end(owner, references.releaseWriter(files.namesOf(owner)));
  }

  /** Makes one file of a closed owner garbage. */
  void discard(String name) {
    files.remove(name);
  }

  /** The file with its current holders, if anything refers to it. */
  public Optional<FileRef> find(String name) {
    return files.find(name);
  }

  /** The nodes that hold a file now; none if nothing refers to it. */
  public List<String> holders(String name) {
    return find(name).map(FileRef::holders).orElse(List.of());
  }

  /** The files that an owner has adopted and still keeps, by name. */
  public List<FileRef> filesOf(String owner) {
    return files.namesOf(owner).stream().sorted().map(name -> find(name).orElseThrow()).toList();
  }

  /** Whether nothing refers to a file, or ever will. An unknown owner's files are not garbage. */
  public boolean isGarbage(String name) {
    return isClosed(FileNames.owner(name)) && !files.contains(name);
  }

  /** Whether the state after the last compaction has been copied. */
  public boolean checkpointed() {
    return checkpointed == compactions;
  }

  public long compactions() {
    return compactions;
  }

  /** The garbage that waits for a checkpoint by itself. Until holding starts, none is noted. */
  public HeldFiles held() {
    return held == null ? new HeldFiles() : held;
  }

  void startHolding() {
    held = held();
  }

  /** Rises with each change that makes garbage of files that an older log's data sets need. */
  public long checkpointProgress() {
    return compactions + held().releases();
  }

  public List<String> checkpointHolders() {
    return checkpointHolders;
  }

  public void countCompaction() {
    compactions++;
    compacted = null;
  }

  /** Counts one whose garbage is known, so that no other garbage has to wait for a checkpoint. */
  void countCompaction(Set<String> garbage) {
    TreeSet<String> waiting = checkpointed() ? new TreeSet<>() : compacted;
    countCompaction();
    if (waiting != null) {
      waiting.addAll(garbage);
      compacted = waiting;
    }
  }

  /** Whether all the garbage that waits for a checkpoint is {@link #awaitingCheckpoint named}. */
  boolean namesWhatWaits() {
    return checkpointed() || compacted != null;
  }

  Set<String> awaitingCheckpoint() {
    Set<String> names = new HashSet<>(held().names());
    if (compacted != null) {
      names.addAll(compacted);
    }
    return names;
  }

  void markCheckpoint(long covered, List<String> holders) {
    checkpointed = Math.clamp(covered, checkpointed, compactions);
    compacted = checkpointed() ? null : compacted;
    checkpointHolders = holders;
  }

  /** How many live holders each file should have. */
  public int requiredCopies() {
    return copies;
  }

  /** Whether any upload or run is under way. */
  public boolean hasOpenOwners() {
    return !open.isEmpty();
  }

  public Ledger ledger(String node) {
    return ledgers.getOrDefault(node, NEW_LEDGER);
  }

  /** The names of the files that a node holds, in order. */
  public List<String> heldBy(String node) {
    return files.heldBy(node);
  }

  /** The {@link #digest} of {@link #heldBy}, in constant time. */
  public long digestOf(String node) {
    return files.digestOf(node);
  }

  /** A hash of a set of names, whatever their order. */
  public static long digest(Collection<String> names) {
    return names.stream().mapToLong(FileIndex::hash).sum();
  }

  /**
   * The files that may have too few or too many live copies, by name. The cost follows their
   * number, not the size of the table.
   */
  public List<FileRef> unsettled(Predicate<String> live) {
    return files.unsettled(copies, live);
  }

  /** The sorted names of the files that pass a test. This reads the whole table. */
  public List<String> namesWhere(Predicate<FileRef> test) {
    return files.namesWhere(test);
  }

  /** Takes a node's next turn, or returns false if the change is late, doubled or a stranger's. */
  boolean takeTurn(String node, long turn, @Nullable String boot) {
    Ledger ledger = ledger(node);
    if (ledger.turn() != turn || departed.contains(node)) {
      return false;
    }
    ledgers.put(node, new Ledger(turn + 1, boot == null ? ledger.boot() : boot));
    return true;
  }

  void addHolder(String name, String node) {
    find(name)
        .filter(file -> !file.holders().contains(node))
        .ifPresent(file -> files.put(file.with(node)));
  }

  void removeHolder(String name, String node) {
    find(name).ifPresent(file -> files.put(file.without(node)));
  }

  @JsonProperty("files")
  Collection<FileRef> snapshotFiles() {
    return files.all();
  }

  @JsonProperty("files")
  void restoreFiles(List<FileRef> restored) {
    restored.forEach(files::put);
  }

  private void end(String owner, Set<String> keep) {
    open.remove(owner);
    if (!isClosed(owner)) {
      closed.add(owner);
    }
    for (String name : files.namesOf(owner)) {
      if (!keep.contains(name)) {
        files.remove(name);
      }
    }
  }

  private FileRef amongMembers(FileRef file) {
    List<String> members = new ArrayList<>(file.holders().size());
    for (String node : file.holders()) {
      if (!departed.contains(node) && !isDrained(node) && !members.contains(node)) {
        members.add(node);
      }
    }
    return file.heldBy(members);
  }
}
