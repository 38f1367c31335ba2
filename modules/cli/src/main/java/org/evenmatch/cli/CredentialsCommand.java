package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.AddressCache;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Make, list and revoke the certificates of nodes, clients and sources.",
    subcommands = {
      CredentialsCommand.Create.class,
      CredentialsCommand.Add.class,
      CredentialsCommand.ListAll.class,
      CredentialsCommand.Revoke.class
    })
final class CredentialsCommand {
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

  @Command(
      name = "add",
      description = {
        "Makes a credential for one source, and prints the path of its connection file.",
        "It may load, delete and undo only that source, and read what is published, in its data sets."
      },
      footer = "%nExample: evenmatch credentials add --source lib1 --dataset catalog")
  static final class Add implements Callable<Integer> {
    @Option(
        names = "--source",
        required = true,
        paramLabel = "NAME",
        description = "The source that it may change.")
    private String source;

    @Option(
        names = "--dataset",
        paramLabel = "NAME",
        description =
            "A data set that it may use. May be repeated. Default: those that have the source, or else the only one.")
    private List<String> datasets = new ArrayList<>();

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description = "A new folder for its files. Default: credentials-NAME.")
    private @Nullable Path out;

    @Mixin private ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
      ConnectionFile own = ConnectionFile.read(connection.file());
      Path folder =
          out != null
              ? out
              : Path.of("credentials-" + source.replaceAll("[^\\p{L}\\p{N}._-]", "_"));
      Path file = folder.resolve("cluster.yaml");
      var theirs =
          new ConnectionFile(
              own.cluster(),
              own.addresses(),
              Credentials.authority(folder),
              Role.SOURCE.certificate(folder),
              Role.SOURCE.key(folder));
      // The connection file comes last, so a command that broke off goes on with the same key.
      boolean resumed =
          Files.exists(theirs.certificate())
              && Files.notExists(file)
              && Files.mismatch(own.authority(), theirs.authority()) < 0;
      if (!resumed) {
        if (Files.exists(folder)
            && !(Files.isDirectory(folder) && PathUtils.isEmptyDirectory(folder))) {
          throw Failure.badInput(folder + " is not an empty folder; name another with --out");
        }
        Issuer.createForSource(
            folder, Credentials.load(own.authority(), own.certificate(), own.key()));
      }
      String sha256 = Credentials.load(folder, Role.SOURCE).sha256();
      String scope;
      try (Client client = connection.client()) {
        new ChangeSender(client)
            .apply(
                ApiCall.post("credentials")
                    .with("source", source)
                    .with("sha256", sha256)
                    .with("dataset", datasets));
        scope = scopeOf(sha256, client);
      }
      // The listed nodes may all have left the cluster.
      List<String> learned =
          new AddressCache(ConnectionFile.learnedBeside(connection.file()), own.addresses())
              .read()
              .nodes();
      theirs
          .of(
              own.cluster(),
              Stream.concat(own.addresses().stream(), learned.stream()).distinct().toList())
          .write(file);
      Display.note(
          "Added the credential %s, for %s. Give its holder the folder %s."
              .formatted(sha256, scope, folder));
      System.out.println(file);
      return 0;
    }

    private String scopeOf(String sha256, Client client) {
      List<String> names =
          client
              .json(ApiCall.get("credentials").with("source", source))
              .path("credentials")
              .valueStream()
              .filter(each -> each.path("sha256").asString().equals(sha256))
              .flatMap(each -> each.path("datasets").valueStream())
              .map(JsonNode::asString)
              .toList();
      return names.isEmpty() ? "the cluster's first data set" : String.join(", ", names);
    }
  }

  @Command(
      name = "list",
      description = "Prints the SHA-256 and the source of each credential that was added.",
      footer = "%nExample: evenmatch credentials list --source lib1")
  static final class ListAll implements Runnable {
    @Option(names = "--source", paramLabel = "NAME", description = "Only those of this source.")
    private @Nullable String source;

    @Option(names = "--json", description = "Print the list as JSON.")
    private boolean json;

    @Mixin private ConnectionOptions connection;

    @Override
    public void run() {
      try (Client client = connection.client()) {
        JsonNode answer = client.json(ApiCall.get("credentials").with("source", source));
        if (json) {
          Display.json(answer);
          return;
        }
        for (JsonNode each : answer.path("credentials")) {
          System.out.println(
              each.path("sha256").asString() + "  " + each.path("source").asString());
        }
      }
    }
  }

  @Command(
      name = "revoke",
      description = "Ends the credentials of a source. Its records stay.",
      footer = "%nExample: evenmatch credentials revoke --source lib1")
  static final class Revoke implements Runnable {
    @Option(names = "--source", required = true, paramLabel = "NAME", description = "The source.")
    private String source;

    @Option(
        names = "--sha256",
        paramLabel = "HEX",
        description = "Only this credential, as 'credentials list' prints it.")
    private @Nullable String sha256;

    @Mixin private ConnectionOptions connection;

    @Override
    public void run() {
      ApiCall call = ApiCall.delete("credentials").with("source", source).with("sha256", sha256);
      try (Client client = connection.client()) {
        int count = new ChangeSender(client).apply(call).path("revoked").asInt();
        Display.note("Revoked " + count + (count == 1 ? " credential." : " credentials."));
      }
    }
  }
}
