package org.evenmatch.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.node.NodeJvm;
import org.evenmatch.score.Scorers;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/**
 * Runs the client commands against a stand-in for a node, so that the JVM can record which classes
 * they need. The launcher keeps that record as a cache, with which commands start much sooner. It
 * also keeps the options for the JVM of {@code dedupe}.
 */
final class AotTraining {
  private static final String ANSWER =
      """
      {"job": "job-1", "state": "committed", "seconds": 1.5, "pairs": 10000000000, "ok": true,
       "compared": true, "reason": "", "prior": 0, "score": 0, "threshold": 0, "dataset": "d",
       "error": null, "threads": 1, "parts": [{"nodes": []}], "datasets": [], "jobs": []}
      """;

  /** One in UTF-8 and one in MARC-8, each byte as a character. They match. */
  private static final String MARC_RECORDS =
      "00112nam a2200061   4500001000200000020001800002245003000020\0361\036  \037a9780571203451\036"
          + "10\037aA rehearsal at the caf\303\251s\036\035"
          + "00112nam  2200061   4500001000200000020001800002245003000020\0362\036  \037a9780571203451\036"
          + "10\037aA rehearsal at the caf\342es\036\035";

  private static final String PEOPLE = "id,name,town\n1,Martha,Ely\n2,Marhta,Ely\n3,Tom,Ely\n";

  private static final String PEOPLE_JOB =
      """
      dataset: people
      blocking: [[town]]
      compare:
        - field: name
          levels: [{exact: true, weight: 2}, {jaro_winkler: 0.9, weight: 1}]
          else: 0
      threshold: 1
      """;

  private AotTraining() {}

  /**
   * Takes a scratch folder that holds {@code credentials}. Making those here would put a signed
   * library into the cache, and every start would then check its signature.
   */
  public static void main(String[] args) throws IOException, GeneralSecurityException {
    Path folder = Path.of(args[0]);
    Files.write(
        folder.resolve("options"),
        Stream.concat(NodeJvm.CHEAP_COMPILING.stream(), Scorers.JVM_OPTIONS.stream()).toList());
    Path keys = folder.resolve("credentials");
    HttpsServer server = serve(Credentials.load(keys, Role.NODE));
    Path cluster = folder.resolve("cluster.yaml");
    new ConnectionFile(
            "",
            List.of("127.0.0.1:" + server.getAddress().getPort()),
            Credentials.authority(keys),
            Role.CLIENT.certificate(keys),
            Role.CLIENT.key(keys))
        .write(cluster);
    String file = cluster.toString();
    List<List<String>> commands =
        List.of(
            List.of("load", "d", file),
            List.of("delete", "d", file),
            List.of("datasets"),
            List.of("drop", "job", "job-1"),
            List.of("preview", file),
            List.of("run", file),
            List.of("wait", "job-1"),
            List.of("cancel", "job-1"),
            List.of("jobs"),
            List.of("report", "job-1", "--json"),
            List.of("pairs", "job-1", "--min-score", "1", "--record", "a"),
            List.of("entities", "job-1", "--out", folder.resolve("out.csv").toString()),
            List.of("explain", "job-1", "a", "b"),
            List.of("verify", "job-1"));
    for (List<String> command : commands) {
      Main.run(
          Stream.concat(command.stream(), Stream.of("--cluster", file)).toArray(String[]::new));
    }
    // Without a large block no tiler is made, whose vector classes the cache could not hold.
    Path records =
        Files.writeString(folder.resolve("two.mrc"), MARC_RECORDS, StandardCharsets.ISO_8859_1);
    Main.run("dedupe", records.toString(), "--out", folder.resolve("result").toString());
    Path table = Files.writeString(folder.resolve("people.csv"), PEOPLE);
    Path job = Files.writeString(folder.resolve("people.yaml"), PEOPLE_JOB);
    Main.run(
        "dedupe",
        table.toString(),
        "--job",
        job.toString(),
        "--out",
        folder.resolve("people").toString());
    Main.run("--help");
    System.exit(0);
  }

  private static HttpsServer serve(Credentials node) throws IOException, GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance(Credentials.PROTOCOL);
    tls.init(new KeyManager[] {node.keyManager()}, new TrustManager[] {node.trustAllRoles()}, null);
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(tls) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters mutual = tls.getDefaultSSLParameters();
            mutual.setNeedClientAuth(true);
            parameters.setSSLParameters(mutual);
          }
        });
    server.createContext("/", AotTraining::answer);
    server.start();
    return server;
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("Evenmatch-Cluster", "0");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(ANSWER.getBytes(StandardCharsets.UTF_8));
    }
  }
}
