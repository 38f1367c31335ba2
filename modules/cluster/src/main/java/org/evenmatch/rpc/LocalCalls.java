package org.evenmatch.rpc;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.ByteBufferInputStream;
import org.evenmatch.base.Failure;

/** A node's calls to itself. Handlers get a thread of their own, so that time limits hold. */
final class LocalCalls implements Calls {
  private final Handlers handlers;
  private final Executor threads;

  LocalCalls(Handlers handlers, Executor threads) {
    this.handlers = handlers;
    this.threads = threads;
  }

  @Override
  public byte[] call(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    FutureTask<byte[]> answer =
        new FutureTask<>(
            () -> {
              ByteArrayOutputStream out = new ByteArrayOutputStream();
              handlers.handle(operation, request, new ByteBufferInputStream(body), out);
              return out.toByteArray();
            });
    threads.execute(answer);
    try {
      return answer.get(idle.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (TimeoutException e) {
      throw Failure.notNow(address + " did not answer " + operation + " in time");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Failure failure
          ? new Failure(failure.kind(), failure.getMessage(), failure)
          : new Failure(Failure.Kind.INTERNAL, operation + " failed: " + e.getCause(), e);
    }
  }

  @Override
  public InputStream open(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    Pipe pipe = new Pipe(idle);
    threads.execute(
        () ->
            pipe.fill(
                out -> handlers.handle(operation, request, new ByteBufferInputStream(body), out)));
    pipe.awaitBytes();
    return pipe;
  }
}
