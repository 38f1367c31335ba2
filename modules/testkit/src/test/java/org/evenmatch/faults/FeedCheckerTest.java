package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.faults.Feeds.Book;
import org.evenmatch.faults.Violation.Rule;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants wrong answers in a made-up history, in which feeds are synced and harvested. */
class FeedCheckerTest {
  private static final int SEED = 5;
  private static final int STEPS = 20;

  private final History history = new History(new History.Setup(SEED, 0), Writer.nullWriter());
  private final Feeds feeds = new Feeds(SEED);
  private final Map<String, Book> records = new TreeMap<>();
  private final Map<String, String> table = new HashMap<>();
  private final List<String> merged = new ArrayList<>();

  @BeforeEach
  void publish() {
    history.add(Op.of(Op.Kind.SYNC, "").as("sync", STEPS, STEPS));
    Feeds.SOURCES.forEach(source -> records.putAll(feeds.state(source, 0).records()));
    for (List<String> entity : FeedRules.entities(records)) {
      String id = "of-" + entity.getFirst();
      entity.forEach(member -> table.put(member, id));
      merged.add(Marc.line(id, entity, records));
    }
    publish(Map.of(), table, 1);
  }

  @Test
  void acceptsRightAnswers() {
    publish(table, table, 2);
    read(FeedChecker.AWAITED, 0, 1);
    read("merged", 1, 1).records = merged;
    read("harvest ", 1, 1).records = merged;
    read("harvest ", 1, 2).records = List.of("retired");
    read("harvest west", 2, 2).records = merged.stream().filter(l -> l.contains(" west:")).toList();
    assertThat(broken()).isEmpty();
  }

  @Test
  void partsEditionsThatAThirdRecordMatches() {
    var books =
        Map.of(
            "a", new Book("emma", "", "first", ""),
            "b", new Book("emma", "austen", "", ""),
            "c", new Book("emma", "austen", "second", ""));
    assertThat(FeedRules.entities(books)).containsOnly(List.of("a"), List.of("b", "c"));
  }

  @Test
  void findsANearMissThatWasJoined() {
    Map<String, String> next = new HashMap<>(table);
    next.put(Feeds.nearMiss(0).getLast(), table.get(Feeds.nearMiss(0).getFirst()));
    publish(table, next, 2);
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsAPublishedLoss() {
    Map<String, String> next = new HashMap<>(table);
    next.remove("north:mark0");
    publish(table, next, 2);
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsASyncThatReturnedBeforeItsPublication() {
    read(FeedChecker.AWAITED, STEPS, 1);
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsAnEntityThatAHarvestMisses() {
    read("harvest ", 1, 1).records = merged.subList(1, merged.size());
    assertThat(broken()).containsExactly(Rule.WRONG_HARVEST);
  }

  @Test
  void findsARetiredEntityOrAnOldVersionThatAHarvesterKeeps() {
    read("harvest ", 1, 1).records = merged;
    read("harvest ", 1, 1).records =
        List.of("retired north:r1=v0", merged.getFirst().replace("=v0", "=v9"));
    assertThat(broken()).containsExactly(Rule.WRONG_HARVEST, Rule.WRONG_HARVEST);
  }

  @Test
  void findsAnotherSourcesEntityInASet() {
    read("harvest west", 1, 1).records = merged;
    assertThat(broken()).containsOnly(Rule.WRONG_HARVEST);
  }

  @Test
  void findsASearchThatMissesItsEntities() {
    read("search title0", 1, 1);
    assertThat(broken()).containsOnly(Rule.WRONG_CATALOGUE_READ);
  }

  @Test
  void findsAHeldRecordThatWasRemoved() {
    int step =
        IntStream.rangeClosed(0, STEPS)
            .filter(each -> !north(each).held().isEmpty())
            .findFirst()
            .orElseThrow();
    Feeds.State state = north(step);
    Op live = read("records north", step, step);
    live.records = lines(state, state.records().keySet());
    read("held north", step, step).records = lines(state, state.held());
    assertThat(broken()).isEmpty();
    live.records.removeAll(lines(state, state.held()));
    read("held north", step, step);
    assertThat(broken()).containsExactly(Rule.WRONG_RECORDS, Rule.WRONG_RECORDS);
  }

  @Test
  void findsAFileThatWasLoadedTwice() {
    String batch = "{\"source\": \"south\", \"files\": [\"a.xml\"]}";
    read("batches", 0, 0).answer = "{\"batches\": [%s, %s]}".formatted(batch, batch);
    assertThat(broken()).containsOnly(Rule.APPLIED_TWICE);
  }

  @Test
  void findsAWrongCountOfASource() {
    Op read = read("sources", 0, 0);
    read.answer =
        Feeds.SOURCES.stream()
            .map("{\"name\": \"%s\", \"held\": 0, \"rejected\": 0}"::formatted)
            .collect(Collectors.joining(",", "{\"sources\": [", "]}"));
    assertThat(broken()).isEmpty();
    read.answer = read.answer.replaceFirst("0", "1");
    read("survey", 1, 1).answer = "{\"sources\": [], \"surveyed\": {\"publication\": 1}}";
    assertThat(broken()).hasSize(1 + Feeds.SOURCES.size()).containsOnly(Rule.WRONG_STATUS);
  }

  @Test
  void findsAnEmptyOrAnOldReviewQueue() {
    publish(table, table, 2);
    read("review true", 1, 1).answer = "{\"publication\": 1, \"cases\": []}";
    read("review true", 2, 2).answer = "{\"publication\": 1, \"cases\": []}";
    assertThat(broken()).containsExactly(Rule.WRONG_CATALOGUE_READ, Rule.WRONG_CATALOGUE_READ);
  }

  @Test
  void findsARestoreThatLacksAPublication() {
    Op read = read(FeedChecker.RESTORED, 1, 1);
    read.answer =
        table.keySet().stream()
            .map(id -> id + "," + table.get(id) + "\n")
            .collect(Collectors.joining("", "id,entity_id\n", ""));
    assertThat(broken()).isEmpty();
    read.least = 2;
    assertThat(broken()).containsOnly(Rule.WRONG_RESTORE);
  }

  private Feeds.State north(int step) {
    return feeds.state(Feeds.NORTH, feeds.delivered(Feeds.NORTH, step));
  }

  private static List<String> lines(Feeds.State state, Collection<String> ids) {
    return new ArrayList<>(ids.stream().map(id -> Marc.line(id, state.records().get(id))).toList());
  }

  private void publish(Map<String, String> before, Map<String, String> after, int number) {
    read(FeedChecker.ROUND, number, number).answer =
        LastingIds.differences(before, after).stream()
            .map(row -> String.join(",", row) + "\n")
            .collect(Collectors.joining("", "id,old_entity_id,new_entity_id\n", ""));
  }

  private Op read(String subject, long least, long most) {
    return history.add(Op.of(Op.Kind.FEED_READ, "").as(subject, least, most));
  }

  private List<Rule> broken() {
    return FeedChecker.check(history).stream().map(Violation::rule).toList();
  }
}
