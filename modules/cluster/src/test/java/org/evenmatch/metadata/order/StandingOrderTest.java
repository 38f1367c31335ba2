package org.evenmatch.metadata.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FakeBatches;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.ChangeOverrides;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.metadata.run.CommitRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The log alone must keep a late round from publishing. */
final class StandingOrderTest {
  private static final Kinship KINSHIP = new Kinship("family", "variant", true);

  private final ClusterState state = ClusterState.empty();
  private long rules;
  private int keys;

  @BeforeEach
  void followOneBatch() {
    load();
    rules = follow();
    assertThat(publish(rules, job(rules), 1).apply(state)).isTrue();
    load();
  }

  static Stream<Consumer<StandingOrderTest>> ends() {
    return Stream.of(
        test -> new PlaceOrStop("d", "scope", "stop", 0, null, 0, 0, null).apply(test.state),
        test -> new EndOrder("d").apply(test.state),
        test -> new DropDatasetOnce("d", "drop").apply(test.state),
        test -> test.state.noteGoingBack(),
        test -> test.state.takeOver(test.state, false),
        test ->
            new HaltOrder("d", test.rules, 1, Failure.Kind.BAD_INPUT, "churn").apply(test.state),
        test -> {
          long newer = test.follow();
          test.publish(newer, test.job(newer), 2).apply(test.state);
        });
  }

  @ParameterizedTest
  @MethodSource("ends")
  void aRoundPublishesNothingOnceItsRulesHaveGone(Consumer<StandingOrderTest> end) {
    String job = job(rules);
    end.accept(this);
    long swaps = state.files().named().position();

    assertThatThrownBy(() -> publish(rules, job, 9).apply(state)).hasMessageContaining("has ended");
    assertThatThrownBy(() -> job(rules)).hasMessageContaining("has ended");
    assertThat(state.files().named().position()).isEqualTo(swaps);
  }

  @Test
  void aNewBaseTakesTheSnapshotOfThePublishedJob() {
    String published = state.orders().require("d", rules).progress.job();
    assertThat(new RenewBase("d", rules).apply(state)).isTrue();
    long next = state.orders().require("d", rules).next.id();
    Kinship full = new Kinship("family", "variant", false);
    String base = new StartRound("d", next, 0, full, null, 0).apply(state).id();
    assertThat(state.runs().get(base).info().inputRuns()).containsExactly(published);
    assertThat(state.datasets().pinOf(base)).isEqualTo(state.datasets().pinOf(published));
  }

  @Test
  void onlyTheNewBaseNotesAMismatchWhichOutlastsIt() {
    String round = job(rules);
    assertThat(new NoteMismatch("d", round, "early", 1_000).apply(state)).isFalse();
    new RenewBase("d", rules).apply(state);
    StandingOrder order = state.orders().require("d", rules);
    long next = order.next.id();
    String base = job(next);

    assertThat(new NoteMismatch("d", round, "stale", 1_000).apply(state)).isFalse();
    assertThat(status().wrongAnswers()).isNull();
    assertThat(new NoteMismatch("d", base, "other scores", 2_000).apply(state)).isTrue();
    assertThat(new NoteMismatch("d", base, "repeated", 3_000).apply(state)).isFalse();
    assertThat(order.awaitsMending()).isTrue();
    ClusterState restored = Wire.decode(Wire.encode(state), ClusterState.class);
    assertThat(restored.orders().require("d", rules).mismatch).isEqualTo(order.mismatch);
    publish(next, base, 2).apply(state);
    assertThat(order.awaitsMending()).isFalse();
    assertThat(status().wrongAnswers()).isEqualTo("found at 1970-01-01T00:00:02Z: other scores");
  }

  @Test
  void aLateHaltOrRepeatChangesNothing() {
    PublishRound second = publish(rules, job(rules), 2);
    second.apply(state);
    load();
    publish(rules, job(rules), 3).apply(state);

    assertThat(new HaltOrder("d", rules, 2, Failure.Kind.BAD_INPUT, "churn").apply(state))
        .isFalse();
    assertThatThrownBy(() -> second.apply(state)).hasMessageContaining("there is no job");
    assertThat(status().publication()).isEqualTo(3);
    assertThat(status().halted()).isNull();
    assertThat(state.runs().all()).hasSize(1);
  }

