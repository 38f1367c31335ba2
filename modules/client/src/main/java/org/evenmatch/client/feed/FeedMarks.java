package org.evenmatch.client.feed;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;

/**
 * The hashes in the marks that the cluster keeps of a feed. They are stored, so none may change.
 */
final class FeedMarks {
  /** The name of the mark for a source's latest dump or harvest. */
  static final String HOLDING = "holding";

  /** The name of the mark that says that its latest file of records was MARC. */
  static final String MARC = "marc";

  /** Starts the name of a mark that says at which address a bucket's folder has had objects. */
  static final String FOLDER = "folder-";

  private FeedMarks() {}

  static long hash(String text) {
    return Hashing.xxh3_64().hashCharsToLong(text);
  }

  static String text(long hash) {
    return Long.toUnsignedString(hash, Character.MAX_RADIX);
  }

  static String of(String text) {
    return text(hash(text));
  }

  static String of(InputStream in) throws IOException {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    byte[] buffer = new byte[64 << 10];
    for (int count; (count = in.read(buffer)) >= 0; ) {
      hash.putBytes(buffer, 0, count);
    }
    return text(hash.getAsLong());
  }
}
