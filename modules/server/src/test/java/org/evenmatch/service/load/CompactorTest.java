package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.legacy.DropDataset;
import org.evenmatch.metadata.run.AbortRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactorTest implements Leadership {
  private final Compactor compactor = new Compactor(this);
  private CompactionFixture fixture;

  @BeforeEach
  void start(@TempDir Path scratch) {
    fixture = new CompactionFixture(scratch);
    load(2);
  }

  @Test
  void waitsForAPauseAndGivesWayToAJob() {
    String job = fixture.startJob();
    plans(3);
    assertThat(compacting()).isFalse();

    fixture.commitJob(job);
    plans(1);
    assertThat(compacting()).isTrue();

    fixture.startJob();
    compactor.step();
    assertThat(compacting()).isFalse();
  }

  @Test
  void waitsAfterAForcedStartUntilAUserChangesSomething() {
    read(
        state -> {
          state.resume(new Ancestry(List.of(), Ancestry.forcedAfter(1, 1)));
          return true;
        });
    plans(3);
    assertThat(compacting()).isFalse();

    load(1);
    plans(3);
    assertThat(compacting()).isTrue();
  }

  @Test
  void afterGivingWayItWaitsForALongerPauseAndThenStays() {
    plans(3);
    String job = fixture.startJob();
    compactor.step();
    for (int again = 0; again < 3; again++) {
      plans(1);
      fixture.commitJob(job);
      plans(3);
      assertThat(compacting()).isFalse();
      job = fixture.startJob();
    }
    plans(1);
    fixture.commitJob(job);
    plans(6);
    fixture.startJob();
    plans(1);
    assertThat(compacting()).isTrue();
  }

  @Test
  void anOverdueCompactionRunsBesideAJobAndTheNextLeaderFinishesIt() {
    load(4);
    fixture.startJob();
    plans(2);
    assertThat(compacting()).isTrue();

    fixture.runCompaction(100);
    new Compactor(this).step();
    assertThat(compacting()).isFalse();
    assertThat(fixture.current().batches()).hasSize(1);
  }

  @Test
  void aDropFreesTheFilesAtOnceAndEndsTheCompaction() {
    plans(2);
    assertThat(compacting()).isTrue();

    new DropDataset(CompactionFixture.DATASET, Long.MAX_VALUE).apply(fixture.state());
    assertThat(fixture.storedFiles()).isZero();
    compactor.step();
    assertThat(compacting()).isFalse();
  }

  @Test
  void aFailedCompactionIsTriedAgainLater() {
    plans(2);
    new AbortRun("compaction-1", "the disks are full", RunFigures.NONE, 0).apply(fixture.state());
    plans(10);
    assertThat(compacting()).isFalse();

    plans(100);
    assertThat(compacting()).isTrue();
  }

  private void load(int batches) {
    for (int batch = 0; batch < batches; batch++) {
      fixture.load(null, false, List.of(new Row("a", "v" + batch)));
    }
  }

  private void plans(int count) {
    for (int round = 0; round < count * Compactor.ROUNDS_BETWEEN_PLANS; round++) {
      compactor.step();
    }
  }

  private boolean compacting() {
    return Compactions.open(fixture.state()).isPresent();
  }

  @Override
  public <R> CompletableFuture<R> propose(Command<R> command) {
    return CompletableFuture.completedFuture(command.apply(fixture.state()));
  }

  @Override
  public <R> R read(Function<ClusterState, R> reader) {
    return reader.apply(fixture.state());
  }

  @Override
  public void onChange(Runnable listener) {}
}
