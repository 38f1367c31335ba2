package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.metadata.batch.ConfirmGroup;
import org.junit.jupiter.api.Test;

class DatedKeysTest {
  private ClusterState state = ClusterState.empty();
  private int uploads;

  @Test
  void aKeyTooOldToKnowIsRefusedAndTheStateStopsGrowing() {
    String key = datedNow("k");
    String unsent = datedNow("unsent");
    BatchReceipt receipt = confirm(begin(key, "s"), "s");
    assertThat(new BeginUpload(upload(key), "s", false).apply(state).earlier()).isEqualTo(receipt);

    answerMore(receipt, 0);
    int size = Wire.encode(state).length;
    answerMore(receipt, 1);
    assertThat(Wire.encode(state).length).isLessThan(size + 10_000);
    state = Wire.decode(Wire.encode(state), ClusterState.class);

    assertThatThrownBy(() -> begin(key, "s")).hasMessageContaining("too old");
    assertThat(ConfirmGroup.mayBeAdded(state, staged(upload(key), "s"))).isFalse();
    assertThat(confirm(begin(unsent, "quiet"), "quiet")).isNotNull();
    assertThat(confirm(begin(datedNow("new"), "s"), "s")).isNotNull();
  }

  @Test
  void aRepeatThatOutlastsItsAnswerIsNotAppliedAgain() {
    String key = datedNow("k");
    Upload slow = begin(key, "s");
    answerMore(confirm(begin(key, "s"), "s"), 0);

    assertThatThrownBy(() -> confirm(slow, "s")).hasMessageContaining("no longer kept");
  }

  private void answerMore(BatchReceipt receipt, int round) {
    for (int n = 0; n < 50_001; n++) {
      state.requests().rememberFor("s", RequestKind.BATCH, round + " " + n, receipt, 0L);
    }
  }

  private String datedNow(String key) {
    return BatchKeys.dated(key, state.datasets().sequence());
  }

  private Upload upload(String key) {
    return new Upload(UploadIds.of(state.datasets().sequence(), "u" + uploads++), "d", key, "a");
  }

  private Upload begin(String key, String source) {
    Upload upload = upload(key);
    new BeginUpload(upload, source, false).apply(state);
    return upload;
  }

  private BatchReceipt confirm(Upload upload, String source) {
    BatchInfo info = new BatchInfo(0, List.of(), null, null);
    return new ConfirmBatch(staged(upload, source), null, info, 0, false).apply(state).receipt();
  }

  private static StagedBatch staged(Upload upload, String source) {
    Batch batch = new Batch(source, false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    return new StagedBatch(upload, batch, false, 100, 0, 1L << 32, List.of());
  }
}
