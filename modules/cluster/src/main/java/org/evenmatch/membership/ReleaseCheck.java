package org.evenmatch.membership;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Tells nodes of different releases each other's versions, as they can read no other call. Releases
 * before 0.5.0 look for their leader with this one, so its name and its fields must never change.
 */
final class ReleaseCheck {
  record Greeting(Hello hello, LeaderRef leader) {}

  private static final Operation<Greeting, Greeting> GREET =
      new Operation<>("cluster.locate", Greeting.class, Greeting.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Rpc rpc;
  private final DataFolder folder;

  ReleaseCheck(Rpc rpc, DataFolder folder, Supplier<LeaderRef> leader) {
    this.rpc = rpc;
    this.folder = folder;
    rpc.serve(GREET, _ -> new Greeting(folder.hello(), leader.get()));
  }

  /** Tells {@code onStranger} if the node has a leader, but of another cluster or release. */
  void ask(String address, Consumer<Failure> onStranger) {
    try {
      Greeting theirs =
          rpc.call(address, GREET, new Greeting(folder.hello(), LeaderRef.NONE), TIMEOUT);
      if (!theirs.leader().equals(LeaderRef.NONE)) {
        folder.check(theirs.hello(), address);
      }
    } catch (Failure failure) {
      if (failure.kind() == Failure.Kind.BAD_INPUT) {
        onStranger.accept(failure);
      }
    }
  }
}
