package org.evenmatch.format;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;

/** Finds the files of records in a folder, on disk or in an archive. */
public final class InputFolders {
  private static final Pattern NOTES =
      Pattern.compile(
          "(?is)(readme|licen[cs]e|copying|(md5|sha\\d+)sums)(\\.(txt|html))?|(readme|licen[cs]e|copying|change(log|s)|notice).*\\.md|(?-i:[A-Z_-]+)\\.md|.*_\\$folder\\$|.*\\.(pdf|crc|md5|sha\\d+)|thumbs\\.db|desktop\\.ini");

  /** How Markdown starts and no file of records does: with its markup, or a sentence. */
  private static final Pattern MARKDOWN =
      Pattern.compile(
          "(\u00EF\u00BB\u00BF)?\\s*+(#++ |(.++\\R)?[=-]{3}|[-*>] |\\*\\*\\S|\\[?!\\["
              + "|[\\p{Alpha}\\x80-\\xFF]++(,? [\\p{Alpha}\\x80-\\xFF]++){2})");

  /** What Hadoop, Spark and their like leave beside a table's files. */
  private static final Pattern MARKERS =
      Pattern.compile("_([A-Z_]+|(common_)?metadata|manifest|(started|committed)_\\w+)");

  private static final Set<String> HIDDEN_FOLDERS = Set.of("__MACOSX", "_spark_metadata");

  private InputFolders() {}

  /** A folder's files of records at any depth, in the order of their paths; or the file itself. */
  public static List<Path> files(Path path) {
    return files(path, _ -> false);
  }

  /** The same, but lists these subfolders in place of what they hold. */
  public static List<Path> files(Path path, Predicate<Path> unopened) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> entries = new ArrayList<>();
      SequencedSet<Path> closed = new LinkedHashSet<>();
      for (Path entry : all.toList()) {
        if (closed.isEmpty() || !entry.startsWith(closed.getLast())) {
          entries.add(entry);
          if (Files.isDirectory(entry)
              && holdsRecords(path.relativize(entry).toString())
              && unopened.test(entry)) {
            closed.add(entry);
          }
        }
      }
      WriterMarks marks = new WriterMarks(path.toString());
      for (Path entry : entries) {
        String name = path.relativize(entry).toString();
        marks.see(name);
        if (WriterMarks.isCommit(name) && Files.isRegularFile(entry)) {
          try (InputStream in = new BufferedInputStream(Files.newInputStream(entry))) {
            marks.readCommit(name, in);
          }
        }
      }
      marks.finish();
      List<Path> files =
          entries.stream()
              .filter(file -> closed.contains(file) || !Files.isDirectory(file))
              .filter(file -> holdsRecords(path.relativize(file).toString()))
              .filter(file -> !isMarkdown(file))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw Failure.badInput(path + " is a folder without files of records");
      }
      return files;
    } catch (IOException | UncheckedIOException e) {
      throw Failure.badInput("cannot read the folder " + path + ": " + e.getMessage());
    }
  }

  public static void requireReadable(Path file) {
    if (!Files.isReadable(file)) {
      throw Failure.badInput(
          file + (Files.exists(file) ? ": permission denied" : ": no such file"));
    }
  }

  /** False for hidden files, markers such as _SUCCESS, checksums and notes. */
  static boolean holdsRecords(String relativePath) {
    List<String> names = List.of(relativePath.split("/", -1));
    String name = names.getLast();
    return names.stream().noneMatch(InputFolders::isHidden)
        && !NOTES.matcher(name).matches()
        && !MARKERS.matcher(name).matches();
  }

  /**
   * Whether a file with this start, each byte as a character, is a note under a name of its own.
   */
  static boolean isMarkdown(String name, String head) {
    return name.endsWith(".md") && MARKDOWN.matcher(head).lookingAt();
  }

  private static boolean isMarkdown(Path file) {
    if (!file.toString().endsWith(".md") || !Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return isMarkdown(file.toString(), UnpackedInput.head(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isHidden(String name) {
    return HIDDEN_FOLDERS.contains(name) || (name.startsWith(".") && !name.matches("\\.\\.?"));
  }
}
