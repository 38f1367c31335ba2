package org.evenmatch.consensus;

import static org.evenmatch.consensus.Voters.majority;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.consensus.Voters.Voter;

/**
 * Judges from the voters' reports whether a new generation can safely start.
 *
 * <p>A committed entry is on a majority of the voters, and a minority of the disks may be old,
 * damaged or empty. So one sound holder is left, but any silent voter may be that one. A start is
 * safe only if every voter shows its log, or if a majority cannot have old disks.
 *
 * <p>A node answers for a voter only at the address that the log gives that voter. Otherwise a copy
 * of the voters' folders could start a second history under the cluster's id. The first start after
 * a restore is the exception, as its id is new.
 */
final class RecoveryQuorum {
  /** A folder that was moved or replaced may answer too, so names can repeat. */
  private final List<RaftNodeReport> reports;

  /** The nodes that answer for the voters, by the names in the best log. */
  private final Map<String, RaftNodeReport> byVoter = new HashMap<>();

  private final RaftNodeReport holder;
  private final LogSummary best;

  private RecoveryQuorum(
      Collection<RaftNodeReport> reports, RaftNodeReport holder, LogSummary best) {
    this.reports =
        reports.stream()
            .sorted(
                Comparator.comparing(RaftNodeReport::name).thenComparing(RaftNodeReport::address))
            .toList();
    this.holder = holder;
    this.best = best;
    // A default name changes with the address, even to another voter's. Logs keep the old one.
    List<RaftNodeReport> rest = new ArrayList<>(this.reports);
    rest.removeIf(node -> writers(node).anyMatch(node.name()::equals) && claim(node.name(), node));
    rest.removeIf(node -> writers(node).findFirst().filter(name -> claim(name, node)).isPresent());
    for (RaftNodeReport node : rest) {
      claim(node.name(), node);
    }
  }

  private Stream<String> writers(RaftNodeReport node) {
    return node.writers(best.voters());
  }

  private boolean claim(String voter, RaftNodeReport node) {
    return mayAnswerFor(voter, node)
        && byVoter.values().stream().noneMatch(other -> other.name().equals(node.name()))
        && byVoter.putIfAbsent(voter, node) == null;
  }

  /** Whether the best log is from before a restore. */
  boolean restored() {
    return best.name().generation() <= holder.restored();
  }

  private boolean mayAnswerFor(String name, RaftNodeReport node) {
    return best.voters()
        .all()
        .filter(voter -> voter.name().equals(name))
        .anyMatch(voter -> restored() || voter.address().equals(node.address()));
  }

  /** Empty if none of the nodes has a readable log. */
  static Optional<RecoveryQuorum> of(Collection<RaftNodeReport> reports) {
    return reports.stream()
        .filter(report -> report.bestLog().isPresent())
        .max(
            Comparator.comparing(
                    (RaftNodeReport report) -> report.bestLog().orElseThrow(), LogSummary.PROGRESS)
                .thenComparing(RaftNodeReport::name, Comparator.reverseOrder())
                .thenComparing(RaftNodeReport::address))
        .map(holder -> new RecoveryQuorum(reports, holder, holder.bestLog().orElseThrow()));
  }

  /** The node with the most advanced log. It alone bootstraps the next generation. */
  RaftNodeReport holder() {
    return holder;
  }

  LogSummary best() {
    return best;
  }

  Collection<RaftNodeReport> reports() {
    return reports;
  }

  /**
   * Whether the best log has every committed entry, whichever minority of the disks is old.
   *
   * @param heard all nodes that answer, also those that can take no part in a start
   * @param hasRun whether the process that answers for a voter has itself run as that voter. Its
   *     disk cannot have been put back since.
   */
  boolean safe(Collection<RaftNodeReport> heard, Predicate<Voter> hasRun) {
    return safeWithoutOldDisks()
        && best.voters().sides().stream()
            .allMatch(
                side ->
                    side.stream().allMatch(voter -> answered(voter) || hasNoMore(voter, heard))
                        || side.stream().filter(this::whole).filter(hasRun).count()
                            >= majority(side));
  }

  /**
   * Whether the voter's log shows elsewhere, or on a failing disk, and is not ahead of the best.
   */
  private boolean hasNoMore(Voter voter, Collection<RaftNodeReport> heard) {
    return heard.stream()
        .filter(node -> node.health(voter.id()) != Health.DAMAGED)
        .anyMatch(node -> !isBehind(node));
  }

  /** Whether the node has a log that is more advanced than the best among the quorum. */
  boolean isBehind(RaftNodeReport node) {
    return LogSummary.PROGRESS.compare(best, node.bestLog().orElse(best)) < 0;
  }

