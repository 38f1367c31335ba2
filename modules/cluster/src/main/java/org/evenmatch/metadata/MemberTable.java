package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The nodes that have joined. A storage node that was removed or replaced never comes back under
 * its id. One that has expired is no member either, but may join again.
 */
public final class MemberTable {
  /** What has become of a node id. */
  public enum Standing {
    MEMBER,
    /** A node with another data folder has taken its name. */
    REPLACED,
    /** The operator has removed it. */
    REMOVED,
    /** It was replaced, and its name has moved or was removed. This is never stored. */
    NAME_LOST
  }

  /** Beyond these, the earliest to expire are forgotten. They can still join, as new nodes do. */
  static final int EXPIRED_KEPT = 1000;

  @JsonProperty private final TreeMap<String, Member> members = new TreeMap<>();
  @JsonProperty private final TreeSet<String> draining = new TreeSet<>();
  @JsonProperty private final TreeMap<String, Standing> departed = new TreeMap<>();

  /**
   * By the id of each replaced node, the name that it lost. A compute node is listed only while a
   * compute node at another address has its name.
   */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeMap<String, String> lostNames = new TreeMap<>();

  /** Compute nodes that the operator has just removed, until they have had time to hear of it. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> dismissed = new TreeSet<>();

  /** In the order of their expiry. They keep their names, and stay draining if they were. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final List<Member> expired = new ArrayList<>();

  /** The members' addresses before the last restore, at which the original may still run. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> formerAddresses = new TreeSet<>();

  @JsonProperty private int tolerate;
  @JsonProperty private long version;

  /** Formats up to 7 stored none, and start at 8. */
  @JsonProperty private int clusterVersion = 8;

  @JsonProperty private Ancestry ancestry = Ancestry.NONE;
  @JsonProperty private final LostHistories lostHistories = new LostHistories();

  /** All members, ordered by id. */
  public Collection<Member> all() {
    return Collections.unmodifiableCollection(members.values());
  }

  /** The members that may hold copies and votes, ordered by id. */
  public List<Member> storage() {
    return members.values().stream().filter(Member::stores).toList();
  }

  /** The ids of the removed compute nodes that are not forgotten yet. */
  public List<String> dismissed() {
    return List.copyOf(dismissed);
  }

  /**
   * False once the node has expired, been removed, or been replaced by a wiped node of its name.
   */
  public boolean contains(String id) {
    return members.containsKey(id);
  }

  public Optional<Member> find(String id) {
    return Optional.ofNullable(members.get(id));
  }

  /** The member, or the expired one, of this name. */
  public Optional<Member> named(String name) {
    return Stream.concat(members.values().stream(), expired.stream())
        .filter(member -> member.name().equals(name))
        .findAny();
  }

  /** The dead storage nodes that no longer count as members. */
  public List<Member> expired() {
    return List.copyOf(expired);
  }

  /** The member, or the expired one, of this id. */
  public Optional<Member> known(String id) {
    return find(id).or(() -> expired.stream().filter(it -> it.id().equals(id)).findAny());
  }

  public boolean wasRemoved(String id) {
    return departed.get(id) == Standing.REMOVED;
  }

  public boolean draining(String id) {
    return draining.contains(id);
  }

  /** The number of machines whose loss the cluster survives. */
  public int tolerate() {
    return tolerate;
  }

  /** The version at which every member writes. */
  public int clusterVersion() {
    return clusterVersion;
  }

  public void raiseClusterVersion(int to) {
    clusterVersion = Math.max(clusterVersion, to);
  }

  /** Grows with every change to this table. */
  public long version() {
    return version;
  }

  /** Where the generation that holds this state comes from. */
  public Ancestry ancestry() {
    return ancestry;
  }

  public LostHistories lostHistories() {
    return lostHistories;
  }

  public List<String> formerAddresses() {
    return List.copyOf(formerAddresses);
  }

