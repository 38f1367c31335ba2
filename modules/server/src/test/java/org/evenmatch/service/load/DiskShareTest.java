package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.service.load.UploadMeter.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five nodes, and three copies. */
class DiskShareTest extends DatasetsFixture {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;
  private static final ReadOptions LIB = ReadOptions.DEFAULT.withSource("lib");

  private DiskShare share;
  private DiskSpace disk = new DiskSpace(300 * MIB, 25 * MIB);

  @BeforeEach
  void addANode() {
    share = new DiskShare(cluster.add("e", "e:1", network.node("e:1")), () -> disk);
  }

  @Test
  void aLibraryHoldsNoMoreThanIsLeftForAll() {
    setFree(GIB);
    cluster.setFreeBytes("a", 8 * GIB);
    share.requireRoom(4 * GIB);
    assertThatThrownBy(() -> share.requireRoom(4 * GIB + 1))
        .hasMessageContaining("more than the 4096 MiB");
  }

  @Test
  void aNodeWithoutAFigureCountsLikeTheOthers() {
    setFree(0);
    share.requireRoom(6 * GIB);
    cluster.setFreeBytes("a", 3 * GIB);
    share.requireRoom(5 * GIB);
    refused(() -> share.requireRoom(6 * GIB));
  }

  @Test
  void anUploadBreaksOffBeforeItsEnd() throws IOException {
    load("lib", true, lines(0, 20_000, ",x"));
    setFree(share.heldBeside("lib", "d", false) / 2);
    Datasets.File big = file("a.csv", "id\n" + lines(0, 1_000_000, ""));

    refused(() -> datasets.load("d", library(), LIB, null, List.of(big).iterator(), null));

    assertThat(big.bytes().available()).isPositive();
  }

  @Test
  void theRepeatOfASavedLoadDoesNot() throws IOException {
    String text = "id\n" + lines(0, 50_000, "");
    BatchReceipt first =
        datasets.load("d", caller("saved").asLibrary(), LIB, null, csv(text), null);
    setFree(1);

    refused(() -> datasets.load("d", library(), LIB, null, csv(text), null));
    assertThat(datasets.load("d", caller("saved").asLibrary(), LIB, null, csv(text), null))
        .isEqualTo(first);
  }

  @Test
  void aRepeatSpoolsAtMostHalfOfTheRoomOnItsNode(@TempDir Path uploads) {
    UploadMeter repeat = begin(share, "lib", Kind.REPEAT);
    repeat.read(GIB);

    try (TemporaryFile spool = TemporaryFile.in(uploads, 0)) {
      spool.append(new byte[5 << 20], 0, 5 << 20);
      disk = new DiskSpace(disk.total(), 20 * MIB);
      repeat.read(MIB);
      spool.append(new byte[1 << 20], 0, 1 << 20);
      disk = new DiskSpace(disk.total(), 19 * MIB);
      refused(() -> repeat.read(MIB));
    }
    assertThat(TemporaryFile.bytesOfThisThread()).isZero();
  }

  @Test
  void theRepeatOfAZipIsChargedWithItsSpool(@TempDir Path uploads) throws IOException {
    ByteArrayOutputStream zip = new ByteArrayOutputStream();
    try (ZipOutputStream out = new ZipOutputStream(zip)) {
      out.setLevel(0);
      out.putNextEntry(new ZipEntry("a.csv"));
      out.write(("id\n" + lines(0, 200_000, "")).getBytes(StandardCharsets.UTF_8));
    }
    disk = new DiskSpace(disk.total(), 0);
    UploadMeter repeat = begin(share, "lib", Kind.REPEAT);
    Datasets.File file = new Datasets.File("a.zip", new ByteArrayInputStream(zip.toByteArray()));
    InputStream body = repeat.reading(List.of(file).iterator()).next().bytes();

    assertThatThrownBy(() -> RecordFiles.read("a.zip", body, LIB, uploads, _ -> {}))
        .hasStackTraceContaining("this library would hold");
  }

  @Test
  void aRepeatThatSpoolsNothingIsNotRefused() {
    UploadMeter repeat = begin(share, "lib", Kind.REPEAT);
    DiskSpace afterAnotherLoad = new DiskSpace(disk.total(), 16 * MIB);
    disk = afterAnotherLoad;

    assertThat(catchThrowable(() -> repeat.read(20 * MIB))).as("the refusal").isNull();
  }

  @Test
  void simultaneousUploadsHaveOneShare() {
    setFree(3 * MIB);
    try (UploadMeter one = begin(share, "lib", Kind.LOAD)) {
      one.read(4 * MIB);

      refused(() -> begin(share, "lib", Kind.DUMP).read(4 * MIB));
      begin(share, "other", Kind.LOAD).read(4 * MIB);
      one.read(MIB);
    }
    begin(share, "lib", Kind.LOAD).read(5 * MIB);
  }

  @Test
  void uploadsToTwoNodesHaveOneShare() {
    DiskShare second = new DiskShare(cluster.add("f", "f:1", network.node("f:1")), () -> disk);
    setFree(3 * MIB);
    cluster.setFreeBytes("f", 3 * MIB);
    try (UploadMeter first = begin(share, "lib", Kind.LOAD)) {
      first.read(4 * MIB);

      try (UploadMeter rival = begin(second, "lib", Kind.LOAD)) {
        refused(() -> rival.read(4 * MIB));
      }
      begin(second, "other", Kind.LOAD).read(4 * MIB);
    }
    begin(second, "lib", Kind.LOAD).read(4 * MIB);
  }