  /**
   * Whether the operator's word that no disk is old makes a start safe. A majority plus one
   * includes two holders of each committed entry, so that word may be wrong about one disk.
   */
  boolean safeWithoutOldDisks() {
    return best.voters().sides().stream().allMatch(this::safeWithoutOldDisks);
  }

  private boolean safeWithoutOldDisks(List<Voter> side) {
    long whole = side.stream().filter(this::whole).count();
    long usable = side.stream().filter(voter -> health(voter) != Health.DAMAGED).count();
    return whole > majority(side)
        || (side.stream().allMatch(this::answered) && usable >= majority(side));
  }

  /** The nodes that must stop before a restart: those with a log, and those named as voters. */
  List<RaftNodeReport> involved() {
    return reports().stream()
        .filter(node -> !node.logs().isEmpty() || byVoter.containsValue(node))
        .toList();
  }

  /** The voters' addresses. Folders that are all elsewhere may be a copy, and call none. */
  List<String> addresses() {
    return byVoter.isEmpty() ? List.of() : best.voters().all().map(Voter::address).toList();
  }

  /** The voters whose log answers from another address than it names. */
  List<Voter> displaced() {
    return best.voters().current().stream()
        .filter(voter -> !answered(voter))
        .filter(
            voter ->
                reports().stream()
                    .filter(node -> !mayAnswerFor(voter.name(), node))
                    .anyMatch(node -> writers(node).anyMatch(voter.name()::equals)))
        .toList();
  }

  boolean allAnswered() {
    return best.voters().all().allMatch(this::answered);
  }

  /** Whether the best log's server runs, and its generation has never had a leader. */
  boolean starting() {
    return best.name().equals(holder.running()) && best.index() <= 1;
  }

  /** Whether enough servers never stopped, so that Raft can elect a leader by itself. */
  boolean canElect() {
    return best.voters().sides().stream()
        .allMatch(side -> side.stream().filter(this::votes).count() >= majority(side));
  }

  /**
   * The voters of the next generation: the same ids, so that rival attempts ask the same nodes.
   * Only a new name takes a new id. Absent ones are dropped only as far as needed to give the
   * others a majority, or if another has their name now.
   */
  Voters successors() {
    List<Voter> next = new ArrayList<>();
    List<Voter> absent = new ArrayList<>();
    for (Voter voter : best.voters().current()) {
      RaftNodeReport report = byVoter.get(voter.name());
      if (report == null) {
        absent.add(voter);
      } else if (report.name().equals(voter.name())) {
        next.add(new Voter(voter.id(), report.address()));
      } else {
        next.add(Voter.fresh(report.name(), report.address()));
      }
    }
    if (next.isEmpty()) {
      next.add(Voter.fresh(holder.name(), holder.address()));
    }
    absent.removeIf(voter -> next.stream().anyMatch(it -> it.name().equals(voter.name())));
    next.addAll(absent.subList(0, Math.min(absent.size(), next.size() - 1)));
    return Voters.of(next);
  }

  /** Who answered and who did not, for the operator. */
  String describe() {
    List<Voter> voters = best.voters().current();
    List<String> intact = names(voters, voter -> health(voter) != Health.DAMAGED);
    List<String> lost = names(voters, voter -> answered(voter) && health(voter) == Health.DAMAGED);
    List<String> silent = names(voters, voter -> !answered(voter) && !displaced().contains(voter));
    List<String> moved =
        displaced().stream().map(it -> it.name() + " from " + it.address()).toList();
    return intact.size()
        + " of "
        + voters.size()
        + " voters answer with their log"
        + (lost.isEmpty() ? "" : "; empty, old or damaged: " + String.join(", ", lost))
        + (moved.isEmpty() ? "" : "; moved: " + String.join(", ", moved))
        + (silent.isEmpty() ? "" : "; no answer: " + String.join(", ", silent));
  }

  private static List<String> names(List<Voter> voters, Predicate<Voter> test) {
    return voters.stream().filter(test).map(Voter::name).sorted().toList();
  }

  private boolean answered(Voter voter) {
    return byVoter.containsKey(voter.name());
  }

  private boolean votes(Voter voter) {
    RaftNodeReport report = byVoter.get(voter.name());
    return report != null && report.voting() && report.runs(best.name().generation(), voter.id());
  }

  private boolean whole(Voter voter) {
    return health(voter) == Health.WHOLE;
  }

  private Health health(Voter voter) {
    RaftNodeReport report = byVoter.get(voter.name());
    return report == null ? Health.DAMAGED : report.health(voter.id());
  }
}
