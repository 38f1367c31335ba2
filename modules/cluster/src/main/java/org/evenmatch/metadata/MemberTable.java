package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.Collections;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** The nodes that have joined. An id that has left never comes back. */
public final class MemberTable {
  /** What has become of a node id. */
  public enum Standing {
    MEMBER,
    /** A node with another data folder has taken its name. */
    REPLACED,
    /** The operator has removed it. */
    REMOVED
  }

  @JsonProperty private final TreeMap<String, Member> members = new TreeMap<>();
  @JsonProperty private final TreeSet<String> draining = new TreeSet<>();
  @JsonProperty private final TreeMap<String, Standing> departed = new TreeMap<>();
  @JsonProperty private int tolerate;
  @JsonProperty private long version;
  @JsonProperty private Ancestry ancestry = Ancestry.NONE;

  /** All members, ordered by id. */
  public Collection<Member> all() {
    return Collections.unmodifiableCollection(members.values());
  }

  /** False once the node has been removed, or replaced by a wiped node of the same name. */
  public boolean contains(String id) {
    return members.containsKey(id);
  }

  public Optional<Member> find(String id) {
    return Optional.ofNullable(members.get(id));
  }

  public Optional<Member> named(String name) {
    return members.values().stream().filter(member -> member.name().equals(name)).findAny();
  }

  public boolean draining(String id) {
    return draining.contains(id);
  }

  /** The number of machines whose loss the cluster survives. */
  public int tolerate() {
    return tolerate;
  }

  /** Grows with every change to this table. */
  public long version() {
    return version;
  }

  /** Where the generation that holds this state comes from. */
  public Ancestry ancestry() {
    return ancestry;
  }

  void descend(Ancestry next) {
    ancestry = next;
  }

  void tolerate(int machines) {
    tolerate = machines;
  }

  Standing join(Member member) {
    Standing standing = departed.getOrDefault(member.id(), Standing.MEMBER);
    if (standing == Standing.MEMBER) {
      named(member.name())
          .filter(old -> !old.id().equals(member.id()))
          .ifPresent(old -> depart(old, Standing.REPLACED));
      members.put(member.id(), member);
      version++;
    }
    return standing;
  }

  /** Renames the holder of a name that another member has moved to, until it joins again. */
  void makeWayFor(Member moved) {
    named(moved.name())
        .filter(old -> contains(moved.id()) && !old.id().equals(moved.id()))
        .map(
            old ->
                new Member(
                    old.id(),
                    old.name() + "-" + old.id(),
                    old.address(),
                    old.zone(),
                    old.threads(),
                    old.memory()))
        .ifPresent(this::join);
  }

  void drain(Member member, boolean on) {
    if (on) {
      draining.add(member.id());
    } else {
      draining.remove(member.id());
    }
    version++;
  }

  void depart(Member member, Standing standing) {
    members.remove(member.id());
    draining.remove(member.id());
    departed.put(member.id(), standing);
    version++;
  }
}
