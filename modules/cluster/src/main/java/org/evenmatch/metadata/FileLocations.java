package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes hold the copies of each file, and how many copies a file needs. {@link FileTable}
 * decides which files are listed. A change here, even the loss of all copies, ends no file's life.
 */
public final class FileLocations {
  /**
   * What a node last said of its copies.
   *
   * @param turn the number of its changes so far
   * @param boot the start of its process in which it last compared its disk with this table
   */
  public record Ledger(long turn, String boot) {}

  /** So many files have just these holders. */
  public record Placement(List<String> holders, int files) {
    public List<String> holdersAmong(Set<String> nodes) {
      return nodes.containsAll(holders)
          ? holders
          : holders.stream().filter(nodes::contains).toList();
    }
  }

  private static final int MOVES_KEPT = 16_384;
  private static final Ledger NEW_LEDGER = new Ledger(0, "");

  @JsonProperty private int copies = 1;
  @JsonProperty private final TreeSet<String> departed = new TreeSet<>();
  @JsonProperty private final TreeMap<String, Ledger> ledgers = new TreeMap<>();

  /** Members whose drain has ended. They may be switched off at any moment. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> drained = new TreeSet<>();

  /**
   * A new ledger's first turn. It is above every turn of an expired node, so no change from before
   * an expiry counts after the node's return. It is 0 until a node expires.
   */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private long firstTurn;

  private final FileIndex files = new FileIndex();

  /** The files of the latest moves, oldest first. */
  private final Deque<String> moved = new ArrayDeque<>();

  private long moves;

  /** Catches up with a change of members. Every command that adds or removes one calls this. */
  public void follow(MemberTable members) {
    requireCopies(members.tolerate() + 1);
    ledgers.keySet().stream()
        .filter(node -> !members.contains(node))
        .toList()
        .forEach(this::forgetHolder);
    members
        .storage()
        .forEach(member -> ledgers.putIfAbsent(member.id(), new Ledger(firstTurn, "")));
    drained.removeIf(node -> !members.draining(node));
  }

  /** Sets how many holders a new file needs: one more than the losses tolerated. */
  public void requireCopies(int count) {
    copies = count;
  }

  /** Stops counting a node's copies, for good. */
  public void forgetHolder(String node) {
    departed.add(node);
    drained.remove(node);
    dropLedger(node);
  }

  /** Expires a member. Its copies stop counting, until it has joined again and claimed them. */
  public void expire(String node, MemberTable members) {
    members.expire(node);
    firstTurn = Math.max(firstTurn, ledger(node).turn() + 1);
    dropLedger(node);
  }

  /** Expired nodes are not listed. Logs without an expiry count strangers, as they always have. */
  private boolean hasLeft(String node) {
    return departed.contains(node) || (firstTurn > 0 && !ledgers.containsKey(node));
  }

  private void dropLedger(String node) {
    ledgers.remove(node);
    for (String name : heldBy(node)) {
      removeHolder(name, node);
    }
  }

  public void setDrained(String node, boolean on) {
    if (on) {
      drained.add(node);
    } else {
      drained.remove(node);
    }
  }

  public boolean isDrained(String node) {
    return drained.contains(node);
  }

  /** The file with its current holders, if it lives. */
  public Optional<FileRef> find(String name) {
    return files.find(name);
  }

  /** The nodes that hold a file now; none if it does not live. */
  public List<String> holders(String name) {
    return find(name).map(FileRef::holders).orElse(List.of());
  }

  /** How many live holders each file should have. */
  public int requiredCopies() {
    return copies;
  }

  public Ledger ledger(String node) {
    return ledgers.getOrDefault(node, NEW_LEDGER);
  }

  /** The names of the files that a node holds, in order. */
  public List<String> heldBy(String node) {
    return filesOn(node).map(FileRef::name).sorted().toList();
  }

  /** The files themselves, in no order. */
  public Stream<FileRef> filesOn(String node) {
    return files.heldBy(node);
  }

  public int count() {
    return files.count();
  }

  /** The size of one copy of every file. */
  public long bytes() {
    return files.bytes();
  }

  /** The size of the files that a node holds, in constant time. */
  public long bytesOn(String node) {
    return files.bytesOn(node);
  }

  /** Each distinct list of holders, in no order. Copysets keep them far fewer than the files. */
  public List<Placement> placements() {
    return files.placements();
  }

  /** The files of one {@link Placement}, in no order. */
  public Stream<FileRef> placedOn(List<String> holders) {
    return files.placedOn(holders);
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

  /**
   * The placements that fail a rule, or have a holder that is not live. While the rule stays the
   * same, the cost follows their number.
   */
  public List<Placement> doubtfulPlacements(DurabilityRule rule, Predicate<String> live) {
    return files.doubtfulPlacements(rule, live);
  }

  /** The sorted names of the files that pass a test. This reads the whole table. */
  public List<String> namesWhere(Predicate<FileRef> test) {
    return files.namesWhere(test);
  }

  /** Takes a node's next turn, or returns false if the change is late, doubled or a stranger's. */
  public boolean takeTurn(String node, long turn, @Nullable String boot) {
    Ledger ledger = ledger(node);
    if (ledger.turn() != turn || hasLeft(node)) {
      return false;
    }
    ledgers.put(node, new Ledger(turn + 1, boot == null ? ledger.boot() : boot));
    return true;
  }

  /** It rises in this process whenever a known file's holders may have changed. */
  public long moves() {
    return moves;
  }

  /** The files that have moved since {@link #moves} gave a number, or empty if they are many. */
  public Optional<List<String>> movedSince(long earlier) {
    long count = moves - earlier;
    return count < 0 || count > moved.size()
        ? Optional.empty()
        : Optional.of(moved.reversed().stream().limit(count).toList());
  }

  private void noteMove(String name) {
    moves++;
    if (moved.size() == MOVES_KEPT) {
      moved.removeFirst();
    }
    moved.addLast(name);
  }

  public void addHolder(String name, String node) {
    noteMove(name);
    find(name)
        .filter(file -> !file.holders().contains(node))
        .ifPresent(file -> files.put(file.with(node)));
  }

  public void removeHolder(String name, String node) {
    noteMove(name);
    find(name).ifPresent(file -> files.put(file.without(node)));
  }

  /** A new file with those of its holders that count. Throws NOT_NOW if they are too few. */
  public FileRef admit(FileRef file) {
    List<String> members = new ArrayList<>(file.holders().size());
    for (String node : file.holders()) {
      if (!hasLeft(node) && !isDrained(node) && !members.contains(node)) {
        members.add(node);
      }
    }
    if (members.size() < copies) {
      throw Failure.notNow(
          "file %s is on %d of the cluster's nodes and needs %d"
              .formatted(file.name(), members.size(), copies));
    }
    return file.heldBy(members);
  }

  void add(FileRef file) {
    files.put(file);
  }

  void remove(String name) {
    files.remove(name);
  }

  /** A copy, in no order. */
  List<FileRef> all() {
    return files.all();
  }
}
