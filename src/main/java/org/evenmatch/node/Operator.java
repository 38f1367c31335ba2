package org.evenmatch.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.cluster.Retry;
import org.evenmatch.cluster.Threads;
import org.evenmatch.consensus.Administration;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.consensus.RemoteMetadata;
import org.evenmatch.metadata.CountShortFiles;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.OperatorCalls;
import org.evenmatch.rpc.Rpc.Nothing;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/** The operator's side of running a cluster, local or real. It needs the nodes' credentials. */
public final class Operator {
  private static final Duration ANSWER = Duration.ofSeconds(3);
  private static final Duration LONG_CALL = Duration.ofMinutes(2);
  private static final Duration ELECTION = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(100);

  private final OperatorCalls calls;
  private final List<String> addresses;

  public Operator(Path credentials, List<String> addresses) {
    this.calls = new OperatorCalls(Credentials.load(credentials, Role.NODE));
    this.addresses = addresses;
  }

  /** Asks the given nodes, and then the leader and the voters that they name. */
  public Survey survey() {
    Map<String, NodeStatus> answers = new TreeMap<>();
    Set<String> asked = new HashSet<>();
    List<String> next = addresses;
    while (!next.isEmpty()) {
      asked.addAll(next);
      Threads.askAll(next, node -> calls.call(node, Administration.STATUS, new Nothing(), ANSWER))
          .values()
          .forEach(answer -> answers.put(answer.self().member().address(), answer));
      next =
          new Survey(asked, answers)
              .members().stream()
                  .filter(Peer::voter)
                  .map(voter -> voter.member().address())
                  .filter(address -> !asked.contains(address) && !answers.containsKey(address))
                  .toList();
    }
    return new Survey(asked, answers);
  }

  /** Surveys the cluster until {@code obstacle} finds nothing to say, or the time is up. */
  public Survey await(Duration timeout, Function<Survey, String> obstacle) {
    long start = System.nanoTime();
    while (true) {
      Survey survey = survey();
      String problem = obstacle.apply(survey);
      if (problem.isEmpty()) {
        return survey;
      }
      if (Threads.passed(timeout, start)) {
        throw Failure.notNow("gave up after " + timeout.toSeconds() + " s: " + problem);
      }
      Threads.sleep(POLL.plusMillis(5L * addresses.size() + survey.members().size()));
    }
  }

  /**
   * Creates the cluster on these nodes, which must all be running, new and empty. It keeps trying,
   * as seeds are slow to answer each other while a thousand nodes first call them.
   */
  public void create(List<String> founders, int tolerate, Duration patience) {
    Administration.Create create = new Administration.Create(founders, tolerate);
    boolean empty = !survey().anyLog();
    try {
      Retry.call(
          patience,
          () -> calls.call(founders.getFirst(), Administration.CREATE, create, LONG_CALL));
    } catch (Failure failure) {
      // A repeat is refused if only an earlier answer was lost, but also if too few voters started.
      if (!empty || survey().logs() <= tolerate) {
        throw failure;
      }
    }
  }

  public Administration.Recovery recover(boolean dryRun) {
    List<String> reached = List.copyOf(survey().answers().keySet());
    if (reached.isEmpty()) {
      throw Failure.notNow("no node answers; start those that are left, and recover then");
    }
    Administration.Recover recover = new Administration.Recover(reached, dryRun);
    return calls.call(reached.getFirst(), Administration.RECOVER, recover, LONG_CALL);
  }

  public Survey awaitLeader() {
    return await(
        ELECTION,
        now -> now.leader().isPresent() && !now.members().isEmpty() ? "" : now.shortfall(0));
  }

  /** The replicated state, through whichever node leads. */
  public Metadata metadata() {
    return new RemoteMetadata(this::callLeader);
  }

  /** The replicated state, through one node that must be the leader, and with no retry. */
  public Metadata metadataAt(String address) {
    return new RemoteMetadata(
        new RemoteMetadata.Leader() {
          @Override
          public <Q, A> A call(Operation<Q, A> operation, Q request) {
            return calls.call(address, operation, request, ANSWER.multipliedBy(2));
          }
        });
  }

  /** The files with too few copies on nodes that are up, or -1 if no leader can count them. */
  public long underReplicated(Survey survey) {
    if (survey.leader().isEmpty()) {
      return -1;
    }
    String leader = survey.leader().orElseThrow().self().member().address();
    try {
      return metadataAt(leader).query(new CountShortFiles(survey.boots(_ -> true), null));
    } catch (Failure noLongerLeading) {
      return -1;
    }
  }

  private <Q, A> A callLeader(Operation<Q, A> operation, Q request) {
    return Retry.call(
        ELECTION,
        () -> {
          String leader = awaitLeader().leader().orElseThrow().self().member().address();
          return calls.call(leader, operation, request, ELECTION);
        });
  }
}
