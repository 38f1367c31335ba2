package org.evenmatch.metadata;

import java.util.Collection;

/**
 * A node of the cluster.
 *
 * @param id made with the data folder, so a wiped node has a new one and holds no old copies
 * @param name the operator's name for it, which a wiped node keeps
 * @param address where other nodes call it
 * @param memory its heap, in bytes
 */
public record Member(
    String id, String name, String address, String zone, int threads, long memory) {
  /** Any member may become a voter, so this bounds the metadata. */
  public static long smallestHeap(Collection<Member> members) {
    return members.stream().mapToLong(Member::memory).min().orElse(0);
  }
}
