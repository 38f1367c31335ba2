package org.evenmatch.membership;

/** Where the leader of a term is. A generation is one Raft group; terms restart with each. */
public record LeaderRef(long generation, long term, String address) {
  public static final LeaderRef NONE = new LeaderRef(0, 0, "");

  public boolean after(LeaderRef other) {
    return generation != other.generation ? generation > other.generation : term > other.term;
  }
}
