package org.evenmatch.rpc;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;

/**
 * Calls that skip their relay, on links that have just worked. A first call still takes the relay,
 * and the link is tried beside it, so no call waits for a handshake or for a closed tunnel.
 */
final class Shortcuts implements Calls {
  private static final int TRIALS_AT_ONCE = 16;
  private static final Duration TRIAL_LIMIT = Duration.ofSeconds(5);

  /** A full packet, which some broken links alone lose. */
  private static final int TRIAL_BYTES = 2000;

  private final Function<String, Calls> direct;
  private final Map<String, Long> workedAt = new ConcurrentHashMap<>();
  private final Set<String> onTrial = ConcurrentHashMap.newKeySet();
  private final Semaphore trials = new Semaphore(TRIALS_AT_ONCE);
  private volatile BooleanSupplier enabled = () -> false;

  Shortcuts(Function<String, Calls> direct) {
    this.direct = direct;
  }

  void enableWhile(BooleanSupplier condition) {
    enabled = condition;
  }

  /** Whether a call may take the link. If not, it sees to it that a later one may. */
  boolean leadsTo(String address) {
    if (!enabled.getAsBoolean()) {
      return false;
    }
    Long last = workedAt.get(address);
    if (last != null && System.nanoTime() - last < Protocol.TUNNEL_KEEP_ALIVE.toNanos()) {
      return true;
    }
    if (!onTrial.contains(address) && trials.tryAcquire()) {
      onTrial.add(address);
      Thread.startVirtualThread(() -> tryLink(address));
    }
    return false;
  }

  private void tryLink(String address) {
    try {
      var _ =
          call(
              address,
              RelayedCalls.ECHO,
              new byte[TRIAL_BYTES],
              ByteBuffer.allocate(0),
              TRIAL_LIMIT);
    } catch (Failure _) {
      // Its calls go on through relays.
    } finally {
      onTrial.remove(address);
      trials.release();
    }
  }

  @Override
  public byte[] call(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    return noting(
        address, () -> direct.apply(address).call(address, operation, request, body, idle));
  }

  @Override
  public InputStream open(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    return noting(
        address, () -> direct.apply(address).open(address, operation, request, body, idle));
  }

  private <A> A noting(String address, Supplier<A> call) {
    try {
      A answer = call.get();
      workedAt.put(address, System.nanoTime());
      return answer;
    } catch (Failure failure) {
      workedAt.remove(address);
      throw failure;
    }
  }
}
