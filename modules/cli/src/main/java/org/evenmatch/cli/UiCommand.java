package org.evenmatch.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.PageProxy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Open the cluster's web page in a browser. Runs until interrupted.",
    footer = {
      "%nExamples:",
      "  evenmatch ui",
      "  evenmatch ui --port 8080 --no-browser    # then: ssh -L 8080:127.0.0.1:8080 ..."
    })
final class UiCommand implements Callable<Integer> {
  @Option(names = "--port", description = "The loopback port. Default: a free one.")
  private int port;

  @Option(names = "--no-browser", description = "Only print the address.")
  private boolean noBrowser;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > 65_535) {
      throw Failure.badInput("--port must be from 0 to 65535");
    }
    try (Client client = connection.client(Duration.ofSeconds(3));
        PageProxy proxy = new PageProxy(client, port)) {
      client.json(ApiCall.forward("/health", null));
      Display.line(proxy.uri().toString());
      Display.note("Keep this address to yourself. Press Ctrl-C to stop.");
      if (!noBrowser) {
        browse(proxy.uri());
      }
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Hands the browser a private file, as other users could read the secret off a command line. */
  private static void browse(URI page) throws IOException {
    Path file = Files.createTempFile("evenmatch-", ".html");
    file.toFile().deleteOnExit();
    Files.writeString(file, "<meta http-equiv=\"refresh\" content=\"0; url=" + page + "\">");
    String opener = System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open";
    try {
      new ProcessBuilder(opener, file.toString())
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    } catch (IOException _) {
      Display.note("No browser was found; open the address yourself.");
    }
  }
}