  @Test
  void aPublicationKeepsOnlyTheLaterJobThatBuildsOnItsOwn() {
    String published = status().job();
    String job = job(rules, published);
    load();
    String next = job(rules, job);
    var _ = job(rules, published);

    publish(rules, job, 2).apply(state);

    assertThat(OwnJobs.of(state, "d", rules))
        .map(run -> run.info().id())
        .containsExactly(job, next);
    assertThat(publish(rules, next, 3).apply(state)).isTrue();
    assertThat(state.runs().all()).hasSize(1);
  }

  @Test
  void theOldestChangeThatNoPublicationHasTellsHowFarBehindItIs() {
    state.orders().notice(state.datasets(), 100);
    String job = job(rules);
    for (int time : List.of(200, 300)) {
      load();
      state.orders().notice(state.datasets(), time);
    }
    assertThat(status().behindSince()).isEqualTo(100);
    publish(rules, job, 2).apply(state);
    assertThat(status().behindSince()).isEqualTo(200);
    publish(rules, job(rules), 3).apply(state);
    assertThat(status().behindSince()).isNull();
  }

  /** A plain revert would take back the empty publication, and leave the one that it meant. */
  @Test
  void aRefusedOverrideIsNoChangeToPublish() {
    long loaded = status().saved();
    for (String key : List.of("one", "two")) {
      var forget = new ChangeOverrides("d", key, 0, null, List.of("a", "b"), null);
      assertThat(forget.apply(state).kind()).isNotNull();
      assertThat(status().saved()).isEqualTo(loaded);
    }
    load();
    assertThat(status().saved()).isEqualTo(state.datasets().sequence());
  }

  @Test
  void oldIdsLastUntilTheyAreReplacedOrPublishedOrDropped() {
    new EndOrder("d").apply(state);
    String replaced = storeOldIds();
    String ordered = storeOldIds();
    long waiting =
        new PlaceOrStop("d", "scope", "ids", 0, "job file", 5, 90, ordered).apply(state).rules();
    String latest = storeOldIds();
    assertThat(Stream.of(replaced, ordered, latest).map(id -> state.files().isGarbage(id + ".1")))
        .containsExactly(true, false, false);

    Reference edition = new Reference(CatalogueNames.files("d") + 1, new byte[0], List.of(), null);
    var swap =
        new SwapReferences("s", state.files().named().position(), List.of(edition), List.of());
    new PublishRound("d", waiting, job(waiting), 1, swap, List.of()).apply(state);
    assertThat(Stream.of(ordered, latest)).allMatch(id -> state.files().isGarbage(id + ".1"));
    assertThatThrownBy(this::storeOldIds)
        .hasMessageContainingAll("only a first one", "leave out --ids");

    new SwapReferences("t", state.files().named().position(), List.of(), List.of(edition.name()))
        .apply(state);
    String dropped = storeOldIds();
    new DropDatasetOnce("d", "drop").apply(state);
    assertThat(state.files().isGarbage(dropped + ".1")).isTrue();
  }

  private String storeOldIds() {
    DatasetTable.Upload upload = begin();
    List<FileRef> files = List.of(new FileRef(upload.id() + ".1", 1, List.of("a")));
    new KeepOldIds(upload, files, new byte[0]).apply(state);
    return upload.id();
  }

  private ListOrders.Status status() {
    return new ListOrders("d", null).read(state).orders().getFirst();
  }

  private DatasetTable.Upload begin() {
    DatasetTable.Upload upload =
        new DatasetTable.Upload(
            UploadIds.of(state.datasets().sequence(), "x" + keys), "d", "key" + keys++, "node");
    state.datasets().begin(upload, false, state.files());
    return upload;
  }

  private void load() {
    DatasetTable.Upload upload = begin();
    Batch batch = FakeBatches.of("s", 1, () -> new FileRef(upload.id() + ".1", 1, List.of("a")));
    new CommitBatch(upload, batch, 0, 0, null).apply(state);
  }

  private long follow() {
    return new PlaceOrStop("d", "scope", "key" + keys++, 0, "job file", 5, 90, null)
        .apply(state)
        .rules();
  }

  private String job(long of) {
    return job(of, null);
  }

  private String job(long of, String parent) {
    String id =
        new StartRound("d", of, state.runs().nextNumber(), KINSHIP, parent, 0).apply(state).id();
    new CommitRun(id, 0, Map.of(), List.of(), List.of(), new byte[0], RunFigures.NONE, 0)
        .apply(state);
    return id;
  }

  private PublishRound publish(long of, String job, long number) {
    Reference head = new Reference("head", new byte[0], List.of(), null);
    SwapReferences swap =
        new SwapReferences(
            "swap" + number, state.files().named().position(), List.of(head), List.of());
    return new PublishRound("d", of, job, number, swap, List.of());
  }
}
