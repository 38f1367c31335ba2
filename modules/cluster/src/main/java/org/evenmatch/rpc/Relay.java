package org.evenmatch.rpc;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;

/**
 * Makes calls for another node, and streams their answers back in the order in which they come. It
 * keeps no state between orders and queues none, so small orders do not wait for large ones.
 *
 * <pre>
 * answer = position:int32  (length:int32  bytes)*  (END | FAILED failure | UNREACHED failure)
 * </pre>
 *
 * {@link #WAITING} may stand before any number. It lets the caller tell a silent relay from a
 * silent destination.
 */
final class Relay implements Handlers.Handler {
  static final String OPERATION = "rpc.relay";

  /** Like {@link Protocol#FAILED}, but the failure is the network's and not the handler's. */
  static final int UNREACHED = -2;

  static final int WAITING = -3;

  /** A relay holds an upload whole, so larger ones go direct. */
  static final int MAX_UPLOAD_BYTES = 16 << 20;

  private static final long WAITING_MILLIS = 500;
  private static final int CALLS_AT_ONCE = 8;

  private static final int SMALL_BUFFER_BYTES = 8 << 10;

  /** Holds a usual answer whole, so that a slow sender holds up no other. */
  private static final int LARGE_BUFFER_BYTES = 256 << 10;

  record Request(String address, byte[] request) {}

  /** Each request is followed by the same upload. */
  record Order(String operation, List<Request> requests, int uploadBytes, long idleMillis)
      implements Packed {}

  private final Function<String, Calls> direct;

  /** For uploads. */
  private final Semaphore memory =
      new Semaphore((int) Math.min(Runtime.getRuntime().maxMemory() / 32, 4 * MAX_UPLOAD_BYTES));

  private final BufferPool<byte[]> largeBuffers =
      new BufferPool<>(
          Math.min(128, Runtime.getRuntime().maxMemory() / 64 / LARGE_BUFFER_BYTES),
          () -> new byte[LARGE_BUFFER_BYTES]);

  private final Map<String, Integer> openCalls = new HashMap<>();

  Relay(Function<String, Calls> direct) {
    this.direct = direct;
  }

  @Override
  public void handle(byte[] request, InputStream in, OutputStream out) throws IOException {
    Order order = Wire.decode(request, Order.class);
    if (!memory.tryAcquire(order.uploadBytes)) {
      throw Failure.notNow("the relay has no room for this upload");
    }
    try {
      byte[] upload = new byte[order.uploadBytes];
      in.readNBytes(upload, 0, upload.length);
      new Job(order, upload, out).run();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } finally {
      memory.release(order.uploadBytes);
    }
  }

  /** The work on one order. */
  private final class Job {
    private final Order order;
    private final byte[] upload;
    private final DataOutputStream out;
    private final List<Integer> unasked;

    /** Held for a whole answer, while {@link #out} is locked for each piece. */
    private final ReentrantLock turn = new ReentrantLock();

    Job(Order order, byte[] upload, OutputStream out) {
      this.order = order;
      this.upload = upload;
      this.out = new DataOutputStream(out);
      unasked = new ArrayList<>(IntStream.range(0, order.requests.size()).boxed().toList());
    }

    void run() throws IOException, InterruptedException, ExecutionException {
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          CompletionService<Copier> copiers = new ExecutorCompletionService<>(threads);
          int left = Math.min(CALLS_AT_ONCE, order.requests.size());
          for (int i = 0; i < left; i++) {
            var _ = copiers.submit(() -> new Copier().run());
          }
          while (left > 0) {
            Future<Copier> done = copiers.poll(WAITING_MILLIS, TimeUnit.MILLISECONDS);
            if (done == null) {
              synchronized (out) {
                out.writeInt(WAITING);
                out.flush();
              }
            } else {
              done.get();
              left--;
            }
          }
        } finally {
          threads.shutdownNow();
        }
      }
    }

    /**
     * Takes the request for the node to which the relay has the fewest calls open, or returns -1.
     * That saves connections, and leaves slow nodes to the last.
     */
    private int take() {
      synchronized (openCalls) {
        if (unasked.isEmpty()) {
          return -1;
        }
        Integer next =
            Collections.min(
                unasked, Comparator.comparingInt(i -> openCalls.getOrDefault(address(i), 0)));
        unasked.remove(/* element */ next);
        openCalls.merge(address(next), 1, Integer::sum);
        return next;
      }
    }

    private String address(int position) {
      return order.requests.get(position).address;
    }

    /** Makes one call after another. */
    private final class Copier {
      private byte[] buffer = new byte[SMALL_BUFFER_BYTES];

      Copier run() throws IOException, InterruptedException {
        try {
          for (int position; (position = take()) >= 0; ) {
            try {
              copy(position);
            } finally {
              synchronized (openCalls) {
                openCalls.merge(address(position), -1, Integer::sum);
              }
            }
          }
          return this;
        } finally {
          if (buffer.length == LARGE_BUFFER_BYTES) {
            largeBuffers.giveBack(buffer);
          }
          if (turn.isHeldByCurrentThread()) {
            turn.unlock();
          }
        }
      }

      private void copy(int position) throws IOException, InterruptedException {
        Request request = order.requests.get(position);
        try (InputStream in =
            direct
                .apply(request.address)
                .open(
                    request.address,
                    order.operation,
                    request.request,
                    ByteBuffer.wrap(upload),
                    Duration.ofMillis(order.idleMillis))) {
          for (int length = -1; length != 0; ) {
            length = fill(in);
            begin(position);
            synchronized (out) {
              out.writeInt(length);
              out.write(buffer, 0, length);
            }
          }
        } catch (Failure e) {
          begin(position);
          synchronized (out) {
            out.writeInt(e.getCause() instanceof IOException ? UNREACHED : Protocol.FAILED);
            Protocol.writeFailure(out, e);
          }
        }
        turn.unlock();
      }

      private void begin(int position) throws IOException, InterruptedException {
        if (!turn.isHeldByCurrentThread()) {
          turn.lockInterruptibly();
          synchronized (out) {
            out.writeInt(position);
          }
        }
      }

      private int fill(InputStream in) throws IOException {
        int length = in.readNBytes(buffer, 0, buffer.length);
        byte[] large =
            length == buffer.length && length < LARGE_BUFFER_BYTES ? largeBuffers.poll() : null;
        if (large != null) {
          System.arraycopy(buffer, 0, large, 0, length);
          buffer = large;
          length += in.readNBytes(large, length, large.length - length);
        }
        return length;
      }
    }
  }
}
