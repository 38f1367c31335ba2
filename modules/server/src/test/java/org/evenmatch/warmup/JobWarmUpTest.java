package org.evenmatch.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.task.RunEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class JobWarmUpTest {
  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSONL", "PARQUET"})
  void aPretendLoadReadsEveryRecord(Format format, @TempDir Path folder) {
    RecordChunk records = WarmUpRecords.make(300, 1);
    Batch batch = LoadWarmUp.run(records, format, folder);
    assertThat(batch.rows()).isEqualTo(3 * records.rows());
    assertThat(batch.displaced()).isEqualTo(records.rows());
  }

  @Test
  void scoresTilesAndLeavesNothingBehind(@TempDir Path scratch) {
    PartitionStore partitions = new PartitionStore("a", scratch, 2 << 20);

    LocalRunner.Finished job =
        new JobWarmUp(partitions, scratch, 8, () -> true).onSmallRecords(2000, 1).first();
    assertThat(job.comparisons().values().stream().mapToLong(Long::longValue).sum())
        .isGreaterThan(2_000_000);
    assertThat(partitions.heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void largeRecordsTakeTheStagesOfKeysThatGoFirst(int seed, @TempDir Path scratch) {
    PartitionStore partitions = new PartitionStore("a", scratch, 2 << 20);
    JobWarmUp.Played played =
        new JobWarmUp(partitions, scratch, 4, () -> true).onLargeRecords(700, seed);

    assertThat(played.first().timeline())
        .map(RunEvent::text)
        .contains("gather", "tiles", "late-entries", "light-early");
    assertThat(played.later().timeline())
        .map(RunEvent::text)
        .contains("change-look-up", "change-stored-retire", "change-stored-tiles", "write-mask");
    assertThat(partitions.heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void theMarcRecordsOfEveryRoundAreReadable(@TempDir Path scratch) throws IOException {
    for (int round = 1; round <= WarmUpScheduler.ROUNDS; round++) {
      AtomicInteger rows = new AtomicInteger();
      RecordFiles.read(
          "round.mrc",
          new ByteArrayInputStream(WarmUpMarc.make(WarmUpScheduler.MARC_BLOCK, round)),
          ReadOptions.DEFAULT.withSource("s"),
          scratch,
          chunk -> rows.addAndGet(chunk.rows()));
      assertThat(rows).hasValueGreaterThan(4 * WarmUpScheduler.MARC_BLOCK);
    }
  }

  @Test
  void givesWayToRealWorkAtAnyPoint(@TempDir Path scratch) {
    PartitionStore partitions = new PartitionStore("a", scratch, 2 << 20);
    for (int steps = 0; steps < 12; steps++) {
      AtomicInteger left = new AtomicInteger(steps);
      assertThatThrownBy(
              () ->
                  new JobWarmUp(partitions, scratch, 4, () -> left.getAndDecrement() > 0)
                      .onSmallRecords(150, 0))
          .isInstanceOf(Failure.class)
          .hasMessageContaining("real work");
    }
    assertThat(partitions.heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void aFailedCheckIsLoggedAsAnErrorAndGivingWayIsNot() {
    Logger logger = (Logger) LoggerFactory.getLogger(WarmUpScheduler.class);
    ListAppender<ILoggingEvent> log = new ListAppender<>();
    log.start();
    logger.addAppender(log);
    try {
      for (Failure.Kind kind : List.of(Failure.Kind.NOT_NOW, Failure.Kind.INTERNAL)) {
        WarmUpScheduler.attempt(
            () -> {
              throw new Failure(kind, kind.name());
            });
      }
    } finally {
      logger.detachAppender(log);
    }
    assertThat(log.list)
        .filteredOn(event -> event.getLevel().equals(Level.ERROR))
        .map(event -> event.getThrowableProxy().getMessage())
        .containsExactly("INTERNAL");
  }
}
