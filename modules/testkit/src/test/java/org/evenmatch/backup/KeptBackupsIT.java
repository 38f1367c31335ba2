package org.evenmatch.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.evenmatch.base.Failure;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.evenmatch.storage.FolderStore;
import org.evenmatch.storage.ObjectStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No good backup goes for a bad one, or for one that may still be withdrawn. */
final class KeptBackupsIT {
  private static final BackupManifest.File OLD = new BackupManifest.File("job-0.old", 1, 0, null);

  @TempDir private static Path scratch;
  private static TestCluster cluster;
  private static Client client;

  @TempDir private Path place;
  private IOConsumer<String> afterWrite = _ -> {};
  private IOConsumer<String> beforeListing = _ -> {};

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(scratch, 1);
    client = cluster.connect("cluster.yaml");
    Path rows = Files.writeString(scratch.resolve("rows.csv"), "id,title\n1,one\n");
    cluster.run("load", "d", rows.toString(), "--source", "s").ok();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "missing file", "damaged file", "manifest"})
  void oneThatWouldNotRestoreIsNamedAndNotCounted(String flaw) throws IOException {
    long good = backUp(2).manifest().number();
    BackupManifest bad = backUp(2).manifest();
    if (flaw.equals("state")) {
      bad.state()[bad.state().length / 2] ^= 1;
      save(bad);
      assertThatThrownBy(() -> new BackupReader(store(), null)).hasMessageContaining("is damaged");
    } else if (flaw.equals("manifest")) {
      Files.writeString(manifest(bad), "garbled");
    } else {
      save(changed(bad, List.of(OLD), bad.earlier()));
    }
    if (flaw.equals("damaged file")) {
      Files.writeString(old(), "x");
    }

    BackupWriter.Outcome next = backUp(2);

    assertThat(numbers()).containsExactly(next.manifest().number(), bad.number(), good);
    assertThat(next.warnings()).singleElement().asString().startsWith("backup " + bad.number());
    assertThat(backUp(2).warnings()).isEmpty();
    assertThat(numbers()).hasSize(2).endsWith(next.manifest().number());
  }

  @Test
  void aDamagedManifestDoesNotShortenTheHistoryThatItAskedFor() throws IOException {
    backUp(2);
    backUp(2);
    Files.writeString(manifest(backUp(30).manifest()), "garbled");

    assertThat(backUp(null).warnings()).anyMatch(warning -> warning.contains("--keep"));
    backUp(null);

    assertThat(numbers()).hasSize(5);
    backUp(2);
    backUp(null);
    assertThat(numbers()).hasSize(2);
  }

  @Test
  void oneThatItsWriterIsAboutToWithdrawIsNotCounted() throws IOException {
    long first = backUp(3).manifest().number();
    BackupManifest overtaken = backUp(3).manifest();
    BackupManifest later = backUp(3).manifest();
    save(changed(later, later.files(), List.of(first)));

    long latest = backUp(3).manifest().number();
    Files.delete(manifest(overtaken));

    assertThat(numbers()).containsExactly(latest, later.number(), first);
  }

  @Test
  void aFileThatThePlaceSpoilsFailsItsBackup() throws IOException {
    afterWrite =
        key -> {
          if (key.startsWith("files/")) {
            byte[] bytes = Files.readAllBytes(place.resolve(key));
            bytes[0] ^= 1;
            Files.write(place.resolve(key), bytes);
          }
        };

    assertThatThrownBy(() -> backUp(2)).hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    assertThat(numbers()).isEmpty();
  }

  @Test
  void aClaimKeepsItsFilesUntilALaterBackupIsComplete() throws IOException {
    BackupManifest paused = backUp(2).manifest();
    Files.delete(manifest(paused));
    Files.writeString(old(), "x");
    String claim = BackupPlace.claimKey(paused.cluster(), paused.number());
    store().write(claim, changed(paused, List.of(OLD), List.of())::writeTo);
    afterWrite = _ -> assertThat(old()).exists();

    backUp(2);

    assertThat(old()).doesNotExist();
    assertThat(place.resolve(claim)).doesNotExist();
  }

  /** Another writer could report such a manifest as its own success. */
  @Test
  void noManifestAppearsIfTheClusterDiesAfterTheLastFile(@TempDir Path own) throws IOException {
    try (TestCluster dying = TestCluster.start(own, 1);
        Client patient = dying.connect("cluster.yaml")) {
      String node = dying.awaitLeader();
      List<String> written = new CopyOnWriteArrayList<>();
      AtomicInteger listings = new AtomicInteger();
      afterWrite = written::add;
      beforeListing =
          folder -> {
            if (folder.startsWith("files/") && listings.incrementAndGet() == 2) {
              dying.kill(node);
            }
          };

      assertThatThrownBy(
              () ->
                  BackupWriter.write(
                      patient.withPatience(Duration.ofSeconds(10)),
                      store(),
                      new BackupWriter.Settings(2, true, 1)))
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);

      assertThat(written).noneMatch(key -> key.endsWith(".json.gz"));
      assertThat(store().list(BackupPlace.MANIFESTS)).isEmpty();
    }
  }

  private BackupWriter.Outcome backUp(@Nullable Integer keep) throws IOException {
    return BackupWriter.write(client, store(), new BackupWriter.Settings(keep, true, 1));
  }

  private List<Long> numbers() throws IOException {
    return new BackupPlace(store()).manifests().stream().map(BackupPlace.Listed::number).toList();
  }

  private Path old() {
    return place.resolve(BackupPlace.filesOf(client.cluster()) + OLD.name());
  }

  private Path manifest(BackupManifest backup) {
    return place.resolve(BackupPlace.manifestKey(backup.cluster(), backup.number()));
  }

  private void save(BackupManifest backup) throws IOException {
    backup.writeTo(Files.newOutputStream(manifest(backup)));
  }

  private static BackupManifest changed(
      BackupManifest like, List<BackupManifest.File> files, List<Long> earlier) {
    return new BackupManifest(
        like.version(),
        like.cluster(),
        like.number(),
        like.time(),
        like.format(),
        like.state(),
        files,
        earlier,
        like.keep(),
        like.epoch());
  }

  private ObjectStore store() {
    FolderStore real = new FolderStore(place);
    return new ObjectStore() {
      @Override
      public List<Entry> list(String folder) throws IOException {
        beforeListing.accept(folder);
        return real.list(folder);
      }

      @Override
      public Optional<Entry> find(String key) throws IOException {
        return real.find(key);
      }

      @Override
      public InputStream open(Entry object) throws IOException {
        return real.open(object);
      }

      @Override
      public Entry write(String key, Content content) throws IOException {
        Entry written = real.write(key, content);
        afterWrite.accept(key);
        return written;
      }

      @Override
      public void delete(String key) throws IOException {
        real.delete(key);
      }

      @Override
      public List<IORunnable> unfinishedWrites(String folder) throws IOException {
        return real.unfinishedWrites(folder);
      }
    };
  }
}
