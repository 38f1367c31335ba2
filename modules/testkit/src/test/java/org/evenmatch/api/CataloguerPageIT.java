package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.PageProxy;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** A cataloguer's work in a real browser, by keyboard, on two nights of invented records. */
class CataloguerPageIT extends PageFixture {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String ODD_ID = "a&b=#?/%<i>";
  private static final String HARBOUR = "The lighthouse keepers of Marrow Harbour";
  private static final int COPIES = 25;

  private static String job;

  @BeforeAll
  static void publishTwoNights() throws IOException {
    Files.writeString(
        folder.resolve("job.yaml"), cluster.run("preset", "marc21", "--dataset", "catalog").ok());
    night(
        "north",
        book("1", HARBOUR, "2nd ed.", "214", "=020  \\\\$a0306406152 (pbk.)\n")
            + book(ODD_ID, "Markup " + MARKUP, "1st ed.", "90", "")
            + IntStream.range(10, 10 + COPIES)
                .mapToObj(
                    copy ->
                        book("c" + copy, "Tide tables for the outer islands", "1st ed.", "120", ""))
                .collect(Collectors.joining()));
    night(
        "south",
        book("1", HARBOUR, "Second edition", "216", "=020  \\\\$a9780306406157\n")
            + book("2", HARBOUR, "3rd ed.", "214", ""));
  }

  private static String book(String id, String title, String edition, String pages, String more) {
    return """
        =LDR  00000nam a2200000 a 4500
        =001  %s
        =008  990101s1998    enk           000 0 eng d
        %s=100  1\\$aQuill, Odile.
        =245  10$a%s /$cOdile Quill.
        =250  \\\\$a%s
        =260  \\\\$aSaltwick :$bGannet Press,$c1998.
        =300  \\\\$a%s p.

        """
        .formatted(id, more, title, edition, pages);
  }

