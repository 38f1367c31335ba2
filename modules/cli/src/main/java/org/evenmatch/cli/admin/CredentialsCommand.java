package org.evenmatch.cli.admin;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.security.Issuer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Creates the certificates with which nodes and clients know each other.",
    subcommands = CredentialsCommand.Create.class)
public final class CredentialsCommand {
  @Command(
      name = "create",
      description = "Writes an authority and node, client and read-only credentials as PEM files.",
      footer = "%nExample: evenmatch credentials create secrets --host match1.example.org")
  static final class Create implements Runnable {
    @Parameters(paramLabel = "DIR", description = "The folder to write to.")
    Path folder;

    @Option(
        names = "--host",
        paramLabel = "NAME",
        description = "A name or address under which curl will call a node. May be repeated.")
    List<String> hosts = new ArrayList<>();

    @Override
    public void run() {
      Issuer.create(folder, hosts);
      System.err.printf(
          """
          Created credentials in %s.
            every node needs    ca.pem, node.pem, node.key
            a client needs      ca.pem, client.pem, client.key
            a mere reader needs ca.pem, read-only.pem, read-only.key
          """,
          folder);
    }
  }
}
