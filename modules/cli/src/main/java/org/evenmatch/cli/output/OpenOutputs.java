package org.evenmatch.cli.output;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Pattern;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Outputs that are written where they are, and must not be replaced: pipes, devices, and files that
 * the shell has opened for the command, such as a log.
 */
public final class OpenOutputs {
  private static final Pattern DESCRIPTORS = Pattern.compile("/dev/fd|/proc/.+/fd");
  private static final int MOST_LINKS = 40;

  private OpenOutputs() {}

  public static boolean isOne(Path path) {
    return Files.exists(path)
        && !Files.isDirectory(path)
        && (!Files.isRegularFile(path) || standardStream(path) != null || isDescriptor(path));
  }

  /** Writes after what it holds already. */
  public static OutputStream open(Path path) throws IOException {
    FileDescriptor standard = standardStream(path);
    return standard == null
        ? Files.newOutputStream(path, StandardOpenOption.APPEND)
        : CloseShieldOutputStream.wrap(new FileOutputStream(standard));
  }

  /** Whether two paths lead to one file. */
  public static boolean isSame(Path one, Path other) {
    try {
      return Files.isSameFile(one, other);
    } catch (IOException _) {
      return false;
    }
  }

  private static @Nullable FileDescriptor standardStream(Path path) {
    if (isSame(path, Path.of("/dev/stdout"))) {
      return FileDescriptor.out;
    }
    return isSame(path, Path.of("/dev/stderr")) ? FileDescriptor.err : null;
  }

  private static boolean isDescriptor(Path path) {
    try {
      Path step = path.toAbsolutePath();
      for (int links = 0; links < MOST_LINKS; links++) {
        if (DESCRIPTORS.matcher(step.resolveSibling("").toRealPath().toString()).matches()) {
          return true;
        }
        step = step.resolveSibling(Files.readSymbolicLink(step));
      }
    } catch (IOException _) {
      // The last step was no link.
    }
    return false;
  }
}