  private static void night(String source, String records) throws IOException {
    Files.writeString(folder.resolve("night.mrk"), records);
    cluster.run("load", "catalog", "night.mrk", "--source", source).ok();
    job = cluster.run("run", "job.yaml").ok().strip();
    cluster.run("publish", job).ok();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-306-40615-2", "0306406152 (pbk.)", "ISBN-13: 978\u20110 306 40615 7"})
  void findsBothFormsOfAnIsbnHoweverItIsTyped(String typed) {
    open("catalog");
    browser.find("input:focus").sendKeys(typed, Keys.ENTER);
    browser.await("north:1", "south:1", "2 records, held by north, south");
    assertThat(browser.count(".rows li")).isOne();
  }

  @Test
  void goesFromATitleToADecisionAndTakesItBack() throws IOException {
    open("catalog");
    browser.find("input:focus").sendKeys("harbour LIGHTHOUSE", Keys.ENTER);
    browser.find("[aria-label='Tick north:1']").sendKeys(Keys.SPACE);
    browser.finishAtBothWidths("search");
    browser.find("[aria-label='Tick south:2']").sendKeys(Keys.SPACE, Keys.ENTER);
    browser.await(
        "In separate entities",
        "They do not match: different edition.",
        "3rd ed.",
        "Same title",
        "245 Title");
    browser.finishAtBothWidths("compare");

    browser.find("[name=by]").clear();
    browser.find("[name=by]").sendKeys("Ann");
    browser.type(Keys.TAB, MARKUP, Keys.ENTER);
    assertThat(browser.find(".outcome").getText()).as("Enter chooses no decision").isEmpty();
    browser.type(Keys.TAB, Keys.ENTER);
    browser.await("Saved.");
    assertThat(overrides()).contains("together,north:1,south:2,", ",Ann," + MARKUP);

    browser.press("Review");
    browser.press("Near misses");
    browser.await("to decide");
    assertThat(browser.text()).doesNotContain("south:2");
    browser.press("Decisions");
    browser.await(MARKUP, "Ann");
    assertThat(browser.count("main img")).isZero();
    browser.finishAtBothWidths("decisions");
    browser.press("Change or forget");
    browser.await("Forget the decision");
    browser.press("Forget the decision");
    browser.await("Forgotten.", "Nobody has decided");
    assertThat(overrides()).doesNotContain("south:2");
    open("catalog/review?list=misses");
    browser.await("In separate entities", "south:2");
  }

  @Test
  void splitsRecordsFromTwoPagesOffTheLargestEntity() throws IOException {
    open("catalog/review");
    browser.press("Open");
    browser.find("[aria-label='Tick north:c11']").sendKeys(Keys.SPACE);
    browser.press("Next →");
    browser.await("21–25 of 25");
    browser.navigate().refresh();
    browser.find("[aria-label='Tick north:c34']").sendKeys(Keys.SPACE);
    browser.finishAtBothWidths("entity");
    browser.navigate().back();
    browser.await("1–20 of 25", "2 records ticked");
    assertThat(browser.scrolled()).as("Back returns to the end of the list").isTrue();
    decide("Split off the ticked records");
    browser.await("Saved.");
    assertThat(overrides()).contains("split,\"[\"\"north:c11\"\",\"\"north:c34\"\"]\"");

    open("catalog/compare?a=north:c10&b=north:c11");
    browser.await("Merged into one entity", "takes back the whole split");
    decide("Keep together");
    browser.await("Not saved:", "split north:c11 north:c34", "Open the decisions");
    assertThat(browser.text()).doesNotContain("--");
    browser.navigate().refresh();
    browser.press("Forget the decision");
    browser.await("Forgotten.");
    assertThat(browser.find("[name=reason]").getDomProperty("value"))
        .isEqualTo("Seen on the shelf");
    assertThat(browser.takeErrors()).singleElement().asString().contains("400");
  }

  @Test
  void blanksAreNoReason() {
    open("catalog/compare?a=north:1&b=north:c20");
    browser.find("[name=by]").sendKeys("Bo", Keys.TAB, "  ");

    browser.press("Keep apart");

    browser.await("Give your name and a reason");
  }

  @Test
  void theProxyLandsNoOverrideOnOneThatBeganLater() throws IOException {
    String dataset = publishTitles("late", "a,Emma\nb,Emma\n");
    String position = client.json(ApiCall.get("position")).path("position").asString();
    cluster.run("override", dataset, "--apart", "a", "b").ok();

    assertThat(post("v1/datasets/late/overrides?position=" + position, "application/json"))
        .isEqualTo(409);
  }

  @Test
  void pointsAddUpToTheScore() throws IOException {
    open(publishTitles("points", "a,Emma\nb,Emma\n") + "/compare?a=a&b=b");

    browser.await("+3.25", "scores 3.25");
  }

  @Test
  void anOlderPublicationSaysWhoseRecordsItShows() {
    open("catalog/publication?number=1&source=north");

    browser.await("as they are now, in publication 2");
  }

  @Test
  void findsATitleInItsOwnScript() throws IOException {
    open(publish("scripts", "id,title,title_original\na,Hong lou meng,紅樓夢\n") + "/search?q=紅樓夢");

    browser.await("Hong lou meng");
  }

  @Test
  void findsAnIdWhoseAccentIsDecomposed() throws IOException {
    open(publishTitles("accents", "cafe\u0301,Emma\n") + "/search?in=%20record");

    browser.find("input:focus").sendKeys("caf\u00e9", Keys.ENTER);

    browser.await("Emma");
  }

  private static String overrides() {
    return client.call(
        ApiCall.get("datasets", "catalog", "overrides"),
        response -> new String(response.body().readAllBytes(), StandardCharsets.UTF_8));
  }

  @Test
  void ranksTheExactTitleFirstAndKeepsThePlaceInTheList() throws IOException {
    String others =
        IntStream.range(10, 54)
            .mapToObj("a%1$d,Birds of Guam %1$d\n"::formatted)
            .collect(Collectors.joining());
    open(
        publishTitles("ranked", others + "x,Guam today\ny,Guam\nz,Guam\n")
            + "/search?q=The%20guam");
    browser.await("1–20 of 46", "2 records");
    assertThat(browser.find(".rows").getText())
        .startsWith("Guam\n")
        .containsSubsequence("today", "Birds");

    browser.narrow(390);
    String top =
        "return Math.round(document.querySelector('.rows li:nth-child(15)').getBoundingClientRect().top)";
    browser.script("scrollTo(0, 900)");
    Object before = browser.script(top);
    browser.script("document.querySelector('.rows li:nth-child(15) a').click()");
    browser.await("As catalogued");
    for (Runnable step : List.<Runnable>of(browser.navigate()::back, browser.navigate()::refresh)) {
      step.run();
      browser.await("1–20 of 46");
      assertThat(browser.script(top)).isEqualTo(before);
    }
    browser.narrow(0);
    browser.press("Next →");
    browser.await("21–40 of 46");
  }

  @Test
  void showsEachSourcesHealthHereAndInTheCommandLineAndTheMetrics() throws IOException {
    Files.writeString(folder.resolve("a.csv"), "id,title\n1,Emma\n2,Emma\n3,\n,Kim\n");
    cluster.run("load", "health", "a.csv", "--source=west", "--rejects=bad.csv").ok();
    publishTitles("health", "x,Emma\n");

    assertThat(cluster.run("sources", "health", "--survey").ok())
        .containsPattern("west +3 +20\\S+Z +1 +0 +1 +title \\(1\\)");
    open("health/sources");
    browser.await("west", "title (1)", "of publication 1");
    browser.finishAtBothWidths("sources");
    String labels = "{dataset=\"health\",source=\"west\"} ";
    List<String> series =
        List.of(
            "evenmatch_source_last_load_timestamp_seconds" + labels,
            "evenmatch_source_rejected_records" + labels + "1.0",
            "evenmatch_source_duplicate_records" + labels + "1.0",
            "_missing_field_records{dataset=\"health\",field=\"title\",source=\"west\"} 1.0",
            "evenmatch_dataset_last_load_timestamp_seconds{dataset=\"health\"}",
            "evenmatch_publication_timestamp_seconds{dataset=\"health\"}");
    cluster.await(
        "the sources in the leader's metrics", _ -> series.stream().allMatch(metrics()::contains));
  }

  private static String metrics() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (JsonNode node : client.json(ApiCall.get("cluster")).get("nodes")) {
      client.download(
          ApiCall.forward("/metrics", null),
          List.of(node.get("address").asString()),
          (bytes, length) -> text.write(bytes, 0, length));
    }
    return text.toString(StandardCharsets.UTF_8);
  }

