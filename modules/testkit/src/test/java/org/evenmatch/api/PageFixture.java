package org.evenmatch.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.evenmatch.client.Client;
import org.evenmatch.client.PageProxy;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** A real browser on the page of a cluster of three nodes. */
abstract class PageFixture {
  @TempDir static Path folder;
  static Browser browser;
  static TestCluster cluster;
  static Client client;
  static PageProxy proxy;
  private static final Deque<AutoCloseable> OPENED = new ArrayDeque<>();

  @BeforeAll
  static void start() throws IOException {
    browser = opened(new Browser());
    cluster = opened(TestCluster.start(folder, 3));
    client = opened(cluster.connect("cluster.yaml"));
    proxy = opened(new PageProxy(client, 0));
  }

  @AfterAll
  static void stop() throws Exception {
    while (!OPENED.isEmpty()) {
      OPENED.pop().close();
    }
  }

  private static <T extends AutoCloseable> T opened(T resource) {
    OPENED.push(resource);
    return resource;
  }

  static void open(String view) {
    browser.open("about:blank");
    browser.open(proxy.uri() + "#/catalogue/" + view);
  }

  static void openEntityOf(String dataset, String record) {
    JsonNode entity = cluster.run("entity", dataset, "--record", record, "--json").json();
    open(dataset + "/entity?id=" + entity.path("entity_id").asString());
  }

  static String publishTitles(String dataset, String rows) throws IOException {
    return publish(dataset, "id,title\n" + rows);
  }

  static String publish(String dataset, String csv) throws IOException {
    Files.writeString(folder.resolve("titles.csv"), csv);
    Files.writeString(
        folder.resolve("titles.yaml"),
        "{dataset: %s, blocking: [[title]], threshold: 1, compare: [{field: title, levels: [{exact: true, weight: 3.25}]}]}"
            .formatted(dataset));
    cluster.run("load", dataset, "titles.csv").ok();
    cluster.run("publish", cluster.run("run", "titles.yaml").ok().strip()).ok();
    return dataset;
  }

  static void decide(String button) {
    browser.find("[name=reason]").clear();
    browser.find("[name=by]").sendKeys("Bo", Keys.TAB, "Seen on the shelf");
    browser.press(button);
  }
}
