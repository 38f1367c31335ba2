package org.evenmatch.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.Client;
import org.evenmatch.serve.CatalogueServer;
import org.evenmatch.serve.Passwords;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Serve the latest publication by OAI-PMH at /oai and SRU at /sru. Runs until interrupted.",
    footer = {
      "%nExamples:",
      "  evenmatch serve catalog --port 8080",
      "  evenmatch serve catalog --port 8080 --listen 0.0.0.0 --passwords users.txt"
    })
final class ServeCommand implements Callable<Integer> {
  private static final int MOST_PAGE_SIZE = 10_000;

  @Parameters(paramLabel = "DATASET", description = "The data set.")
  private String dataset = "";

  @Option(names = "--port", required = true, description = "The port, or 0 for a free one.")
  private int port;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "Listen here instead of on 127.0.0.1. Needs --passwords or --public.")
  private @Nullable String host;

  @Option(
      names = "--passwords",
      paramLabel = "FILE",
      description = "Admit only these users, by Basic authentication. Each line is USER:PASSWORD.")
  private @Nullable Path passwords;

  @Option(names = "--public", description = "Admit everybody who can reach the port.")
  private boolean open;

  @Option(
      names = "--url",
      description = "What callers put before /oai and /sru, if a proxy stands in between.")
  private @Nullable URI url;

  @Option(
      names = "--admin-email",
      paramLabel = "ADDRESS",
      description = "The contact that OAI-PMH's Identify gives.")
  private String contact = "nobody@example.invalid";

  @Option(
      names = "--page-size",
      paramLabel = "N",
      description = "The most items of an OAI-PMH response. Default: 1000.")
  private int pageSize = 1000;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    check();
    var settings =
        new CatalogueServer.Settings(
            dataset,
            Objects.requireNonNullElse(host, "127.0.0.1"),
            port,
            passwords == null ? null : Passwords.read(passwords),
            url,
            contact,
            pageSize);
    try (Client client = connection.client();
        CatalogueServer server = CatalogueServer.start(client, settings)) {
      Display.line(server.address().resolve("oai").toString());
      Display.line(server.address().resolve("sru").toString());
      Thread.currentThread().join();
    }
    return 0;
  }

  private void check() {
    if (port < 0 || port > 65_535) {
      throw Failure.badInput("--port must be from 0 to 65535");
    }
    if (open && passwords != null) {
      throw Failure.badInput("give either --passwords or --public");
    }
    if (host != null && !open && passwords == null) {
      throw Failure.badInput("--listen needs --passwords FILE, or --public to admit everybody");
    }
    if (url != null
        && (url.getHost() == null
            || url.getQuery() != null
            || url.getFragment() != null
            || !String.valueOf(url.getScheme()).matches("https?"))) {
      throw Failure.badInput("--url must be like https://catalog.example.org/union");
    }
    if (!contact.matches("[^\\s@]+@[^\\s@.]+[.]\\S+")) {
      throw Failure.badInput("--admin-email must be an e-mail address");
    }
    if (pageSize < 1 || pageSize > MOST_PAGE_SIZE) {
      throw Failure.badInput("--page-size must be from 1 to " + MOST_PAGE_SIZE);
    }
  }
}
