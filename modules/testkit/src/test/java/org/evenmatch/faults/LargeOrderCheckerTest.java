package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evenmatch.faults.Violation.Rule;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants wrong answers in a made-up history of the {@link LargeOrderClients}. */
class LargeOrderCheckerTest {
  private static final int SEED = 5;
  private static final int SIZE = 400;

  private final History history = new History(new History.Setup(SEED, 0), Writer.nullWriter());
  private final LargeChanges model = new LargeChanges(SEED, SIZE);
  private final Map<String, String> table = new HashMap<>();
  private Map<String, String> published = Map.of();

  @BeforeEach
  void follow() {
    while (model.count < LargeChanges.SOURCES) {
      change();
    }
    Map<String, String> parents = new HashMap<>();
    model.records.values().forEach(keys -> FollowedChanges.join(parents, keys.a(), keys.b()));
    model.records.forEach((id, keys) -> table.put(id, FollowedChanges.root(parents, keys.a())));
    publish();
  }

  @Test
  void findsAChangeThatAWaitVouchedForInVain() {
    change();
    publish();
    assertThat(broken()).isEmpty();
    add(Op.Kind.AWAIT_ROUND, "{\"order\": {\"publication\": 2}}");
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsALostRecord() {
    table.remove("s0:r0");
    publish();
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsEntitiesThatWereJoined() {
    table.replaceAll((_, id) -> id.equals(published.get("s0:r0")) ? published.get("s0:r1") : id);
    publish();
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsAnIdThatDidNotLast() {
    table.replaceAll((_, id) -> id.equals(published.get("s0:r0")) ? "new" : id);
    publish();
    assertThat(broken()).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsARowThatAReadLacks() {
    List<List<String>> rows =
        table.keySet().stream().map(id -> List.of(id, table.get(id))).toList();
    Op read = add(Op.Kind.FOLLOWED_READ, "");
    read.about = "published?publication=1";
    read.digest = LargeOrderClients.digest(rows);
    assertThat(broken()).isEmpty();
    read.digest = LargeOrderClients.digest(rows.subList(1, rows.size()));
    assertThat(broken()).containsOnly(Rule.WRONG_CATALOGUE_READ);
  }

  private void change() {
    var _ = model.next();
    add(Op.Kind.FOLLOWED_CHANGE, "");
  }

  private void publish() {
    add(
        Op.Kind.ROUND,
        LastingIds.differences(published, table).stream()
            .map(row -> String.join(",", row) + "\n")
            .collect(Collectors.joining("", "id,old_entity_id,new_entity_id\n", "")));
    published = Map.copyOf(table);
  }

  private List<Rule> broken() {
    return LargeOrderChecker.check(history, SIZE).stream().map(Violation::rule).toList();
  }

  private Op add(Op.Kind kind, String answer) {
    Op op = Op.of(kind, "");
    op.request = "/v1/datasets/" + LargeOrderClients.PREFIX;
    op.answer = answer;
    op.start = 10L * history.ops().size();
    op.end = op.start + 5;
    return history.add(op);
  }
}
