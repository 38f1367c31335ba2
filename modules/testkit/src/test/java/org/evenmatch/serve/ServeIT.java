package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Library software gets the merged records of a cluster that follows its loads. */
class ServeIT {
  private static final String JOB =
      """
      dataset: books
      fields: {title: {from: title, normalize: [fold]}}
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;
  private static final String ISBN = "9780306406157";

  @TempDir private Path folder;

  /** Keeps the records of a set, or of all, and takes one page at a time. */
  private static final class Harvester {
    final String set;
    final Map<String, String> copy = new TreeMap<>();
    String from = "";
    String token = "";

    Harvester(String set) {
      this.set = set;
    }

    void takePage(URI server) {
      String page =
          get(
              server,
              "oai?verb=ListRecords&"
                  + (token.isEmpty()
                      ? "metadataPrefix=marc21" + set + from
                      : "resumptionToken=" + token));
      assertThat(all("<error code=\"(\\w+)", page)).isSubsetOf("noRecordsMatch");
      for (String line : page.lines().filter(each -> each.contains("</header>")).toList()) {
        copy.compute(
            all("<identifier>oai:books:([^<]+)", line).getFirst(),
            (_, _) ->
                line.contains("\"deleted\"")
                    ? null
                    : all("(<leader>.*)</record></metadata>", line).getFirst());
      }
      token = String.join("", all("<resumptionToken[^>]*>([^<]*)", page));
      from = token.isEmpty() ? "&from=" + all("<responseDate>([^<]+)", page).getFirst() : from;
    }

    void finish(URI server) {
      do {
        takePage(server);
      } while (!token.isEmpty());
    }
  }

  @Test
  void harvestersAndSearchesGetWhatMergedGivesWithoutPrivateNotes() throws IOException {
    try (TestCluster cluster = TestCluster.start(folder, 1);
        Client client = cluster.connect("read-only.yaml");
        Client operator = cluster.connect("cluster.yaml")) {
      ChangeSender changes = new ChangeSender(operator);
      load(
          changes,
          "a",
          IntStream.range(0, 30)
              .mapToObj(id -> book(id, id).replace("=245", "=100  1\\$aAuthor" + id + "\n=245"))
              .collect(Collectors.joining()));
      load(
          changes,
          "b",
          book(0, 0)
              + book(1, 1)
              + book(2, 2)
              + book(3, 3).replace("=245", "=020  \\\\$a" + ISBN + "\n=245"));
      assertThat(cluster.run("serve", "books", "--port=0", "--listen=127.0.0.1").err())
          .contains("--public");
      assertThat(cluster.run("serve", "books", "--port=0").exit()).isEqualTo(2);
      Files.writeString(folder.resolve("job.yaml"), JOB);
      cluster.run("follow", "job.yaml").ok();
      var settings =
          new CatalogueServer.Settings("books", "127.0.0.1", 0, null, null, "a@example.org", 3);

      List<Harvester> harvesters = List.of(new Harvester(""), new Harvester("&set=b"));
      try (CatalogueServer first = CatalogueServer.start(client, settings)) {
        // Only the members together have the ISBN and a's author.
        assertThat(
                search(
                    first.address(), "bath.isbn=0-306-40615-2 and dc.creator=Author3 not title=9"))
            .contains("<numberOfRecords>1<", "Book 3", "(a)3", "(b)3")
            .doesNotContain("secret");
        assertThat(search(first.address(), "secret")).contains("<numberOfRecords>0<");
        assertThat(search(first.address(), "book")).contains("<numberOfRecords>30<");
        for (int step = 0; step < 3; step++) {
          harvesters.forEach(harvester -> harvester.takePage(first.address()));
          load(changes, "b", book(step, 20 + step));
        }
      }
      String retired =
          cluster
              .run("entity", "books", "--record=a:5", "--json")
              .json()
              .get("entity_id")
              .asString();
      Files.writeString(folder.resolve("last.mrk"), book(5, 3));
      cluster.run("load", "books", "last.mrk", "--source=a", "--published").ok();

      try (CatalogueServer second = CatalogueServer.start(client, settings)) {
        URI server = second.address();
        assertThat(search(server, "rec.id=" + retired)).contains("<numberOfRecords>1<", "Book 3");
        assertThat(
                get(
                    server,
                    "oai?verb=GetRecord&metadataPrefix=oai_dc&identifier=oai:books:" + retired))
            .contains("status=\"deleted\"");
        assertHarvested(harvesters, server, cluster);
        String number = cluster.run("revert", "books", "--to=1").ok().strip();
        cluster.run("trim", "books", "--before=" + number).ok();
        assertHarvested(harvesters, server, cluster);
      }
    }
  }

  private static void assertHarvested(List<Harvester> harvesters, URI server, TestCluster cluster) {
    for (Harvester harvester : harvesters) {
      harvester.finish(server);
      harvester.finish(server);
      List<String> command =
          new ArrayList<>(List.of("merged", "books", "--adapt", "--format=marcxml"));
      command.addAll(harvester.set.isEmpty() ? List.of() : List.of("--source=b"));
      String merged = cluster.run(command.toArray(String[]::new)).ok();
      String open = merged.replaceAll("<datafield tag=\"541\".*?</datafield>", "");
      assertThat(merged).contains("secret");
      assertThat(harvester.copy.values())
          .containsExactlyInAnyOrderElementsOf(all("(<leader>.*)</record>", open));
    }
  }

  private static void load(ChangeSender changes, String source, String records) {
    changes.apply(
        ApiCall.post("datasets", "books", "batches")
            .with("source", source)
            .with("file", "a.mrk")
            .sending("text/plain", records.getBytes(UTF_8)));
  }

  private static String book(int id, int title) {
    return "=LDR  00000nam a2200000 a 4500\n=001  %d\n=245  00$aBook %d\n=541  \\\\$asecret\n\n"
        .formatted(id, title);
  }

  private static String search(URI server, String query) {
    return get(server, "sru?query=" + URLEncoder.encode(query, UTF_8));
  }

  private static String get(URI server, String target) {
    return Uncheck.get(
        () -> {
          try (InputStream in =
              server.resolve(target).toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            return new String(in.readAllBytes(), UTF_8);
          }
        });
  }

  private static List<String> all(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(each -> each.group(1)).toList();
  }
}
