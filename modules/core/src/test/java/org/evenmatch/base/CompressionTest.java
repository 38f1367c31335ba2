package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The C library returns errors as sizes. These tests hold its binding to throwing instead. */
class CompressionTest {
  @Test
  void emptyAndIncompressibleInputsComeBack() {
    for (int size : new int[] {0, 1, 300_000}) {
      byte[] content = random(size);
      assertThat(Compression.decompress(Compression.compress(content, 0, size))).isEqualTo(content);
    }
  }

  @Test
  void aFrameThatIsCutShortIsRefused() {
    byte[] frame = Compression.compress(random(100), 0, 100);
    for (int length = 0; length < frame.length; length++) {
      byte[] cut = Arrays.copyOf(frame, length);
      assertThatThrownBy(() -> Compression.decompress(cut), "%d bytes", length)
          .isInstanceOfAny(ZstdException.class, IndexOutOfBoundsException.class);
    }
  }

  @Test
  void bytesThatAreNoFrameAreRefused() {
    assertThatThrownBy(() -> Compression.decompress(random(100))).isInstanceOf(ZstdException.class);
  }

  private static byte[] random(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