  @Test
  void aBookmarkOutlastsItsSecret() {
    open("catalog");
    browser.await("Search");
    browser.open(
        proxy.uri().resolve("/" + "0".repeat(32) + "/") + "#/catalogue/catalog/publications");
    browser.await("Publication 2");
    open("nowhere");
    browser.await("There is no data set named nowhere");
    assertThat(browser.takeErrors()).allMatch(error -> error.matches("(?s).*40[34].*"));
  }

  @Test
  void aJobIsReadableOnAPhone() throws IOException {
    browser.open("about:blank");
    browser.narrow(390);
    browser.open(proxy.uri() + "#/job/" + job);
    browser.await("Pairs by score");
    assertThat(
            (Long)
                browser.script(
                    "return Math.round(document.querySelector('svg text').getBoundingClientRect().height)"))
        .isGreaterThanOrEqualTo(11);
    browser.finishPage("job-390");
    browser.narrow(0);
  }

  @Test
  void keepsOddTextsAsText() throws IOException {
    open("catalog/search?q=markup");
    browser.find(".citation a").sendKeys(Keys.ENTER);
    browser.await("As catalogued");
    browser.navigate().refresh();
    browser.await("north:" + ODD_ID, MARKUP, "has no other record");
    assertThat(browser.count("main img, main i")).isZero();
    browser.finishAtBothWidths("record");
  }

  @Test
  void showsWhatAPublicationChangedForASource() throws IOException {
    open("catalog/publications");
    browser.await("Publication 1");
    browser.finishAtBothWidths("publications");
    browser.press("Publication 2");
    browser.await("Changes by source");
    assertThat(browser.text()).doesNotContain("north");
    browser.press("south");
    browser.await("south:1", "south:2", "added");
    browser.finishAtBothWidths("changes");
  }

