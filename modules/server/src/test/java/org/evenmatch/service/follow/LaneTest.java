package org.evenmatch.service.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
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
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.order.PlaceOrStop;
import org.evenmatch.metadata.order.PublishRound;
import org.evenmatch.metadata.order.StartRound;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.LogDecision;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a new leader's lane makes of the log that the last leader has left. */
final class LaneTest {
  private static final Kinship KINSHIP = new Kinship("family", "variant", true);

  private final ClusterState state = ClusterState.empty();
  private StandingOrder.Rules rules;
  private String published;
  private int keys;

  @BeforeEach
  void publishOnce() {
    load();
    rules = follow();
    published = commit(start(rules, null));
    publish(published, 1);
    load();
  }

  @Test
  void aCommittedJobIsPublishedBeforeALaterOneThatStillRuns() {
    String committed = commit(start(rules, published));
    load();
    String later = logStep(start(rules, committed));

    assertThat(Lane.lostJobs(state, "d", rules)).isEmpty();
    assertThat(view(rules).unpublished()).isEqualTo(committed);
    load();
    assertThat(Lane.view(state, "d", rules, committed).unpublished()).isEqualTo(later);

    publish(committed, 2);
    assertThat(view(rules).unpublished()).isEqualTo(later);
  }

  @Test
  void aPublicationKeepsTheJobsOfBothLaterRoundsAndDropsAnyThatItSkips() {
    String first = commit(start(rules, published));
    load();
    String second = commit(start(rules, first));
    load();
    String third = commit(start(rules, second));

    publish(first, 2);
    assertThat(ownJobs()).containsExactly(first, second, third);
    publish(third, 3);
    assertThat(ownJobs()).containsExactly(third);
  }

  private List<String> ownJobs() {
    return OwnJobs.of(state, "d", rules.id()).stream().map(job -> job.info().id()).toList();
  }

  @Test
  void ofTwoCommittedJobsTheLaterIsPublished() {
    String first = commit(start(rules, published));
    load();
    String second = commit(start(rules, first));

    assertThat(Lane.lostJobs(state, "d", rules)).isEmpty();
    assertThat(view(rules).unpublished()).isEqualTo(second);
  }

  @Test
  void aJobWithoutStepsGivesWayToOneWithTheLoadsThatWaited() {
    String committed = commit(start(rules, published));
    load();
    String lost = start(rules, committed);
    load();

    assertThat(Lane.lostJobs(state, "d", rules)).containsExactly(state.runs().get(lost).requestKey);
    discard(lost);
    assertThat(view(rules).unpublished()).isEqualTo(committed);
    assertThat(Lane.isBehind(state, "d", committed)).isTrue();
    assertThat(Lane.view(state, "d", rules, committed).unpublished()).isNull();

    String successor = start(rules, view(rules).parent());
    assertThat(successor).isNotEqualTo(lost);
    assertThat(state.runs().get(successor).info().inputRuns()).containsExactly(committed);
    assertThat(Lane.isBehind(state, "d", successor)).isFalse();
  }

  @Test
  void nextRulesKeepTheirJobsAndWaitForTheLatest() {
    StandingOrder.Rules next = follow();
    String committed = commit(start(next, null));
    load();
    String later = start(next, committed);

    assertThat(Lane.lostJobs(state, "d", rules)).isEmpty();
    assertThat(view(rules).unpublished()).isNull();
    assertThat(view(next).unpublished()).isEqualTo(later);
  }

  private Lane.View view(StandingOrder.Rules of) {
    return Lane.view(state, "d", of, null);
  }

  private void load() {
    String id = UploadIds.of(state.datasets().sequence(), "x" + keys);
    DatasetTable.Upload upload = new DatasetTable.Upload(id, "d", "key" + keys++, "node");
    state.datasets().begin(upload, false, state.files());
    Batch batch = FakeBatches.of("s", 1, () -> new FileRef(id + ".1", 1, List.of("a")));
    new CommitBatch(upload, batch, 0, 0, null).apply(state);
  }

  private StandingOrder.Rules follow() {
    PlaceOrStop place = new PlaceOrStop("d", "scope", "key" + keys++, 0, "job file", 5, 90, null);
    long id = place.apply(state).rules();
    return state.orders().require("d", id).live(id).orElseThrow();
  }

  private String start(StandingOrder.Rules of, String parent) {
    return new StartRound("d", of.id(), view(of).nextNumber(), KINSHIP, parent, 0)
        .apply(state)
        .id();
  }

  private String logStep(String job) {
    new LogDecision(job, 0, "step", new byte[0], List.of()).apply(state);
    return job;
  }

  private String commit(String job) {
    new CommitRun(job, 0, Map.of(), List.of(), List.of(), new byte[0], RunFigures.NONE, 0)
        .apply(state);
    return job;
  }

  private void discard(String job) {
    new AbortRun(job, null, RunFigures.NONE, 0).apply(state);
    new DropRun(job).apply(state);
  }

  private void publish(String job, long number) {
    List<Reference> head = List.of(new Reference("head", new byte[0], List.of(), null));
    SwapReferences swap =
        new SwapReferences("swap" + number, state.files().named().position(), head, List.of());
    assertThat(new PublishRound("d", rules.id(), job, number, swap, List.of()).apply(state))
        .isTrue();
  }
}
