package org.evenmatch.metadata;

import java.util.Collection;
import java.util.Locale;
import java.util.Objects;

/**
 * A node of the cluster.
 *
 * @param id made with the data folder, so a wiped node has a new one and holds no old copies
 * @param name the operator's name for it, which a wiped node keeps
 * @param address where other nodes call it
 * @param memory its heap, in bytes
 * @param release the one that it last started with
 */
public record Member(
    String id,
    String name,
    String address,
    String zone,
    int threads,
    long memory,
    Role role,
    Release release) {
  /** What a node is for. Nodes of both roles run tasks and answer clients. */
  public enum Role {
    /** Holds copies of files, and may vote. */
    STORAGE,
    /** Holds no copy and no vote, so the cluster loses nothing with it. */
    COMPUTE;

    /** The role as users write it. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Formats 1 to 5 stored no role, and those up to 7 no release. */
  public Member {
    role = Objects.requireNonNullElse(role, Role.STORAGE);
    release = Objects.requireNonNullElse(release, Release.EARLIER);
  }

  /** A node of this release. */
  public Member(
      String id, String name, String address, String zone, int threads, long memory, Role role) {
    this(id, name, address, zone, threads, memory, role, Release.OWN);
  }

  /** A storage node. */
  public Member(String id, String name, String address, String zone, int threads, long memory) {
    this(id, name, address, zone, threads, memory, Role.STORAGE);
  }

  /** Whether the node may hold copies and a vote. */
  public boolean stores() {
    return role == Role.STORAGE;
  }

  /** The same settings under another id and name. */
  public Member renamed(String newId, String newName) {
    return new Member(newId, newName, address, zone, threads, memory, role, release);
  }

  /** Any storage node may become a voter, so this bounds the metadata. */
  public static long smallestHeap(Collection<Member> members) {
    return members.stream().filter(Member::stores).mapToLong(Member::memory).min().orElse(0);
  }
}
