package org.evenmatch.faults;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.evenmatch.faults.Violation.Rule;
import org.w3c.dom.Element;

/** Two processes of {@code serve} on loopback, each of which is started again when it has gone. */
final class Servers {
  /**
   * A response to {@code ListRecords}.
   *
   * @param lines as {@link Marc#lines} gives them, and only the id for a deletion
   * @param next the query of the next page, or nothing
   */
  record Page(String date, List<String> lines, String next) {
    static Page of(Op op) {
      Element response = Marc.parse(op.answer);
      String token = Marc.text(response, "resumptionToken");
      return new Page(
          Marc.text(response, "responseDate"),
          Marc.all(response, Marc.OAI, "record").stream().map(Page::line).toList(),
          token.isEmpty()
              ? ""
              : "resumptionToken=" + URLEncoder.encode(token, StandardCharsets.UTF_8));
    }

    private static String line(Element item) {
      String id = Marc.text(item, "identifier").replaceFirst(".*:", "");
      return Marc.all(item, Marc.OAI, "header").getFirst().hasAttribute("status")
          ? id
          : Marc.lines(item).stream()
              .filter(line -> line.startsWith(id + " "))
              .findAny()
              .orElse("?");
    }
  }

  private static final int KILLED = 137;

  private final Commands commands;
  private final History history;
  private final String dataset;
  private final Path log;
  private final Process[] processes = new Process[2];
  private final int port = Testbed.freePorts(processes.length);

  Servers(Commands commands, History history, String dataset, Path scratch) {
    this.commands = commands;
    this.history = history;
    this.dataset = dataset;
    log = scratch.resolveSibling("serve.log");
  }

  /** Asks either server. A broken call and a 503 are "not now". */
  Op get(String request, SplittableRandom random) {
    int server = random.nextInt(processes.length);
    Op op = Op.of(Op.Kind.FEED_READ, "");
    op.request = "http://127.0.0.1:" + (port + server) + request;
    op.start = History.now();
    try {
      keepRunning(server);
      var connection = (HttpURLConnection) URI.create(op.request).toURL().openConnection();
      connection.setReadTimeout(60_000);
      int status = connection.getResponseCode();
      try (InputStream in =
          status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
        op.answer = in == null ? "" : new String(in.readAllBytes(), StandardCharsets.UTF_8);
      }
      boolean refused =
          op.answer.contains("diagnostic")
              || (op.answer.contains("<error") && !op.answer.contains("noRecordsMatch"));
      op.exit = status == 503 || isBusy(op.answer) ? 3 : status != 200 || refused ? 1 : 0;
      op.message = op.ok() ? "" : "%d %.600s".formatted(status, op.answer);
    } catch (IOException e) {
      op.exit = 3;
      op.message = e.toString();
    }
    op.end = History.now();
    return op;
  }

  /** SRU's "system temporarily unavailable". */
  private static boolean isBusy(String answer) {
    return answer.contains("info:srw/diagnostic/1/2<");
  }

  synchronized void killOne(SplittableRandom random) {
    Process process = processes[random.nextInt(processes.length)];
    if (process != null) {
      process.destroyForcibly();
    }
  }

  synchronized void stop() {
    for (Process process : processes) {
      if (process != null) {
        process.destroyForcibly();
      }
    }
  }

  private synchronized void keepRunning(int server) throws IOException {
    Process process = processes[server];
    if (process != null && process.isAlive()) {
      return;
    }
    // It exits 3 if the cluster is unavailable at its start.
    if (process != null && process.exitValue() != KILLED && process.exitValue() != 3) {
      history.add(new Violation(Rule.WRONG_EXIT, "serve ended as " + process + "; see " + log));
    }
    processes[server] =
        commands
            .builder(List.of("serve", dataset, "--port=" + (port + server), "--page-size=100"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
  }
}
