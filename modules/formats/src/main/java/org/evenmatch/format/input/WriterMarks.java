package org.evenmatch.format.input;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Refuses a folder or an archive whose entries show that its files are not the whole table, or
 * more.
 */
final class WriterMarks {
  private static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie");

  /**
   * Where Hadoop's and Spark's committers keep a running job's output. EMR marks a folder in a
   * bucket by a file beside it.
   */
  private static final Pattern STAGING =
      Pattern.compile("(_temporary|__magic(_job-.+)?|\\.spark-staging-.+)(_\\$folder\\$)?");

  /** Databricks marks the start and the commit of each write. */
  private static final Pattern WRITE = Pattern.compile("(?s)(.*/)?_(started|committed)_(\\w+)");

  private final String folder;

  // Hashes, as an archive may have any number of long names.
  private final LongSet started = new LongOpenHashSet();
  private final LongSet committed = new LongOpenHashSet();
  private final LongSet present = new LongOpenHashSet();
  private final LongSet removed = new LongOpenHashSet();

  WriterMarks(String folder) {
    this.folder = folder;
  }

  /** Takes each file and folder inside. */
  void see(String relativePath) {
    List<String> names = List.of(relativePath.split("/", -1));
    if (names.stream().anyMatch(TABLE_LOGS::contains)) {
      throw Failure.badInput(
          folder
              + " is a Delta Lake or Hudi table, whose files also hold deleted rows; export it as plain Parquet");
    }
    for (String name : names) {
      if (STAGING.matcher(name).matches()) {
        throw Failure.badInput(folder + " holds " + name + ", so its writer has not finished");
      }
    }
    Matcher write = WRITE.matcher(relativePath);
    if (write.matches()) {
      (write.group(2).equals("started") ? started : committed)
          .add(hash(write.group(1) + write.group(3)));
    }
    present.add(hash(relativePath));
  }

  static boolean isCommit(String relativePath) {
    Matcher write = WRITE.matcher(relativePath);
    return write.matches() && write.group(2).equals("committed");
  }

  /** Takes a commit's JSON, which lists the parts beside it that its write has removed. */
  void readCommit(String relativePath, InputStream in) throws IOException {
    if (!UnpackedInput.head(in).startsWith("{")) {
      return;
    }
    String beside = relativePath.substring(0, relativePath.lastIndexOf('/') + 1);
    try (JsonParser json = JsonInput.JSON.createParser(ObjectReadContext.empty(), in)) {
      json.nextToken();
      for (String name; (name = json.nextName()) != null; json.skipChildren()) {
        if (json.nextToken() == JsonToken.START_ARRAY && name.equals("removed")) {
          for (String part; (part = json.nextStringValue()) != null; ) {
            removed.add(hash(beside + part));
          }
        }
      }
    } catch (JacksonException _) {
      throw Failure.badInput(folder + ": " + relativePath + " is cut short or damaged");
    }
  }

  private static long hash(String path) {
    return Hashing.komihash5_0().hashCharsToLong(path);
  }

  void finish() {
    if (!committed.containsAll(started)) {
      throw Failure.badInput(
          folder + " holds a _started file without its _committed, so its writer has not finished");
    }
    if (removed.longStream().anyMatch(present::contains)) {
      throw Failure.badInput(
          folder
              + " still holds parts that a _committed file lists as removed; run VACUUM, or delete them");
    }
  }
}
