package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.junit.jupiter.api.Test;

/** Which data sets a credential gets if its operator names none. */
class CredentialDatasetsTest {
  private final LockedState state = new LockedState();
  private int format = 8;

  @Test
  void aNewLibraryGetsTheOnlyDataSetAndIsRefusedAmongSeveral() {
    create("catalog", "old");
    add("new");
    create("staff", "office");
    add("old");

    assertThat(allowed("new")).containsExactly("catalog");
    assertThat(allowed("old")).containsExactly("catalog");
    assertThat(add("late").refusal()).contains("--dataset");
  }

  @Test
  void oneFromBeforeTheFirstDataSetGetsThatForGood() {
    add("early");
    assertThat(allowed("early")).isNull();
    create("catalog", "old");
    create("staff", "early");
    log(new DropDatasetOnce("catalog", "drop"));

    assertThat(allowed("early")).containsExactly("catalog");
  }

  @Test
  void oneOfAnEarlierFormatIsBoundBeforeTheFirstCommandOfThisOne() {
    format = 7;
    Stream.of("old", "unused").forEach(it -> log(new ChangeCredentials(it, it, it, false)));
    create("catalog", "old");
    create("staff", "office");
    assertThat(allowed("old")).isNull();
    format = 8;
    log(new DropDatasetOnce("catalog", "drop"));

    assertThat(allowed("old")).containsExactly("catalog");
    assertThat(allowed("unused")).isEmpty();
  }

  private void create(String dataset, String source) {
    long position = state.read(now -> now.datasets().sequence());
    Upload upload = new Upload(UploadIds.of(position, dataset), dataset, dataset, "a");
    log(new BeginUpload(upload, source, false));
    Batch batch = new BatchWriter(new MemoryFiles(), Path.of("unused"), 1).finish(source, false);
    log(new CommitBatch(upload, batch, 0, 0, null));
  }

  private ChangeCredentials.Answer add(String source) {
    return log(new ChangeCredentials(source, source, source, false, List.of()));
  }

  private <R> R log(Command<R> command) {
    byte[] entry = Wire.encode(new LockedState.Entry(format, List.of(Wire.encode(command)), null));
    return state.apply(entry, true).getFirst().open(command.answerType());
  }

  private List<String> allowed(String source) {
    return state.read(now -> now.credentials().find(source, null)).getFirst().datasets();
  }
}
