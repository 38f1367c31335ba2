package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.batch.ChangeOverrides;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.service.load.Overrides.Action;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverridesTest extends DatasetsFixture {
  private Overrides overrides;

  @BeforeEach
  void loadRecords() throws IOException {
    overrides =
        new Overrides(
            cluster.add("o", "o:1", network.node("o:1")),
            files,
            (_, _, _, _) -> List.of("x:0", "x:1", "x:2", "x:3"));
    load("x", false, "0,v\n1,v\n2,v\n3,v\n4,v\n5,v\n");
  }

  /** The model keeps each pair's decision, and finds a contradiction by joining all anew. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void acceptsWhatAPlainModelDoesAndEachJobKeepsWhatItStartedWith(int seed) {
    Random random = new Random(seed);
    Map<Set<String>, Boolean> joins = new HashMap<>();
    Map<String, Map<Set<String>, Boolean>> ofJobs = new TreeMap<>();
    for (int step = 0; step < 400; step++) {
      int one = random.nextInt(6);
      int other = (one + 1 + random.nextInt(5)) % 6;
      Action action = List.of(Action.TOGETHER, Action.APART, Action.FORGET).get(random.nextInt(3));
      Map<Set<String>, Boolean> next = new HashMap<>(joins);
      Set<String> pair = Set.of("x:" + one, "x:" + other);
      Boolean former =
          action == Action.FORGET ? next.remove(pair) : next.put(pair, action == Action.TOGETHER);
      if (action == Action.FORGET ? former == null : contradicts(next)) {
        assertThatThrownBy(() -> change(action, one, other))
            .isInstanceOfSatisfying(
                Failure.class, e -> assertThat(e.kind().exitCode()).isEqualTo(2));
      } else {
        assertThat(change(action, one, other)).isEqualTo(former == null ? 0 : 1);
        joins = next;
      }
      if (random.nextInt(10) == 0) {
        ofJobs.put(startJob(), joins);
      } else if (random.nextInt(12) == 0 && !ofJobs.isEmpty()) {
        String job = List.copyOf(ofJobs.keySet()).get(random.nextInt(ofJobs.size()));
        ofJobs.remove(job);
        dropJob(job);
      }
      ClusterState restored = Wire.decode(cluster.read(Wire::encode), ClusterState.class);
      assertThat(byPair(overrides.list("d"))).isEqualTo(joins);
      ofJobs.forEach(
          (job, own) ->
              assertThat(byPair(List.of(new ListOverrides("d", job, null).read(restored))))
                  .isEqualTo(own));
    }
  }

  @Test
  void aContradictionIsRefusedWithItsChain() {
    change(Action.TOGETHER, 0, 1);
    change(Action.MOVE, 1, 2);
    change(Action.APART, 2, 3);
    change(Action.TOGETHER, 4, 3);

    assertThatThrownBy(() -> change(Action.APART, 0, 2))
        .message()
        .containsSubsequence("--together x:0 x:1 (ann, ", "--move x:1 x:2")
        .doesNotContain("x:3");
    assertThatThrownBy(() -> change(Action.TOGETHER, 0, 4))
        .message()
        .containsSubsequence("x:0 x:1", "x:1 x:2", "--apart x:2 x:3", "x:4 x:3");
  }

  @Test
  void aSplitIsOneDecisionWithinOneEntity() {
    assertThatThrownBy(() -> change(Action.SPLIT, 0, 4))
        .hasMessage("x:4 is not in the entity of x:0");
    change(Action.TOGETHER, 1, 4);
    change(Action.TOGETHER, 4, 2);
    assertThatThrownBy(() -> change(Action.SPLIT, 0, 1)).hasMessageContaining("--together x:1 x:4");
    change(Action.SPLIT, 1, 2);
    assertThatThrownBy(() -> change(Action.TOGETHER, 0, 1))
        .hasMessageContaining("--split x:1 x:2 from x:0 x:3");

    assertThat(change(Action.SPLIT, 3, 0)).isOne();
    assertThat(overrides.list("d")).hasSize(3);
    assertThat(change(Action.FORGET, 2, 3)).isOne();
    assertThat(overrides.list("d")).allMatch(Decision::joins);
  }

  @Test
  void aSplitThatListsWhatWasSeenNeedsTheNewestDecisionInItsEntity() {
    change(Action.SPLIT, 0, 1);
    change(Action.APART, 0, 4);
    Instant first = Instant.ofEpochMilli(overrides.list("d").getFirst().note().time());

    assertThatThrownBy(() -> splitAcross(List.of()))
        .hasMessageContaining("have not seen: --split x:0 x:1 from x:2 x:3");
    assertThat(overrides.list("d")).hasSize(2);
    splitAcross(List.of(first));
    assertThat(overrides.list("d")).hasSize(3);
  }

  private void splitAcross(List<Instant> seen) {
    overrides.change(
        "d",
        caller("o" + keys++),
        new Overrides.Request(Action.SPLIT, List.of("x:0", "x:2"), "bo", "other", null, seen));
  }

  @Test
  void anEntryFromBeforeFormat8SplitsWhateverItsSenderHadSeen() {
    change(Action.SPLIT, 0, 1);
    Decision across =
        Decision.split(
            List.of("x:0", "x:2"),
            List.of("x:0", "x:1", "x:2", "x:3"),
            new Decision.Note(Decision.Kind.SPLIT, 0, "", ""));

    assertThat(
            cluster
                .submit(
                    new ChangeOverrides(
                        "d", "k", 0, across, List.of(), null, List.of(), false, null, null))
                .orThrow())
        .isZero();
  }

  @Test
  void whatWasStoredAsTogetherBeforeFormat8IsAMove() {
    byte[] old = Wire.encode(Map.of("kind", "TOGETHER", "time", 1, "by", "", "reason", ""));
    Decision.Note together = new Decision.Note(Decision.Kind.TOGETHER, 1, "", "");

    assertThat(Wire.decode(old, Decision.Note.class).kind()).isEqualTo(Decision.Kind.MOVE);
    assertThat(Wire.decode(Wire.encode(together), Decision.Note.class)).isEqualTo(together);
  }

  @Test
  void aSplitTakesNoRecordThatHasGoneSinceItsPublication() throws IOException {
    load("x", true, "0,v\n2,v\n");
    assertThatThrownBy(() -> change(Action.SPLIT, 0, 1)).hasMessageContaining("no live record x:1");
    assertThat(change(Action.SPLIT, 0, 2)).isZero();
  }

  @Test
  void aDecisionOutlastsItsRecordsButNotItsDataSet() throws IOException {
    change(Action.APART, 0, 1);
    load("x", true, "2,v\n");
    assertThatThrownBy(() -> change(Action.TOGETHER, 0, 1))
        .hasMessageContaining("no live record x:0");
    assertThat(overrides.list("d")).hasSize(1);

    String job = startJob();
    datasets.drop("d", caller("drop"));
    load("x", false, "0,v\n1,v\n");
    assertThat(overrides.list("d")).isEmpty();
    assertThat(cluster.query(new ListOverrides("d", job, Set.of("x:1")))).hasSize(1);
    dropJob(job);
    assertThat(new String(cluster.read(Wire::encode), StandardCharsets.ISO_8859_1))
        .doesNotContain("checked");
  }

  @Test
  void aRepeatGetsTheFirstAnswerWhateverHasChanged() throws IOException {
    change(caller("done"), Action.APART, 0, 1);
    assertThatThrownBy(() -> change(caller("refused"), Action.APART, 2, 9))
        .hasMessageContaining("x:9");
    change(Action.FORGET, 0, 1);
    load("x", true, "2,v\n9,v\n");

    assertThat(change(caller("done"), Action.APART, 0, 1)).isZero();
    assertThatThrownBy(() -> change(caller("refused"), Action.APART, 2, 9))
        .hasMessageContaining("x:9");
    assertThatThrownBy(() -> change(caller("done"), Action.APART, 2, 9))
        .hasMessageContaining("another override");
    assertThat(overrides.list("d")).isEmpty();
  }

  @Test
  void overridesAndTheChangesOfTheirSourcesOvertakeEachOther() throws IOException {
    Caller beforeLoad = new Caller("a", datasets.position());
    load("x", false, "6,v\n");
    assertThatThrownBy(() -> change(beforeLoad, Action.APART, 0, 1)).isInstanceOf(Overtaken.class);
    assertThat(overrides.list("d")).isEmpty();
    change(new Caller("a", datasets.position()), Action.APART, 0, 1);

    Caller beforeOverride = new Caller("b", datasets.position());
    change(new Caller("c", datasets.position()), Action.APART, 0, 2);
    assertThatThrownBy(
            () ->
                datasets.delete(
                    "d",
                    beforeOverride,
                    ReadOptions.DEFAULT.withSource("x"),
                    files("ids.txt", "2\n")))
        .isInstanceOf(Overtaken.class);
    assertThatThrownBy(() -> datasets.undo("d", "x", beforeOverride)).isInstanceOf(Overtaken.class);
    assertThat(current()).hasSize(7);
    datasets.load(
        "d", beforeOverride, ReadOptions.DEFAULT.withSource("y"), null, csv("id,v\n1,v\n"), null);
  }

  @Test
  void anOverrideWaitsForADumpsTurnUnlessItHasItsOwn() {
    Deque<UploadTurn.Answer> answers = new ArrayDeque<>();
    List<Integer> standing = new ArrayList<>();
    Cluster node = cluster.add("p");
    InvocationHandler leader =
        (_, method, arguments) -> {
          if (!method.getName().equals("callLeader")) {
            return method.invoke(node, arguments);
          }
          standing.add(overrides.list("d").size());
          return answers.remove();
        };
    Object asking =
        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Cluster.class}, leader);
    overrides = new Overrides((Cluster) asking, files, (_, _, _, _) -> List.of());
    UploadTurn.Answer free = new UploadTurn.Answer(false, false);

    answers.addAll(List.of(new UploadTurn.Answer(true, false), free));
    change(new Caller("a", datasets.position()), Action.APART, 0, 1);
    answers.addAll(List.of(new UploadTurn.Answer(true, true), free));
    change(new Caller("b", datasets.position()), Action.APART, 0, 2);

    // The first asks twice before it applies. The second asks once, and then ends its turn.
    assertThat(standing).containsExactly(0, 0, 1, 2);
  }

  @Test
  void aLateRequestIsOvertakenByAnOverrideOrADropButNotByAnotherSourcesLoad() throws IOException {
    Caller beforeLoad = new Caller("a", datasets.position());
    load("y", false, "6,v\n");
    change(beforeLoad, Action.APART, 0, 1);

    Caller beforeForget = new Caller("b", datasets.position());
    assertThatThrownBy(() -> change(Action.FORGET, 2, 3)).hasMessageContaining("no override");
    assertThatThrownBy(() -> change(beforeForget, Action.APART, 2, 3))
        .isInstanceOf(Overtaken.class);
    assertThatThrownBy(() -> datasets.drop("d", beforeForget)).isInstanceOf(Overtaken.class);

    Caller beforeDrop = new Caller("c", datasets.position());
    datasets.drop("d", caller("drop"));
    load("x", false, "2,v\n3,v\n");
    assertThatThrownBy(() -> change(beforeDrop, Action.APART, 2, 3)).isInstanceOf(Overtaken.class);
  }

  @Test
  void decisionsBeyondTheLimitAreRefusedUntilOneIsForgotten() {
    Decision.Note note = new Decision.Note(Decision.Kind.APART, 0, "", "r".repeat(2000));
    int made =
        cluster.read(
            state -> {
              int count = 0;
              while (new ChangeOverrides(
                          "d",
                          "full" + count,
                          0,
                          Decision.of("x:" + (10 + count), "x:" + -count, note),
                          List.of(),
                          null)
                      .apply(state)
                      .kind()
                  == null) {
                count++;
              }
              return count;
            });
    Overrides.Request another =
        new Overrides.Request(Action.APART, List.of("x:1", "x:2"), "n".repeat(200), note.reason());

    assertThatThrownBy(() -> overrides.change("d", caller("a"), another))
        .hasMessageContaining("MiB for overrides");
    change(Action.FORGET, 10, 0);
    change(Action.FORGET, 9 + made, 1 - made);
    assertThat(overrides.change("d", caller("b"), another).removed()).isZero();
  }

  private int change(Action action, int one, int other) {
    return change(caller("o" + keys++), action, one, other);
  }

  private int change(Caller caller, Action action, int one, int other) {
    return overrides
        .change(
            "d",
            caller,
            new Overrides.Request(action, List.of("x:" + one, "x:" + other), "ann", "checked"))
        .removed();
  }

  private String startJob() {
    return cluster.submit(new StartRun("j" + keys++, "job", "d", false, new byte[0], 0)).id();
  }

  private void dropJob(String job) {
    cluster.submit(new AbortRun(job, null, RunFigures.NONE, 0));
    cluster.submit(new DropRun(job));
  }

  private static Map<Set<String>, Boolean> byPair(List<Decision> decisions) {
    return decisions.stream()
        .collect(Collectors.toMap(each -> each.ids().collect(Collectors.toSet()), Decision::joins));
  }

  private static boolean contradicts(Map<Set<String>, Boolean> joins) {
    Map<String, Set<String>> groups = new HashMap<>();
    joins.forEach(
        (pair, together) -> {
          if (together) {
            Set<String> group = new HashSet<>(pair);
            pair.forEach(id -> group.addAll(groups.getOrDefault(id, Set.of())));
            group.forEach(id -> groups.put(id, group));
          }
        });
    return joins.entrySet().stream()
        .anyMatch(
            each ->
                !each.getValue()
                    && groups.values().stream()
                        .anyMatch(group -> group.containsAll(each.getKey())));
  }
}
