package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.evenmatch.service.RequestFingerprint.PLAIN;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.input.BrokenInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.DatasetPosition;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.RefuseBatch;
import org.evenmatch.metadata.batch.UndoBatch;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Jobs;
import org.junit.jupiter.api.Test;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** A key binds its whole request, and all attempts under it get one outcome. */
class KeysTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");
  private static final String JOB = "{dataset: d, blocking: [[v]]}";

  @Test
  void aKeyIsRefusedWithAnotherFileNameOrLimit() throws IOException {
    BatchReceipt first = replace("k", 100, "branch=north/a.csv", rows(0, 3));

    assertThatThrownBy(() -> replace("k", 100, "branch=south/a.csv", rows(0, 3)))
        .hasMessageContaining("other files or options");
    assertThatThrownBy(() -> replace("k", 0, "branch=north/a.csv", rows(0, 3)))
        .hasMessageContaining("other files or options");
    assertThat(replace("k", 100, "branch=north/a.csv", rows(0, 3))).isEqualTo(first);
  }

  @Test
  void theKeyOfADroppedJobIsRefusedWithAnotherJobFile() throws IOException {
    load("s", false, "1,a\n");
    Cluster node = cluster.add("e");
    RunClient runs = new RunClient(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    String job = jobs.submit("k", PLAIN, JOB, false);
    runs.drop(runs.cancel(job).id());
    cluster.setLeader("c");

    assertThatThrownBy(() -> jobs.submit("k", PLAIN, "garbage", false))
        .hasMessageContaining("another job file");
    assertThat(jobs.submit("k", PLAIN, JOB, false)).isEqualTo(job);
  }

  @Test
  void aKeyUndoesOneSource() throws IOException {
    load("x", false, "1,a\n");
    load("y", false, "1,b\n");
    datasets.undo("d", "x", caller("k"));

    assertThatThrownBy(() -> datasets.undo("d", "y", caller("k")))
        .hasMessageContaining("another source");
    assertThat(current()).isEqualTo(Map.of("y:1", "b"));
  }

  @Test
  void aRepeatedUndoOrDropIsNotOvertakenByItself() throws IOException {
    load("s", false, "1,a\n");
    Caller undo = new Caller("k", datasets.position());
    assertThat(datasets.undo("d", "s", undo)).isEqualTo(datasets.undo("d", "s", undo));

    Caller drop = new Caller("k", datasets.position());
    datasets.drop("d", drop);
    load("s", false, "1,b\n");
    datasets.drop("d", drop);
    assertThat(current()).isEqualTo(Map.of("s:1", "b"));
  }

  @Test
  void aRepeatGetsTheReceiptOfAnAttemptThatLandedWhileItWasRead() throws IOException {
    load("s", false, rows(0, 100));
    Iterator<Datasets.File> slow =
        IntStream.of(0)
            .mapToObj(
                _ -> {
                  try {
                    replace("dump", 10, "a.csv", rows(5, 100));
                    load("s", false, rows(1000, 1050));
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                  return file("a.csv", "id,v\n" + rows(5, 100));
                })
            .iterator();

    assertThat(
            nodes
                .get("c")
                .load("d", caller("dump"), SOURCE, Replacement.DEFAULT, slow, null)
                .removed())
        .isEqualTo(5);
    assertThat(current()).hasSize(145);
  }

  @Test
  void aRefusedBatchIsNeverSavedUnderItsKey() throws IOException {
    load("s", false, rows(0, 100));
    assertThatThrownBy(() -> replace("dump.0", 10, "a.csv", rows(0, 50)))
        .hasMessageContaining("nothing was changed");
    load("s", true, rows(0, 51));
    cluster.setLeader("c");

    assertThatThrownBy(() -> replace("dump.0", 10, "a.csv", rows(0, 50)))
        .hasMessageContaining("take a new key");
    assertThat(
            datasets
                .loadBundle(
                    "d",
                    caller("dump"),
                    ReadOptions.DEFAULT,
                    Replacement.DEFAULT,
                    csv("id,v\n" + rows(0, 50)),
                    () -> "s")
                .receipts())
        .isEmpty();
    assertThat(current()).hasSize(51);
    assertThat(replace("new", 20, "a.csv", rows(0, 50)).held()).isOne();
  }

  @Test
  void aRefusedKeyTakesNoOtherFileOrLimitAndKeepsItsFirstReason() throws IOException {
    load("s", false, rows(0, 100));
    String first = catchThrowable(() -> replace("k", 10, "a.csv", rows(0, 50))).getMessage();
    assertThatThrownBy(() -> replace("k", 10, "a.csv", rows(0, 50))).hasMessage(first);
    load("s", false, rows(100, 130));

    assertThatThrownBy(() -> replace("k", 10, "a.csv", rows(0, 50))).hasMessageEndingWith(first);
    assertThatThrownBy(() -> replace("k", 100, "a.csv", rows(0, 50))).hasMessageEndingWith(first);
    assertThatThrownBy(() -> replace("k", 10, "b.csv", rows(0, 129))).hasMessageEndingWith(first);
    assertThat(current()).hasSize(130);
  }

  @Test
  void anUnreadableFileUsesUpItsKeyAndABrokenConnectionDoesNot() throws IOException {
    assertThatThrownBy(() -> replace("bad", 10, "a.csv", "1,a,b\n")).isInstanceOf(Failure.class);
    assertThatThrownBy(() -> replace("bad", 10, "a.csv", "1,a\n"))
        .hasMessageContaining("take a new key");

    byte[] packed = xz(1 << 16);
    InputStream cut =
        new SequenceInputStream(
            new ByteArrayInputStream(packed, 0, packed.length / 2),
            new BrokenInputStream(() -> new EOFException("cut")));
    assertThat(catchThrowable(() -> loadXz(datasets, cut))).isNotNull();
    assertThat(loadXz(datasets, new ByteArrayInputStream(packed)).added()).isEqualTo(100);
  }

  @Test
  void aRefusedKeyStartsNoOtherJobFile() throws IOException {
    load("s", false, "1,a\n");
    Cluster node = cluster.add("e");
    RunClient runs = new RunClient(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    String first = catchThrowable(() -> jobs.submit("k", PLAIN, "garbage", false)).getMessage();

    assertThatThrownBy(() -> jobs.submit("k", PLAIN, JOB, false)).hasMessageEndingWith(first);
    assertThat(runs.list()).isEmpty();
  }

  @Test
  void aNodeThatCannotReadASavedFileStillGivesItsReceipt() throws IOException {
    BatchReceipt saved = loadXz(datasets, new ByteArrayInputStream(xz(1 << 16)));
    Upload upload = new Upload("late", "d", "xz", "a");
    BatchConfirmer confirmer = new BatchConfirmer(cluster.add("e"), null, null, refs -> refs, null);

    for (boolean same : List.of(true, false)) {
      WatchedFiles input =
          new WatchedFiles(
              List.of(
                      new Datasets.File(
                          "a.csv.xz", new ByteArrayInputStream(xz(same ? 1 << 16 : 1 << 17))))
                  .iterator());
      Fingerprint begun = new Fingerprint(PLAIN, SOURCE, null);
      assertThat(begun.adding(input.next()).readNBytes(20)).hasSize(20);
      var refused = new BatchRequest.Refused(Failure.badInput("over this node's limit"), begun);
      if (same) {
        assertThat(confirmer.settle(upload, refused, input, true)).isEqualTo(saved);
      } else {
        assertThatThrownBy(() -> confirmer.settle(upload, refused, input, true))
            .hasMessageContaining("other files");
      }
    }
  }

  private static BatchReceipt loadXz(Datasets node, InputStream bytes) throws IOException {
    return node.load(
        "d",
        caller("xz"),
        SOURCE,
        null,
        List.of(new Datasets.File("a.csv.xz", bytes)).iterator(),
        null);
  }

  private static byte[] xz(int dictionary) throws IOException {
    LZMA2Options options = new LZMA2Options(0);
    options.setDictSize(dictionary);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new XZOutputStream(packed, options)) {
      out.write(("id,v\n" + rows(0, 100)).getBytes(StandardCharsets.UTF_8));
    }
    return packed.toByteArray();
  }

  @Test
  void aRepeatOlderThanTheRememberedKeysIsNotApplied() throws IOException {
    load("s", false, "1,a\n");
    datasets.drop("d", caller("old"));
    replace("old", 100, "a.csv", "1,old\n");
    datasets.undo("d", "s", caller("old"));
    Cluster node = cluster.add("e");
    RunClient runs = new RunClient(node);
    Jobs jobs = new Jobs(node, runs, files, new CommittedJobs(node.metadata(), runs, files));
    runs.drop(runs.cancel(jobs.submit("old", PLAIN, JOB, false)).id());
    useKeysOfEachKind(50_000);
    load("s", true, "1,new\n");
    cluster.setLeader("c");

    assertThatThrownBy(() -> replace("old", 100, "a.csv", "1,old\n"))
        .hasMessageContaining("long ago");
    assertThatThrownBy(() -> datasets.undo("d", "s", caller("old")))
        .hasMessageContaining("long ago");
    assertThatThrownBy(() -> datasets.drop("d", caller("old"))).hasMessageContaining("long ago");
    assertThatThrownBy(() -> jobs.submit("old", PLAIN, JOB, false))
        .hasMessageContaining("long ago");
    assertThat(current()).isEqualTo(Map.of("s:1", "new"));
  }

  @Test
  void aRefusalOlderThanTheRememberedOnesStands() throws IOException {
    load("s", false, rows(0, 100));
    assertThatThrownBy(() -> replace("cut", 10, "a.csv", rows(0, 50)))
        .hasMessageContaining("--max-shrink");
    cluster.read(
        state -> {
          for (int i = 0; i < 50_000; i++) {
            Upload other = new Upload("refused", "other", "k" + i, "a");
            new RefuseBatch(other, null, "refused", Failure.Kind.BAD_INPUT).apply(state);
          }
          return true;
        });
    replace("newer", 100, "a.csv", rows(0, 51));

    assertThatThrownBy(() -> replace("cut", 10, "a.csv", rows(0, 50)))
        .hasMessageContaining("long ago");
    assertThat(current()).hasSize(51);
  }

  private void useKeysOfEachKind(int count) {
    Batch empty = new Batch("s", false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    cluster.read(
        state -> {
          for (int i = 0; i < count; i++) {
            String key = "other" + i;
            Upload upload =
                new Upload(UploadIds.of(new DatasetPosition().read(state), "x"), "e", key, "a");
            new BeginUpload(upload, null, false).apply(state);
            new CommitBatch(upload, empty, 0, 0, null).apply(state);
            String job =
                new StartOnce(new StartRun(key, "job", "e", false, new byte[0], 0))
                    .apply(state)
                    .id();
            new AbortRun(job, null, RunFigures.NONE, 0).apply(state);
            new DropRun(job).apply(state);
            new UndoBatch("e", "s", key).apply(state);
            new DropDatasetOnce("e", key).apply(state);
          }
          return true;
        });
  }

  private BatchReceipt replace(String key, double maxShrink, String name, String rows)
      throws IOException {
    Iterator<Datasets.File> input = List.of(file(name, "id,v\n" + rows)).iterator();
    return datasets.load("d", caller(key), SOURCE, Replacement.upTo(maxShrink), input, null);
  }

  private static String rows(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> i + ",v\n").collect(Collectors.joining());
  }
}
