package org.evenmatch.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.membership.Hello;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about its part in Raft.
 *
 * @param promised the oldest generation that it will still take part in
 * @param restored the newest generation among the logs that a restore found on it, or 0
 * @param led whether it is in contact with a leader
 * @param running the log on which its Raft server runs
 * @param voting whether that server has been admitted and would answer a candidate
 * @param upToDate whether it also finds itself in a settled list of voters
 * @param stores false for a compute node
 */
record RaftNodeReport(
    Hello hello,
    String name,
    String address,
    long promised,
    long restored,
    boolean led,
    @Nullable LogName running,
    boolean voting,
    boolean upToDate,
    List<LogSummary> logs,
    boolean stores) {
  Optional<LogSummary> bestLog() {
    return logs.stream().filter(LogSummary::readable).max(LogSummary.PROGRESS);
  }

  /** The state of the newest log that it wrote under the given Raft id. */
  LogSummary.Health health(String id) {
    return logs.stream()
        .filter(log -> log.name().id().equals(id))
        .max(Comparator.comparingLong(log -> log.name().generation()))
        .map(LogSummary::health)
        .orElse(LogSummary.Health.DAMAGED);
  }

  /** The names of those of the voters whose logs it has. */
  Stream<String> writers(Voters voters) {
    return logs.stream()
        .map(LogSummary::name)
        .filter(log -> voters.has(log.id()))
        .map(LogName::writer);
  }

  boolean is(Voters.Voter voter) {
    return name.equals(voter.name()) && address.equals(voter.address());
  }

  boolean runs(long generation, String id) {
    return new LogName(generation, id).equals(running);
  }
}