  /** Notes a restore, whose nodes are known to run at these addresses. */
  public void noteRestore(Collection<String> own) {
    formerAddresses.clear();
    Stream.concat(storage().stream(), expired.stream())
        .map(Member::address)
        .forEach(formerAddresses::add);
    own.forEach(formerAddresses::remove);
  }

  void descend(Ancestry next) {
    ancestry = next;
  }

  void tolerate(int machines) {
    tolerate = machines;
  }

  public Standing join(Member member) {
    if (dismissed.contains(member.id())) {
      return Standing.REMOVED;
    }
    Standing standing = departed.getOrDefault(member.id(), Standing.MEMBER);
    if (standing == Standing.MEMBER) {
      named(member.name()).filter(old -> !old.id().equals(member.id())).ifPresent(this::replace);
      expired.removeIf(it -> it.id().equals(member.id()));
      members.put(member.id(), member);
      formerAddresses.remove(member.address());
      version++;
    }
    return standing;
  }

  private void replace(Member old) {
    depart(old, Standing.REPLACED);
    if (old.stores()) {
      lostNames.put(old.id(), old.name());
    }
  }

  /**
   * What a node is told whose id has departed. Only {@code REPLACED} lets it join under a new id,
   * which must neither oust its successor nor undo that one's removal.
   */
  public Optional<Standing> departure(Member node) {
    if (!departed.containsKey(node.id())) {
      return named(node.name())
          .filter(holder -> !holder.address().equals(node.address()))
          .filter(_ -> node.name().equals(lostNames.get(node.id())))
          .map(_ -> Standing.NAME_LOST);
    }
    if (departed.get(node.id()) == Standing.REMOVED) {
      return Optional.of(Standing.REMOVED);
    }
    boolean lost =
        named(node.name())
            .map(holder -> !holder.address().equals(node.address()))
            .orElse(node.name().equals(lostNames.get(node.id())));
    return Optional.of(lost ? Standing.NAME_LOST : Standing.REPLACED);
  }

  /** Renames the holder of a name that another member has moved to, until it joins again. */
  public void makeWayFor(Member moved) {
    named(moved.name())
        .filter(old -> known(moved.id()).isPresent() && !old.id().equals(moved.id()))
        .map(MemberTable::setAside)
        .ifPresent(this::join);
  }

  /**
   * Prepares the join of a compute node under another node's name. An expired storage node is
   * renamed, as the newcomer stands in neither for its disk nor for its zone.
   */
  public void makeWayForComputeNode(Member node) {
    if (!departed.containsKey(node.id())) {
      lostNames.remove(node.id());
    }
    Member old = named(node.name()).filter(it -> !it.id().equals(node.id())).orElse(null);
    if (old == null) {
      return;
    }
    if (old.stores()) {
      expired.replaceAll(it -> it.equals(old) ? setAside(it) : it);
    } else if (known(node.id()).isEmpty() && !old.address().equals(node.address())) {
      lostNames.put(old.id(), old.name());
    }
  }

  private static Member setAside(Member old) {
    return old.renamed(old.id(), old.name() + "-" + old.id());
  }

  public void drain(Member member, boolean on) {
    if (on) {
      draining.add(member.id());
    } else {
      draining.remove(member.id());
    }
    version++;
  }

  void expire(String id) {
    expired.add(Objects.requireNonNull(members.remove(id)));
    if (expired.size() > EXPIRED_KEPT) {
      draining.remove(expired.removeFirst().id());
    }
    version++;
  }

  public void depart(Member member, Standing standing) {
    expired.remove(member);
    members.remove(member.id());
    draining.remove(member.id());
    if (member.stores()) {
      departed.put(member.id(), standing);
    } else if (standing == Standing.REMOVED) {
      dismissed.add(member.id());
      lostNames
          .entrySet()
          .removeIf(
              it -> it.getValue().equals(member.name()) && !departed.containsKey(it.getKey()));
    }
    version++;
  }

  public void forgetComputeNode(String id) {
    find(id).filter(member -> !member.stores()).ifPresent(it -> depart(it, Standing.REMOVED));
    dismissed.remove(id);
  }
}
