package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FakeBatches;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.batch.PinPosition;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class DatasetTableTest {
  private DatasetTable datasets = new DatasetTable();
  private FileTable files = new FileTable();

  @Test
  void oldUploadsLeaveNoEntryAndStayClosed() {
    Upload unopened = upload("unopened");
    Upload slow = begin("slow");
    Upload kept = begin("kept");
    commit(kept);
    Upload abandoned = begin("abandoned");
    datasets.abandon(abandoned.id(), files);
    assertThat(Wire.encode(files)).asString().contains(abandoned.id());

    passTheHorizon();

    assertThat(Wire.encode(files)).asString().doesNotContain(abandoned.id());
    for (Upload late : List.of(unopened, abandoned)) {
      datasets.begin(late, false, files);
      assertThatThrownBy(() -> commit(late)).hasMessageContaining("send it again");
      assertThat(files.isGarbage(late.id() + ".1")).isTrue();
    }
    datasets.abandon(kept.id(), files);
    assertThat(files.filesOf(kept.id())).hasSize(1);
    assertThat(files.isGarbage(slow.id() + ".1")).isFalse();
    commit(slow);
    assertThat(files.filesOf(slow.id())).hasSize(1);
  }

  @Test
  void theHorizonSparesRunsAndNewUploads() {
    passTheHorizon();

    for (String owner : List.of("a-1", "job-1", "load-1", upload("new").id())) {
      assertThat(files.isClosed(owner)).as(owner).isFalse();
    }
  }

  private void passTheHorizon() {
    for (long change = 0; change < DatasetTable.OPENING_CHANGES; change++) {
      datasets.drop("other", 0);
    }
    commit(begin("latest"));
    files = Wire.decode(Wire.encode(files), FileTable.class);
  }

  private Upload upload(String key) {
    return new Upload(UploadIds.of(datasets.sequence(), key), "d", key, "a");
  }

  private Upload begin(String key) {
    Upload upload = upload(key);
    datasets.begin(upload, false, files);
    return upload;
  }

  private void commit(Upload upload) {
    Batch batch = FakeBatches.of("s", 1, () -> new FileRef(upload.id() + ".1", 1, List.of("a")));
    new CommitBatch(upload, batch, 0, 0, null).apply(state());
  }

  private ClusterState state() {
    return new ClusterState(
        new ClusterState.Tables(
            new MemberTable(),
            files,
            datasets,
            new RunTable(),
            new RequestTable(),
            new CredentialTable(),
            new BackupTable(),
            new OrderTable()));
  }

  @Test
  void anOlderPinKnowsItsLastLoadWithoutTheOrderOfChanges() {
    commit(begin("first"));
    commit(begin("second"));
    long loaded = datasets.sequence();
    datasets.advance("other", null, loaded, false);
    datasets.pin("job-1", new DatasetTable.Pin("d", datasets.sequence(), null));
    ObjectNode stored = (ObjectNode) Wire.decode(Wire.encode(datasets), JsonNode.class);
    assertThat(stored.remove("order")).isNotNull();
    datasets = Wire.decode(Wire.encode(stored), DatasetTable.class);

    assertThat(new PinPosition("job-1").read(state()).lastChange()).isEqualTo(loaded);
  }

  @Test
  void anOlderPinTakesNoOtherDataSetsChangeForItsOwn() {
    ClusterState older = ClusterState.empty();
    older.datasets().advance("own", null, 0, false);
    older.datasets().advance("other", null, 1, false);
    older.datasets().pin("job-1", new DatasetTable.Pin("own", 2, null));

    assertThat(new PinPosition("job-1").read(older).lastChange()).isOne();
  }
}
