package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.faults.Violation.Rule;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants wrong answers in a made-up history, in which a data set is followed. */
class FollowCheckerTest {
  private static final int SEED = 5;

  private final History history = new History(new History.Setup(SEED, 0), Writer.nullWriter());
  private final FollowedChanges model = new FollowedChanges(SEED);
  private final List<Map<String, Object>> listed = new ArrayList<>();
  private Map<String, String> published = Map.of();
  private Map<String, String> first = Map.of();

  @BeforeEach
  void follow() {
    FollowedChanges.SOURCES.forEach(source -> add(Op.Kind.FOLLOWED_CHANGE, source, ""));
    add(Op.Kind.FOLLOW, "", "{\"publication\": 1}");
    Map<String, FollowedChanges.Keys> records = new HashMap<>();
    FollowedChanges.SOURCES.forEach(source -> records.putAll(model.change(source, 0).records()));
    first = new HashMap<>();
    for (List<String> entity : model.entities(records, 0, 0)) {
      entity.forEach(member -> first.put(member, "of " + entity.getFirst()));
    }
    publish(first, 10);
  }

  @Test
  void acceptsRightAnswers() {
    publish(first, 11);
    add(Op.Kind.FOLLOWED_READ, "changes?since=1", "id,old_entity_id,new_entity_id\n");
    assertThat(broken()).isEmpty();
  }

  @Test
  void findsAChangeThatAWaitVouchedForInVain() {
    add(Op.Kind.FOLLOWED_CHANGE, "s0", "").batch = 1;
    publish(first, 11);
    assertThat(broken()).isEmpty();
    add(Op.Kind.AWAIT_ROUND, "", "{\"order\": {\"publication\": 2}}");
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsAnEntityThatWasTornApart() {
    publish(with("s0:fixed0", "new"), 11);
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsAnIdThatDidNotLast() {
    Map<String, String> table = with("s0:fixed0", "new");
    table.put("s0:fixed1", "new");
    publish(table, 11);
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsATimeThatFalls() {
    publish(first, 9);
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsAPublishedRecordThatALookUpMisses() {
    add(Op.Kind.FOLLOWED_READ, "entity?record=s0:r1", "");
    assertThat(broken()).containsOnly(Rule.WRONG_CATALOGUE_READ);
  }

  @Test
  void findsAMatchThatIsMissing() {
    add(Op.Kind.FOLLOWED_READ, "match?", "id,match_id,entity_id,score\n").records =
        List.of("aown0", "b");
    assertThat(broken()).containsOnly(Rule.WRONG_CATALOGUE_READ);
  }

  private Map<String, String> with(String record, String id) {
    Map<String, String> table = new HashMap<>(first);
    table.put(record, id);
    return table;
  }

  private void publish(Map<String, String> table, int hour) {
    Set<List<String>> rows = LastingIds.differences(published, table);
    add(
        Op.Kind.ROUND,
        "",
        rows.stream()
            .map(row -> String.join(",", row) + "\n")
            .collect(Collectors.joining("", "id,old_entity_id,new_entity_id\n", "")));
    listed.add(
        Map.ofEntries(
            Map.entry("publication", listed.size() + 1),
            Map.entry("time", "2020-01-01T%02d:00:00Z".formatted(hour)),
            Map.entry("records", table.size()),
            Map.entry("entities", Set.copyOf(table.values()).size()),
            Map.entry(published.isEmpty() ? "added" : "moved", rows.size())));
    published = table;
  }

  private List<Rule> broken() {
    Op list =
        add(Op.Kind.ROUNDS, "", History.JSON.writeValueAsString(Map.of("publications", listed)));
    List<Rule> rules = FollowChecker.check(history).stream().map(Violation::rule).toList();
    list.exit = 3;
    return rules;
  }

  private Op add(Op.Kind kind, String about, String answer) {
    Op op = Op.of(kind, "");
    op.about = about;
    op.answer = answer;
    op.start = 10L * history.ops().size();
    op.end = op.start + 5;
    return history.add(op);
  }
}
