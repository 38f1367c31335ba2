package org.evenmatch.rpc;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Rpc.Nothing;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;

/**
 * Measures the processor time of calls between two fresh JVMs, both sides added up. Run it under
 * {@code taskset} with one core to see what a one-core node pays.
 */
public final class TransportBenchmark {
  private static final int CONNECTIONS = 1000;
  private static final int PIECE = 256 << 10;
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Operation<Integer, Long> CPU =
      new Operation<>("cpu", Integer.class, Long.class);
  private static final Operation<Integer, Integer> MEET =
      new Operation<>("meet", Integer.class, Integer.class);
  private static final Operation<Integer, Integer> PUT =
      new Operation<>("put", Integer.class, Integer.class);
  private static final Operation<Integer, Nothing> GET =
      new Operation<>("get", Integer.class, Nothing.class);

  private final TlsRpc rpc;
  private final String server;
  private final byte[] buffer = new byte[4 << 20];

  private TransportBenchmark(TlsRpc rpc, String server) {
    this.rpc = rpc;
    this.server = server;
  }

  /** Takes a folder for credentials. */
  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    if (!Files.exists(Credentials.authority(folder))) {
      Issuer.create(folder, List.of());
    }
    long before = cpu();
    try (TlsRpc rpc =
        new TlsRpc(Credentials.load(folder, Role.NODE), "127.0.0.1", 0, "127.0.0.1")) {
      if (args.length > 1) {
        serve(rpc);
        return;
      }
      System.out.printf("start: %.2f CPU s%n", (cpu() - before) / 1e9);
      List<String> command = new ArrayList<>();
      command.add(ProcessHandle.current().info().command().orElseThrow());
      command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
      command.addAll(
          List.of(
              "-cp",
              System.getProperty("java.class.path"),
              TransportBenchmark.class.getName(),
              args[0],
              "serve"));
      Process server =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try (BufferedReader out = server.inputReader(StandardCharsets.UTF_8)) {
        new TransportBenchmark(rpc, out.readLine()).run();
      } finally {
        server.destroy();
      }
    }
  }

  private static void serve(TlsRpc rpc) throws IOException {
    CountDownLatch all = new CountDownLatch(CONNECTIONS);
    byte[] piece = new byte[PIECE];
    rpc.serve(CPU, _ -> cpu());
    rpc.serve(
        MEET,
        number -> {
          all.countDown();
          try {
            all.await();
          } catch (InterruptedException e) {
            throw Failure.interrupted(e);
          }
          return number;
        });
    rpc.serveUpload(PUT, (_, body) -> drain(body, piece));
    rpc.serveDownload(
        GET,
        (size, body) -> {
          for (int left = size; left > 0; left -= PIECE) {
            body.write(piece, 0, Math.min(left, PIECE));
          }
        });
    System.out.println(rpc.address());
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  private void run() {
    measure("1,000 connections, cold", 0, this::connect);
    for (String state : List.of("cold", "warm", "warm")) {
      measure("1,000 downloads of 300 KiB, " + state, 293, () -> download(1000, 300 << 10));
    }
    for (String state : List.of("cold", "warm")) {
      measure("128 uploads of 4 MiB, " + state, 512, this::upload);
    }
    measure("256 downloads of 4 MiB, warm", 1024, () -> download(256, 4 << 20));
    measure("10,000 small calls", 0, () -> IntStream.range(0, 10_000).forEach(_ -> serverCpu()));
  }

  private void connect() {
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < CONNECTIONS; i++) {
        callers.execute(() -> rpc.call(server, MEET, 0, LIMIT));
      }
    }
  }

  private void download(int count, int size) {
    for (int i = 0; i < count; i++) {
      try (InputStream in = rpc.download(server, GET, size, LIMIT)) {
        check(drain(in, buffer), size);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void upload() {
    for (int i = 0; i < 128; i++) {
      check(rpc.upload(server, PUT, 0, ByteBuffer.wrap(buffer), LIMIT), buffer.length);
    }
  }

  private void measure(String what, int mebibytes, Runnable work) {
    long before = serverCpu() + cpu();
    long start = System.nanoTime();
    work.run();
    double wall = (System.nanoTime() - start) / 1e9;
    double seconds = (serverCpu() + cpu() - before) / 1e9;
    System.out.printf(
        "%s: %.2f CPU s, %.2f s%s%n",
        what,
        seconds,
        wall,
        mebibytes == 0 ? "" : ", %.0f MiB per CPU s".formatted(mebibytes / seconds));
  }

  private long serverCpu() {
    return rpc.call(server, CPU, 0, LIMIT);
  }

  private static int drain(InputStream in, byte[] into) throws IOException {
    int total = 0;
    for (int count = 0; count >= 0; count = in.read(into)) {
      total += count;
    }
    return total;
  }

  private static void check(int received, int expected) {
    if (received != expected) {
      throw new AssertionError(received + " bytes instead of " + expected);
    }
  }

  private static long cpu() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