  @Test
  void whatAnUploadHasStoredIsNotFreeAlthoughTheFiguresLag() {
    setFree(6 * MIB);
    UploadMeter load = begin(share, "lib", Kind.LOAD);
    load.stored(5 * MIB);

    refused(() -> load.stored(MIB));
  }

  @Test
  void aDumpCountsWhatWasSavedDuringIt() throws IOException {
    setFree(3 * MIB);
    UploadMeter dump = share.meter("other", library(), "lib");
    dump.begin(Kind.DUMP);
    dump.read(5 * MIB);

    load("lib", true, lines(0, 100, ",x"));

    refused(dump::end);
  }

  @Test
  void aPackedDumpCountsAsItIsStored() throws IOException {
    // A value recurs within the reach of gzip, but is stored once in each of its columns.
    Random random = new Random(1);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (Writer out = new OutputStreamWriter(new GZIPOutputStream(packed), UTF_8)) {
      out.write(
          IntStream.range(0, 30)
              .mapToObj(n -> ",c" + n)
              .collect(Collectors.joining("", "id", "\n")));
      for (int id = 0; id < 5000; id++) {
        out.write(id + ("," + Long.toHexString(random.nextLong())).repeat(30) + "\n");
      }
    }
    setFree(packed.size());
    Datasets.File dump =
        new Datasets.File("a.csv.gz", new ByteArrayInputStream(packed.toByteArray()));

    refused(
        () ->
            datasets.load(
                "d", library(), LIB, Replacement.DEFAULT, List.of(dump).iterator(), null));
  }

  @Test
  void theRefusalsAdviceMakesRoom() throws IOException {
    load("lib", true, lines(0, 20_000, ",x"));
    setFree(share.heldBeside("lib", "d", false) / 2);
    assertThatThrownBy(() -> datasets.load("d", library(), LIB, null, csv("id\nnew\n"), null))
        .hasMessageContaining("a smaller dump");

    datasets.load("d", library(), LIB, Replacement.upTo(100), csv("id\n1\n"), null);
    datasets.load("d", library(), LIB, null, csv("id\nnew\n"), null);

    assertThat(current()).hasSize(2);
  }

  @Test
  void aLibraryOverItsShareCanOnlyShrink() throws IOException {
    load("lib", true, lines(0, 100, ",x"));
    setFree(1);

    refused(() -> delete(100, 200));
    refused(() -> delete(99, 200));
    refused(() -> datasets.load("d", library(), LIB, null, csv("id\nnew\n"), null));
    assertThat(current()).hasSize(100);

    delete(90, 110);
    refused(() -> delete(90, 100));
    datasets.load("d", library(), LIB, Replacement.upTo(100), csv("id\n1\n"), null);
    assertThat(current()).hasSize(1);
  }

  @Test
  void whatAnUndoKeepsCountsOnceAndOnlyInOtherDataSets() throws IOException {
    load("lib", true, lines(0, 2000, ",x"));
    long dump = share.heldBeside("lib", "d", false);
    assertThat(dump).isPositive();
    assertThat(share.heldBeside("lib", "d", true)).isZero();

    load("lib", true, "");

    assertThat(share.heldBeside("lib", "d", false)).isZero();
    assertThat(share.heldBeside("lib", "other", true)).isEqualTo(dump);
  }

  @Test
  void theTablesOfRenamingsCountWhileASnapshotKeepsThem() throws IOException {
    load("lib", true, "1,a\n2,b\n");
    cluster.read(
        state -> {
          state.datasets().pin("d", "published");
          return true;
        });
    swapByDump("x");
    long table = share.heldBeside("lib", "d", true);
    assertThat(table).isPositive();
    swapByDump("y");
    assertThat(share.heldBeside("lib", "d", true)).isEqualTo(2 * table);

    setFree(1);
    refused(() -> swapByDump("z"));
  }

  private void swapByDump(String value) throws IOException {
    // The last row finds no record, and makes it another table than the last dump's.
    String table = "old_id,new_id\n1,2\n2,1\n" + value + ",unused\n";
    List<Datasets.File> files =
        List.of(file("t.csv", table), file("a.csv", "id,v\n1,a\n2," + value));
    datasets.load("d", library(), LIB, Replacement.DEFAULT, true, files.iterator(), null);
  }

  private void delete(int from, int to) throws IOException {
    datasets.delete("d", library(), LIB, files("ids.txt", lines(from, to, "")));
  }

  private UploadMeter begin(DiskShare node, String source, Kind kind) {
    UploadMeter meter = node.meter("d", library(), source);
    meter.begin(kind);
    return meter;
  }

  private Caller library() {
    return caller("k" + keys++).asLibrary();
  }

  private void setFree(long bytes) {
    nodes.keySet().forEach(id -> cluster.setFreeBytes(id, bytes));
    cluster.setFreeBytes("e", bytes);
  }

  private static String lines(int from, int to, String rest) {
    return IntStream.range(from, to).mapToObj(id -> id + rest + "\n").collect(Collectors.joining());
  }

  private static void refused(ThrowingCallable change) {
    assertThatThrownBy(change).hasMessageContaining("this library would hold");
  }
}
