package org.evenmatch.rpc;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;

/** Runs the calls that gateways bring, and keeps each answer for its channel's next bundle. */
final class BundleServer {
  /** How long a bundle waits, so that its quick calls are answered in its own reply. */
  private static final long LINGER_MILLIS = 15;

  /** Holds the bundles of all channels together to about 85 a second. */
  private static final long PAUSE_MILLIS_PER_CHANNEL = 10;

  private static final long LONGEST_PAUSE_MILLIS = 400;

  /** So many answers end a channel's pause. */
  private static final int MANY_ANSWERS = 40;

  private static final long WATCH_SECONDS = 5;
  private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final class Line {
    /** Answers are encoded only for the reply, and so outside their handlers' locks. */
    final Queue<Supplier<Bundle.Answer>> ready = new ConcurrentLinkedQueue<>();

    final AtomicInteger readyCount = new AtomicInteger();
    final AtomicLong expected = new AtomicLong();
    volatile CompletableFuture<Boolean> watch = new CompletableFuture<>();
    volatile boolean pausing;
    volatile long heardAt = System.nanoTime();

    void add(Supplier<Bundle.Answer> answer) {
      ready.add(answer);
      readyCount.incrementAndGet();
      wakeIfMany();
    }

    void wakeIfMany() {
      if (pausing && readyCount.get() >= MANY_ANSWERS) {
        watch.complete(true);
      }
    }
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
    line.pausing = false;
    startAll(bundle.calls(), line);
    List<Bundle.Answer> answers = new ArrayList<>();
    long bytes = 0;
    for (Supplier<Bundle.Answer> next;
        bytes < Bundle.FULL_BYTES && (next = line.ready.poll()) != null; ) {
      answers.add(next.get());
      bytes += answers.getLast().value().length;
    }
    line.readyCount.addAndGet(-answers.size());
    line.pausing = true;
    line.wakeIfMany();
    long pause = Math.min(lines.size() * PAUSE_MILLIS_PER_CHANNEL, LONGEST_PAUSE_MILLIS);
    return Bundle.pack(new Bundle.Reply(answers, pause));
  }

  CompletableFuture<Boolean> watch(long channel) {
    CompletableFuture<Boolean> watch = new CompletableFuture<>();
    Line line = lines.get(channel);
    if (line != null) {
      line.watch = watch;
      line.wakeIfMany();
    }
    return watch.completeOnTimeout(false, WATCH_SECONDS, TimeUnit.SECONDS);
  }

  /** Gives each blocking call a thread, and all the others one. Then it waits a little for them. */
  private void startAll(List<Bundle.Call> calls, Line line) {
    List<Runnable> jobs = new ArrayList<>();
    List<Bundle.Call> async = new ArrayList<>();
    for (Bundle.Call call : calls) {
      if (handlers.isAsync(call.operation())) {
        async.add(call);
      } else {
        jobs.add(() -> run(call, line));
      }
    }
    if (!async.isEmpty()) {
      jobs.add(() -> async.forEach(call -> start(call, line)));
    }
    CountDownLatch running = new CountDownLatch(jobs.size());
    for (Runnable job : jobs) {
      threads.execute(
          () -> {
            job.run();
            running.countDown();
          });
    }
    try {
      var _ = running.await(LINGER_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  private Line line(Bundle bundle) {
    long now = System.nanoTime();
    lines.values().removeIf(line -> now - line.heardAt > FORGET_NANOS);
    if (bundle.number() == 0) {
      lines.put(bundle.channel(), new Line());
    }
    Line line = lines.get(bundle.channel());
    if (line == null || !line.expected.compareAndSet(bundle.number(), bundle.number() + 1)) {
      throw Failure.notNow("answers to earlier calls may have been lost");
    }
    line.heardAt = now;
    return line;
  }

  private void run(Bundle.Call call, Line line) {
    try {
      ByteArrayOutputStream value = new ByteArrayOutputStream();
      handlers.handle(call.operation(), call.request(), InputStream.nullInputStream(), value);
      line.add(() -> new Bundle.Answer(call.id(), value.toByteArray(), null));
    } catch (Failure e) {
      line.add(() -> failed(call.id(), e));
    }
  }

  private void start(Bundle.Call call, Line line) {
    long id = call.id();
    String operation = call.operation();
    var _ =
        handlers
            .start(operation, call.request())
            .whenComplete(
                (value, thrown) ->
                    line.add(
                        () ->
                            thrown == null
                                ? new Bundle.Answer(id, Wire.encode(value), null)
                                : failed(id, Handlers.failure(operation, thrown))));
  }

  private static Bundle.Answer failed(long id, Failure failure) {
    return new Bundle.Answer(
        id, failure.getMessage().getBytes(StandardCharsets.UTF_8), failure.kind());
  }
}
