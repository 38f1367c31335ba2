package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.evenmatch.base.FrameParts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RaftSnapshotTest {
  private final byte[] state = new byte[16 << 20];

  private RaftSnapshot snapshot() {
    new Random(1).nextBytes(state);
    return new RaftSnapshot(Voters.NONE, FrameParts.of(state));
  }

  @Test
  void isWrittenWithoutASecondCopyOfTheState(@TempDir Path folder) throws IOException {
    RaftSnapshot snapshot = snapshot();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    snapshot.writeTo(OutputStream.nullOutputStream());
    Path file = folder.resolve("snapshot");

    long before = threads.getCurrentThreadAllocatedBytes();
    snapshot.writeTo(Files.newOutputStream(file));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(state.length / 4);
    assertThat(RaftSnapshot.read(file).state().decode(byte[].class)).isEqualTo(state);
  }

  @Test
  void aFailedWriteIsAnIoException() throws IOException {
    OutputStream closed = OutputStream.nullOutputStream();
    closed.close();

    assertThatThrownBy(() -> snapshot().writeTo(closed)).isInstanceOf(IOException.class);
  }
}
