package org.evenmatch.faults;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/** The rule by which {@code faulty-files.c} strikes one process's calls. It needs Linux and cc. */
final class FaultyFiles {
  enum Effect {
    FAILED(1),
    STUCK(2),
    FLIPPED(3);

    private final int code;

    Effect(int code) {
      this.code = code;
    }
  }

  /** A sync counts as a write. */
  enum Call {
    READ,
    WRITE
  }

  private static final String SOURCE = "modules/testkit/src/test/resources/faulty-files.c";
  private static final int RULE_BYTES = 8192;

  private final Path library;
  private final Path file;

  FaultyFiles(Path library, Path file) throws IOException {
    this.library = library;
    this.file = Files.write(file, new byte[RULE_BYTES]);
  }

  /** Compiles the library into a folder. */
  static Path build(Path checkout, Path folder) throws IOException, InterruptedException {
    Path library = folder.resolve("faulty-files.so");
    Commands.tool("cc", "-O2", "-shared", "-fPIC", "-o", library, checkout.resolve(SOURCE), "-ldl");
    return library;
  }

  /** Puts a process under this rule. */
  Map<String, String> environment() {
    return Map.of("LD_PRELOAD", library.toString(), "FAULTY_FILES", file.toString());
  }

  /** Strikes one in so many calls on the files whose real path matches an extended glob. */
  void begin(Effect effect, Call call, String pattern, int oneIn, long seed) throws IOException {
    ByteBuffer rule = numbers(0, 0, seed, call == Call.READ ? 0 : 1, oneIn);
    write(rule.put(pattern.getBytes(StandardCharsets.UTF_8)).put((byte) 0));
    // The effect comes last, as it puts the rule in force.
    write(numbers(effect.code));
  }

  /** How many calls the latest rule has struck. */
  long hits() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(file))
        .order(ByteOrder.nativeOrder())
        .getLong(Long.BYTES);
  }

  void end() throws IOException {
    write(numbers(0));
  }

  private static ByteBuffer numbers(long... numbers) {
    ByteBuffer bytes = ByteBuffer.allocate(RULE_BYTES).order(ByteOrder.nativeOrder());
    for (long number : numbers) {
      bytes.putLong(number);
    }
    return bytes;
  }

  private void write(ByteBuffer start) throws IOException {
    try (FileChannel out = FileChannel.open(file, StandardOpenOption.WRITE)) {
      out.write(start.flip(), 0);
    }
  }
}
