package org.evenmatch.consensus;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.cluster.Ids;

/**
 * The members of the Raft group.
 *
 * @param previous empty, except in the middle of a change, when both lists need a majority
 */
record Voters(List<Voter> current, List<Voter> previous) {
  /**
   * One seat. A process takes a new id each time that it joins a running group.
   *
   * @param id the node's name, a dot and a random part
   * @param address the node's own; Raft uses the next port
   */
  record Voter(String id, String address) {
    static Voter fresh(String name, String address) {
      return new Voter(name + "." + Ids.next(), address);
    }

    String name() {
      return id.substring(0, id.lastIndexOf('.'));
    }
  }

  static final Voters NONE = of(List.of());

  static Voters of(List<Voter> current) {
    return new Voters(current, List.of());
  }

  /** The one or two lists that each need a majority. */
  List<List<Voter>> sides() {
    return previous.isEmpty() ? List.of(current) : List.of(current, previous);
  }

  Stream<Voter> all() {
    return Stream.concat(current.stream(), previous.stream());
  }

  boolean has(String id) {
    return all().anyMatch(voter -> voter.id().equals(id));
  }

  boolean stable() {
    return previous.isEmpty() && !current.isEmpty();
  }
}
