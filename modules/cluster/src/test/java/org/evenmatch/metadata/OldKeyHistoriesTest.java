package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.UndoBatch;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads a state that release 0.5.0 encoded. In it, each kind of request has forgotten a key that
 * starts with "old", and answers the key "k" or "refused". The job under "k" is dropped, and the
 * one under "live" is not.
 */
class OldKeyHistoriesTest {
  private static final long FINGERPRINT = 0x1234_5679_9abc_def0L;
  private static final byte[] JOB = {1, 2, 3};
  private static final byte[] REFUSED_JOB = {4};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKeyKeepsItsAnswer(boolean storedAgain) throws IOException {
    ClusterState state = open(storedAgain);
    long sequence = state.datasets().sequence();

    BatchReceipt receipt = new BeginUpload(upload("k"), "s", false).apply(state).earlier();
    assertThat(receipt.rejected()).isEqualTo(7);
    assertThat(receipt.isOf(BatchFingerprint.of(0x9abc_def0, 0x1234_567a), null)).isTrue();
    assertThat(receipt.isOf(BatchFingerprint.ofNumber(FINGERPRINT + 1), null)).isFalse();
    assertThat(once(state, new UndoBatch("d", "a/b", "k")).orThrow().source()).isEqualTo("a/b");
    assertThat(once(state, new DropDatasetOnce("d", "k"))).isFalse();
    for (Map.Entry<String, String> job : Map.of("k", "job-1", "live", "job-2").entrySet()) {
      RequestedRun answer = once(state, start(job.getKey(), JOB));
      assertThat(answer.id()).isEqualTo(job.getValue());
      assertThat(answer.isOf(JOB)).isTrue();
    }
    new AbortRun("job-2", null, RunFigures.NONE, 0).apply(state);
    new DropRun("job-2").apply(state);
    assertThat(once(state, start("live", JOB)).isOf(JOB)).isTrue();

    assertThatThrownBy(() -> BatchKeys.check(state, staged("refused")))
        .hasMessageEndingWith("too few records");
    assertThatThrownBy(() -> once(state, start("refused", REFUSED_JOB)))
        .hasMessageEndingWith("no such field");
    assertThatThrownBy(() -> once(state, new UndoBatch("d", "s", "k")))
        .hasMessageContaining("another source");
    assertThat(state.datasets().sequence()).isEqualTo(sequence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyForgottenKeyStaysRefused(boolean storedAgain) throws IOException {
    ClusterState state = open(storedAgain);

    for (ThrowingCallable repeat :
        List.<ThrowingCallable>of(
            () -> BatchKeys.check(state, staged("old")),
            () -> BatchKeys.check(state, staged("old-refused")),
            () -> once(state, new UndoBatch("d", "s", "old")),
            () -> once(state, new DropDatasetOnce("d", "old")),
            () -> once(state, start("old", JOB)),
            () -> once(state, start("old-refused", REFUSED_JOB)))) {
      assertThatThrownBy(repeat).hasMessageContaining("long ago");
    }
    assertThat(BatchKeys.isNew(state, staged("new"))).isTrue();
  }

  private static ClusterState open(boolean storedAgain) throws IOException {
    try (InputStream in = OldKeyHistoriesTest.class.getResourceAsStream("keys-5.cbor.zst")) {
      ClusterState state = Wire.decode(in.readAllBytes(), ClusterState.class);
      return storedAgain ? Wire.decode(Wire.encode(state), ClusterState.class) : state;
    }
  }

  private static <R> R once(ClusterState state, KeyedCommand<R> command) {
    return new UnlessKeyUsed<>(command).apply(state);
  }

  private static StartOnce start(String key, byte[] file) {
    return new StartOnce(new StartRun(key, "job", "d", false, file, 0));
  }

  private static Upload upload(String key) {
    return new Upload(UploadIds.of(0, "again"), "d", key, "a");
  }

  private static StagedBatch staged(String key) {
    Batch empty = new Batch("s", false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    return new StagedBatch(upload(key), empty, false, 100, 0, FINGERPRINT, List.of());
  }
}
