package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies whose reads fail, for a while or for good. */
class ReadErrorsTest {
  private static final byte[] CONTENT = bytes(40_000);

  @TempDir Path root;
  private StoreFixture fixture;
  private FileRef file;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 3, false);
    fixture.auditAll();
    file = fixture.adopt(fixture.save("n0", CONTENT));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void passingErrorsOnAllDisksLoseNothing() throws IOException {
    fixture.adopt(fixture.save("n0", bytes(9)));
    failAll();
    tryFor(ReadErrors.LIMIT.minusSeconds(1));
    assertNotLost();
    assertThat(fixture.store("n0").withoutLost(List.of(file))).containsExactly(file);

    mendAll();
    assertThat(fixture.store("n0").read(file)).isEqualTo(CONTENT);
    repairAll();
    failAll();
    tryFor(ReadErrors.LIMIT.minusSeconds(1));
    assertNotLost();
  }

  @Test
  void aCopyThatCannotBeReadIsReplacedFromASoundOne() throws IOException {
    fail(fixture.path("n1", file));
    assertThat(fixture.store("n1").read(file)).isEqualTo(CONTENT);
    repairAll();
    assertThat(fixture.goodCopies(file)).hasSize(3);
  }

  @Test
  void lastingErrorsCountAsDamageForAsLongAsTheyLast() throws IOException {
    fixture.adopt(fixture.save("n0", bytes(9)));
    failAll();
    tryFor(ReadErrors.LIMIT.plusSeconds(1));
    assertLost();

    mendAll();
    fixture.auditAll();
    assertThat(fixture.holders(file)).hasSize(3);
    failAll();
    assertNotLost();
  }

  @Test
  void aRestartedNodeFindsOutAgainAboutACopyThatItHasGivenUp() throws IOException {
    fixture.adopt(fixture.save("n0", bytes(9)));
    failAll();
    tryFor(ReadErrors.LIMIT.plusSeconds(1));
    file.holders().forEach(fixture::start);
    tryFor(ReadErrors.LIMIT.plusSeconds(1));
    assertLost();
  }

  @Test
  void disksThatReadNothingGetLonger() throws IOException {
    failAll();
    tryFor(ReadErrors.LIMIT.multipliedBy(ReadErrors.DISK_FACTOR).minusSeconds(1));
    assertNotLost();
    tryFor(Duration.ofSeconds(2));
    assertLost();
  }

  @Test
  void neitherAPauseNorAFailingDiskCountsAgainstACopy() throws IOException {
    fixture.adopt(fixture.save("n0", bytes(9)));
    failAll();
    repairAll();
    fixture.clock.addAndGet(Duration.ofDays(1).toNanos());
    tryFor(Duration.ofSeconds(2));
    assertNotLost();

    file.holders().forEach(node -> fixture.cluster.setDiskFails(node, true));
    tryFor(ReadErrors.LIMIT.plusSeconds(1));
    file.holders().forEach(node -> fixture.cluster.setDiskFails(node, false));
    repairAll();
    assertNotLost();
  }

  @Test
  void aNodeThatCannotListItsCopiesNeitherStrikesThemNorVouchesForThem() throws IOException {
    Path folder = fixture.path("n1", file).getParent();
    fixture.start("n1");
    fail(folder);
    fixture.auditAll();
    assertThat(fixture.holders(file)).hasSize(3);
    assertThat(fixture.store("n0").survival().shortFiles()).isEqualTo(1);

    mend(folder);
    fixture.auditAll();
    assertThat(fixture.store("n0").survival().shortFiles()).isZero();
  }

  private void assertNotLost() {
    assertReadFails(Failure.Kind.NOT_NOW);
    assertThat(fixture.store("n0").check(List.of(file)).anyDestroyed()).isFalse();
    assertThat(fixture.holders(file)).hasSize(3);
  }

  private void assertLost() {
    assertReadFails(Failure.Kind.DAMAGED);
    assertThat(fixture.holders(file)).isEmpty();
  }

  private void assertReadFails(Failure.Kind kind) {
    assertThatThrownBy(() -> fixture.store("n0").read(file))
        .hasFieldOrPropertyWithValue("kind", kind)
        .hasMessageContaining(file.name());
  }

  /** Plays the holders' background work, once a second. */
  private void tryFor(Duration time) {
    repairAll();
    for (int second = 0; second < time.toSeconds(); second++) {
      fixture.clock.addAndGet(Duration.ofSeconds(1).toNanos());
      repairAll();
    }
  }

  private void repairAll() {
    file.holders().forEach(node -> fixture.store(node).replicas().repair(List.of(file.name())));
  }

  private void failAll() throws IOException {
    for (String node : file.holders()) {
      fail(fixture.path(node, file));
    }
  }

  private void mendAll() throws IOException {
    for (String node : file.holders()) {
      mend(fixture.path(node, file));
    }
  }

  /** A link to itself is listed, and every other call on it fails. */
  private static void fail(Path path) throws IOException {
    Files.move(path, aside(path));
    Files.createSymbolicLink(path, path);
  }

  private static void mend(Path path) throws IOException {
    Files.delete(path);
    Files.move(aside(path), path);
  }

  private static Path aside(Path path) {
    return path.getParent().resolveSibling(path.getFileName() + "-aside");
  }
}
