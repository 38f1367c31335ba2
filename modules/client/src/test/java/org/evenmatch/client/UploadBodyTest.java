package org.evenmatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.JavaProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadBodyTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(ints = {10, 200_000, 300_000})
  void aFileThatIsRewrittenWhileItIsSentIsRefused(int newSize) throws IOException {
    Path feed = feed();
    try (UploadBody body = new UploadBody(List.of(feed))) {
      assertThatThrownBy(() -> body.writeTo(meanwhile(() -> Files.write(feed, new byte[newSize]))))
          .hasMessageContaining("changed while it was read")
          .isInstanceOfSatisfying(Failure.class, e -> assertThat(e.kind().exitCode()).isEqualTo(2));
    }
  }

  @Test
  void aFileThatIsMovedWhileItIsSentIsSentWhole() throws IOException {
    Path feed = feed();
    try (UploadBody body = new UploadBody(List.of(feed))) {
      ByteArrayOutputStream sent = meanwhile(() -> Files.move(feed, folder.resolve("done.csv")));
      body.writeTo(sent);
      assertThat(sent.size()).isEqualTo(200_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onceItWasSentWholeNoFaultSaysThatNothingChanged(boolean moved) throws IOException {
    Path feed = feed();
    try (UploadBody body = new UploadBody(List.of(feed))) {
      body.writeTo(OutputStream.nullOutputStream());
      if (moved) {
        Files.delete(feed);
      } else {
        Files.write(feed, new byte[1], StandardOpenOption.APPEND);
      }
      assertThatThrownBy(() -> body.writeTo(OutputStream.nullOutputStream()))
          .isInstanceOfSatisfying(Failure.class, e -> assertThat(e.kind().exitCode()).isEqualTo(3));
    }
  }

  @Test
  void theEndOfAPipeDoesNotCompleteTheBodyOfAProcessThatIsEnding() throws IOException {
    Process child = JavaProcess.start(Ending.class);
    child.getOutputStream().close();
    assertThat(child.inputReader(UTF_8).readAllAsString()).contains("interrupted");
  }

  /** Reaches the end of its input after it was told to stop, as after Ctrl-C on a pipeline. */
  static final class Ending {
    private Ending() {}

    public static void main(String[] args) {
      UploadBody body = new UploadBody(List.of(Path.of("-")));
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> Uncheck.run(() -> body.writeTo(OutputStream.nullOutputStream()))));
    }
  }

  private Path feed() throws IOException {
    Path feed = Files.write(folder.resolve("feed.csv"), new byte[200_000]);
    return Files.setLastModifiedTime(feed, FileTime.fromMillis(1_000_000));
  }

  /** Acts once the first bytes have arrived. */
  private static ByteArrayOutputStream meanwhile(IORunnable action) {
    return new ByteArrayOutputStream() {
      @Override
      public synchronized void write(byte[] bytes, int from, int length) {
        if (size() == 0 && length > 0) {
          Uncheck.run(action);
        }
        super.write(bytes, from, length);
      }
    };
  }

  @Test
  void aFoldersFileNeedsNoNameInUtf8() throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "printf abc >\"$(printf 'm\\374ller.csv')\"")
        .directory(folder.toFile())
        .start()
        .waitFor();
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    try (UploadBody body = new UploadBody(List.of(folder))) {
      body.writeTo(sent);
    }
    assertThat(sent.toString(UTF_8)).isEqualTo("abc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileThatIsRewrittenAndThenLosesItsNameIsRefused(boolean moved) throws IOException {
    Path feed = feed();
    IORunnable export =
        () -> {
          Files.writeString(feed, "x".repeat(200_000));
          if (moved) {
            Files.move(feed, folder.resolve("done.csv"));
          } else {
            Files.delete(feed);
          }
        };
    try (UploadBody body = new UploadBody(List.of(feed))) {
      assertThatThrownBy(() -> body.writeTo(meanwhile(export)))
          .hasMessageContaining("changed while it was read");
    }
  }
}
