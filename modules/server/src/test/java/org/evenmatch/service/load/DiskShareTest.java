package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.input.NullInputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes, and three copies. */
class DiskShareTest extends DatasetsFixture {
  private static final long GIB = 1 << 30;
  private static final ReadOptions LIB = ReadOptions.DEFAULT.withSource("lib");

  private DiskShare share;

  @BeforeEach
  void addANode() {
    share = new DiskShare(cluster.add("e", "e:1", network.node("e:1")));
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
  void anUploadBreaksOffBeforeItsEnd() {
    setFree(3 * GIB);
    InputStream body = share.bound(new NullInputStream(GIB), () -> OptionalLong.of(5 * GIB));
    refused(() -> body.readNBytes(1 << 20));
  }

  @Test
  void theRepeatOfASavedLoadDoesNot() throws IOException {
    datasets.load("d", caller("saved").asLibrary(), LIB, null, csv("id\n1\n"), null);
    setFree(1);

    refused(() -> upload("new", 1 << 20).readAllBytes());
    assertThat(upload("saved", 1 << 20).readAllBytes()).hasSize(1 << 20);
  }

  @Test
  @KnownIssue(value = "simultaneous uploads do not count each other", failsAt = "the refusal")
  void simultaneousUploadsHaveOneShare() throws IOException {
    setFree(3 << 20);
    assertThat(upload("one", GIB).readNBytes(4 << 20)).isNotEmpty();

    assertThat(catchThrowable(() -> upload("other", GIB).readNBytes(4 << 20)))
        .as("the refusal")
        .isNotNull();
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

  private void delete(int from, int to) throws IOException {
    datasets.delete("d", library(), LIB, files("ids.txt", lines(from, to, "")));
  }

  private InputStream upload(String key, long bytes) {
    return share.bound(
        new NullInputStream(bytes), () -> share.heldBesideLoad("lib", "d", false, key));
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
