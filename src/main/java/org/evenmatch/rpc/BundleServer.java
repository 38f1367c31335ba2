package org.evenmatch.rpc;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.Failure;

/** Runs the calls that gateways bring, and keeps each answer for its trunk's next bundle. */
final class BundleServer {
  /** How long a bundle waits, so that its quick calls are answered in its own reply. */
  private static final long LINGER_MILLIS = 15;

  /** Holds the bundles of all trunks together to about 125 a second. */
  private static final long PAUSE_MILLIS_PER_TRUNK = 8;

  private static final long LONGEST_PAUSE_MILLIS = 400;
  private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final class Line {
    final Queue<Bundle.Answer> ready = new ConcurrentLinkedQueue<>();
    final AtomicLong expected = new AtomicLong();
    volatile long heardAt = System.nanoTime();
  }

  private final Handlers handlers;
  private final Executor threads;
  private final Map<Long, Line> lines = new ConcurrentHashMap<>();

  BundleServer(Handlers handlers, Executor threads) {
    this.handlers = handlers;
    this.threads = threads;
  }

  byte[] deliver(byte[] packed) {
    Bundle bundle = Bundle.unpack(packed, Bundle.class);
    Line line = line(bundle);
    CountDownLatch running = new CountDownLatch(bundle.calls().size());
    for (Bundle.Call call : bundle.calls()) {
      threads.execute(
          () -> {
            line.ready.add(run(call));
            running.countDown();
          });
    }
    try {
      var _ = running.await(LINGER_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    List<Bundle.Answer> answers = new ArrayList<>();
    long bytes = 0;
    for (Bundle.Answer next; bytes < Bundle.FULL_BYTES && (next = line.ready.poll()) != null; ) {
      answers.add(next);
      bytes += next.value().length;
    }
    long pause = Math.min(lines.size() * PAUSE_MILLIS_PER_TRUNK, LONGEST_PAUSE_MILLIS);
    return Bundle.pack(new Bundle.Reply(answers, pause));
  }

  private Line line(Bundle bundle) {
    long now = System.nanoTime();
    lines.values().removeIf(line -> now - line.heardAt > FORGET_NANOS);
    if (bundle.number() == 0) {
      lines.put(bundle.trunk(), new Line());
    }
    Line line = lines.get(bundle.trunk());
    if (line == null || !line.expected.compareAndSet(bundle.number(), bundle.number() + 1)) {
      throw Failure.notNow("answers to earlier calls may have been lost");
    }
    line.heardAt = now;
    return line;
  }

  private Bundle.Answer run(Bundle.Call call) {
    try {
      ByteArrayOutputStream value = new ByteArrayOutputStream();
      handlers.handle(call.operation(), call.request(), InputStream.nullInputStream(), value);
      return new Bundle.Answer(call.id(), value.toByteArray(), null);
    } catch (Failure e) {
      return new Bundle.Answer(
          call.id(), e.getMessage().getBytes(StandardCharsets.UTF_8), e.kind());
    }
  }
}
