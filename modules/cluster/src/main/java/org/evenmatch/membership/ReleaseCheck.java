package org.evenmatch.membership;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells nodes of different releases each other's versions, as they can read no other call. Releases
 * before 0.5.0 look for their leader with this one, so its name and its fields must never change.
 */
final class ReleaseCheck {
  record Greeting(Hello hello, LeaderRef leader) {}

  private static final Operation<Greeting, Greeting> GREET =
      new Operation<>("cluster.locate", Greeting.class, Greeting.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(ReleaseCheck.class);

  private final Rpc rpc;
  private final DataFolder folder;
  private final Set<String> warnedOf = ConcurrentHashMap.newKeySet();

  ReleaseCheck(Rpc rpc, DataFolder folder, Supplier<LeaderRef> leader) {
    this.rpc = rpc;
    this.folder = folder;
    rpc.serve(GREET, _ -> new Greeting(folder.hello(), leader.get()));
  }

  /** Whether a node answered that it lacks the operation, in the words of every release. */
  static boolean isUnserved(Failure failure, Operation<?, ?> operation) {
    return String.valueOf(failure.getMessage()).contains("does not serve " + operation.name());
  }

  /**
   * Warns of a node of another release. Tells {@code onStranger} if the node has a leader, but of
   * another cluster or release.
   */
  void ask(String address, Consumer<Failure> onStranger) {
    try {
      Greeting theirs = greet(address);
      warnOfOtherRelease(address, theirs.hello());
      if (!theirs.leader().equals(LeaderRef.NONE)) {
        folder.check(theirs.hello(), address);
      }
    } catch (Failure failure) {
      if (failure.kind() == Failure.Kind.BAD_INPUT) {
        onStranger.accept(failure);
      }
    }
  }

  /** How a node's versions differ from this one's, if they do. It fails if the node is silent. */
  Optional<String> mismatch(String address) {
    return warnOfOtherRelease(address, greet(address).hello());
  }

  private Greeting greet(String address) {
    return rpc.call(address, GREET, new Greeting(folder.hello(), LeaderRef.NONE), TIMEOUT);
  }

  private Optional<String> warnOfOtherRelease(String address, Hello theirs) {
    try {
      theirs.check(address, Hello.of(""), "this node");
      return Optional.empty();
    } catch (Failure other) {
      if (warnedOf.add(address)) {
        LOG.warn("{}", other.getMessage());
      }
      return Optional.of(other.getMessage());
    }
  }
}
