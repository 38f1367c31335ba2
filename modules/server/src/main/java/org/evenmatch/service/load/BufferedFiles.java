package org.evenmatch.service.load;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.service.load.Datasets.File;

/** The start of a request's files in memory, so that a short request can be read twice. */
final class BufferedFiles {
  private static final int MOST_FILES = 16;

  /** Text or binary MARC. Packed files and Parquet may grow to any size when they are read. */
  private static final Pattern PLAIN =
      Pattern.compile("(?!PK|BZh|PAR1|\\(\\xb5|.\\*M\\x18)[\\s -~\\xc2-\\xf4].*", Pattern.DOTALL);

  private record Start(File file, byte[] bytes) {}

  private final List<Start> starts = new ArrayList<>();
  private final Iterator<File> rest;
  private boolean whole;

  /** Reads up to so many bytes. */
  BufferedFiles(Iterator<File> files, int mostBytes) throws IOException {
    rest = files;
    whole = mostBytes > 0;
    for (int room = mostBytes; whole && files.hasNext(); ) {
      File file = files.next();
      byte[] bytes = file.bytes().readNBytes(room);
      starts.add(new Start(file, bytes));
      room -= bytes.length + file.footer().length;
      whole = room > 0 && starts.size() < MOST_FILES;
    }
  }

  /** Whether it holds all files, and reading them takes little memory. */
  boolean areSmall() {
    return whole && starts.stream().allMatch(start -> isPlain(start.bytes()));
  }

  private static boolean isPlain(byte[] bytes) {
    String head = new String(bytes, 0, Math.min(bytes.length, 4), StandardCharsets.ISO_8859_1);
    return PLAIN.matcher(head).matches();
  }

  /** All files from their start. Unless it holds them all, they can be read only once. */
  Iterator<File> files() {
    return new Iterator<>() {
      private int next;

      @Override
      public boolean hasNext() {
        return next < starts.size() || (!whole && rest.hasNext());
      }

      @Override
      public File next() {
        if (next == starts.size()) {
          return rest.next();
        }
        Start start = starts.get(next++);
        File file = start.file();
        InputStream bytes = new ByteArrayInputStream(start.bytes());
        if (!whole && next == starts.size()) {
          bytes = new SequenceInputStream(bytes, CloseShieldInputStream.wrap(file.bytes()));
        }
        return new File(file.name(), bytes, file.footer(), file.mayLackLineEnds());
      }
    };
  }
}
