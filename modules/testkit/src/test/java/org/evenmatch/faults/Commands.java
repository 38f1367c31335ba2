package org.evenmatch.faults;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs {@code bin/evenmatch} and system tools. */
final class Commands {
  /** Talks to a running command through its standard input and output. */
  interface Dialogue {
    void talk(Process process) throws IOException, InterruptedException;
  }

  static final Dialogue IGNORE =
      process -> process.getInputStream().transferTo(OutputStream.nullOutputStream());

  /** A wait for a publication that outlasts the command's patience would exit 1. */
  static final String PATIENT = "--patience=240";

  private static final Duration HUNG_AFTER = Duration.ofMinutes(5);

  final Path launcher;
  final Path cluster;
  private final Path scratch;

  /** The program for {@code cluster} commands, which must know the cluster's format version. */
  volatile List<String> operator;

  Commands(Path launcher, Path cluster, Path scratch) {
    this.launcher = launcher;
    this.cluster = cluster;
    this.scratch = scratch;
    operator = List.of(launcher.toString());
  }

  ProcessBuilder builder(List<String> arguments) {
    List<String> program =
        arguments.getFirst().equals("cluster") ? operator : List.of(launcher.toString());
    var builder = new ProcessBuilder(Stream.concat(program.stream(), arguments.stream()).toList());
    builder.environment().put("EVENMATCH_CLUSTER", cluster.toString());
    // Short commands spend most of their processor time in the optimizing compiler.
    builder.environment().put("EVENMATCH_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xmx512m");
    return builder;
  }

  /** Runs a command and keeps what it prints, or kills it after a time that is not zero. */
  Op print(Op op, List<String> arguments, int killedAfterMillis) {
    Dialogue dialogue =
        process -> {
          if (killedAfterMillis == 0) {
            op.answer = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
          } else if (!process.waitFor(killedAfterMillis, TimeUnit.MILLISECONDS)) {
            op.exit = Op.ABANDONED;
            process.destroyForcibly();
          }
        };
    try {
      return run(op, arguments, dialogue);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Runs a client command, and fills in the operation's request, times, exit and message. */
  Op run(Op op, List<String> arguments, Dialogue dialogue)
      throws IOException, InterruptedException {
    Path errors = Files.createTempFile(scratch, "stderr", "");
    op.request = String.join(" ", arguments);
    op.start = History.now();
    op.lastByte = op.start;
    Process process = builder(arguments).redirectError(errors.toFile()).start();
    CompletableFuture<Boolean> hung =
        process
            .onExit()
            .thenApply(_ -> false)
            .completeOnTimeout(true, HUNG_AFTER.toSeconds(), TimeUnit.SECONDS)
            .whenComplete((_, _) -> process.toHandle().destroyForcibly());
    try (var _ = process.getInputStream();
        var _ = process.getOutputStream()) {
      dialogue.talk(process);
      int exit = process.waitFor();
      op.end = History.now();
      op.exit = hung.join() ? Op.HUNG : op.exit == Op.ABANDONED && exit > 128 ? Op.ABANDONED : exit;
    } finally {
      process.destroyForcibly();
    }
    if (!op.ok()) {
      String message = Files.readString(errors).strip();
      op.message += message.substring(Math.max(0, message.length() - 600));
    }
    Files.delete(errors);
    return op;
  }

  /** Runs a tool that must succeed, and returns its output. */
  static String tool(Object... command) throws IOException, InterruptedException {
    List<String> words = Arrays.stream(command).map(String::valueOf).toList();
    Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(words + " failed: " + output);
    }
    return output;
  }
}