  @Test
  void comparesATablesRecordsAfterTheirJobIsDropped() throws IOException {
    Files.writeString(folder.resolve("firms.csv"), "id,name,post_code\na,Acme,N1\nb,Acme,S2\n");
    Files.writeString(
        folder.resolve("firms.yaml"),
        """
        dataset: firms
        fields: {zone: {from: post_code, normalize: [fold]}}
        blocking: [[name]]
        threshold: 1
        compare: [{field: zone, levels: [{exact: true, weight: 2}], else: -3}]
        """);
    cluster.run("load", "firms", "firms.csv").ok();
    browser.open(proxy.uri().toString());
    browser.press("firms");
    browser.await("firms has no publication yet");
    String dropped = cluster.run("run", "firms.yaml").ok().strip();
    cluster.run("publish", dropped).ok();
    cluster.run("drop", "job", dropped).ok();
    open("firms/review?list=misses");
    browser.await("The pairs are gone");
    assertThat(browser.takeErrors()).allMatch(error -> error.contains("404"));

    open("firms/compare?a=a&b=b");
    browser.await("They do not match: different post code.", "N1", "S2");
    browser.finishAtBothWidths("table");
  }

  @Test
  void saysWhyThereIsNothingToShow() throws IOException {
    open("catalog/search?q=zebra");
    browser.await("No record has all of these words");
    open("catalog/search?q=0-306-40615-3");
    browser.await("is not one ISBN");
    open("catalog/record?id=none");
    browser.await("Not found", "no record “none”");
    open("catalog/none");
    browser.await("No view has this address");
    try (Client reader = cluster.connect("read-only.yaml");
        PageProxy readOnly = new PageProxy(reader, 0)) {
      browser.open(readOnly.uri() + "#/catalogue/catalog/compare?a=north:1&b=south:1");
      browser.await("Merged into one entity", "Shared ISBN");
      decide("Keep apart");
      browser.await("Not saved:", "read-only");
    }
    browser.press("Review");
    browser.await("There is no answer", "Try again");
    assertThat(browser.takeErrors()).allMatch(error -> error.contains("Failed to load resource"));
  }

  @Test
  void theProxyChangesOnlyOverridesThatComeAsJsonWithTheSecret() throws IOException {
    assertThat(post("/v1/datasets/catalog/overrides", "application/json")).isEqualTo(403);
    assertThat(post("v1/datasets/catalog/overrides", "text/plain")).isEqualTo(415);
    assertThat(post("v1/datasets/catalog/revert", "application/json")).isEqualTo(405);
  }

  private static int post(String path, String type) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) proxy.uri().resolve(path).toURL().openConnection();
    connection.setRequestMethod("POST");
    connection.setRequestProperty("Content-Type", type);
    connection.setDoOutput(true);
    connection
        .getOutputStream()
        .write(
            "{\"action\": \"together\", \"ids\": [\"a\", \"b\"]}".getBytes(StandardCharsets.UTF_8));
    return connection.getResponseCode();
  }

  @Test
  void theCommandsGiveTheSameLists() {
    assertThat(cluster.run("entities", job).err())
        .contains("Largest entities: north:c10 (25 records), north:1 (2 records)");
    assertThat(cluster.run("find", "catalog", "--isbn", "978-0-306-40615-7").ok().lines())
        .hasSize(3);
    JsonNode review = cluster.run("review", job, "--limit", "2", "--json").json();
    List<Double> scores =
        cluster
            .run("pairs", job)
            .ok()
            .lines()
            .skip(1)
            .map(row -> Double.valueOf(row.substring(row.lastIndexOf(',') + 1)))
            .sorted()
            .toList();
    assertThat(review.at("/above/pairs").findValues("score"))
        .map(JsonNode::asDouble)
        .containsExactlyElementsOf(scores.stream().filter(score -> score >= 0).limit(2).toList());
    assertThat(review.at("/below/pairs").findValues("score"))
        .map(JsonNode::asDouble)
        .hasSize(2)
        .containsExactlyElementsOf(
            scores.reversed().stream().filter(score -> score < 0).limit(2).toList());
  }
}
