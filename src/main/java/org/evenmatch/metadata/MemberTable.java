package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.Collections;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evenmatch.base.Failure;

/** The nodes that have joined. An id that has left never comes back. */
public final class MemberTable {
  @JsonProperty private final TreeMap<String, Member> members = new TreeMap<>();
  @JsonProperty private final TreeSet<String> draining = new TreeSet<>();
  @JsonProperty private final TreeSet<String> departed = new TreeSet<>();
  @JsonProperty private int tolerate;
  @JsonProperty private long version;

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

  void join(Member member, int tolerate) {
    if (departed.contains(member.id())) {
      throw Failure.badInput(
          "node " + member.name() + " was removed or replaced; empty its data folder to join anew");
    }
    named(member.name()).filter(old -> !old.id().equals(member.id())).ifPresent(this::remove);
    members.put(member.id(), member);
    this.tolerate = tolerate;
    version++;
  }

  void drain(Member member, boolean on) {
    if (on) {
      draining.add(member.id());
    } else {
      draining.remove(member.id());
    }
    version++;
  }

  void remove(Member member) {
    members.remove(member.id());
    draining.remove(member.id());
    departed.add(member.id());
    version++;
  }
}
