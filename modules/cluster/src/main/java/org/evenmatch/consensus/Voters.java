package org.evenmatch.consensus;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.membership.Ids;

/**
 * The members of the Raft group.
 *
 * @param previous empty, except in the middle of a change, when both lists need a majority
 */
record Voters(List<Voter> current, List<Voter> previous) {
  /**
   * One voter. A process takes a new id each time that it joins a running group.
   *
   * @param id the node's name, a dot and a random part
   * @param address the node's own; Raft uses the next port
   */
  record Voter(String id, String address) {
    static Voter fresh(String name, String address) {
      return new Voter(name + "." + Ids.next(), address);
    }

    String name() {
      return nameOf(id);
    }

    static String nameOf(String id) {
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

  /** The current voters but for the one of this name. */
  Voters without(String name) {
    return of(current.stream().filter(voter -> !voter.name().equals(name)).toList());
  }

  private Voters with(Voter voter) {
    return of(Stream.concat(current.stream(), Stream.of(voter)).toList());
  }

  /**
   * The lists to go through to give {@code voter} the place of the voter named {@code drop}, if
   * there is one. Each list {@link #meets} the next, no majority is smaller than the first, and no
   * node has two Raft ids.
   */
  List<Voters> stepsTo(Voter voter, String drop) {
    Voters rest = without(drop);
    if (rest.equals(this) || current.size() % 2 == 0) {
      return List.of(rest.with(voter));
    }
    return List.of(voter.name().equals(drop) ? rest : with(voter), rest.with(voter));
  }

  /**
   * Whether every majority of the current voters shares a voter with every majority of {@code
   * next}. A change needs that, because a Ratis leader elected in mid-change heeds only the new
   * list.
   */
  boolean meets(List<Voter> next) {
    long ids = new Voters(next, current).all().map(Voter::id).distinct().count();
    return majority(current) + majority(next) > ids;
  }

  static int majority(List<Voter> side) {
    return side.size() / 2 + 1;
  }

  boolean stable() {
    return previous.isEmpty() && !current.isEmpty();
  }
}
