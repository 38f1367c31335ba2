package org.evenmatch.format.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;

/** Finds the files of records in a folder, on disk or in an archive. */
public final class InputFolders {
  private InputFolders() {}

  /**
   * A folder's files of records at any depth, in the {@link NaturalOrder} of their paths; or the
   * file itself.
   */
  public static List<Path> files(Path path) {
    return files(path, (_, _) -> false);
  }

  /**
   * The same, but lists a folder that would be refused in place of its files, if it stands alone.
   * The topmost such folder is taken.
   *
   * @param standsAlone tells, for a folder and its files, whether the others are whole without it
   */
  public static List<Path> files(Path path, BiPredicate<Path, List<Path>> standsAlone) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      return usable(path, all.toList(), standsAlone).stream()
          .map(file -> Map.entry(NaturalOrder.key(file.toString()), file))
          .sorted(Map.Entry.<String, Path>comparingByKey().thenComparing(Map.Entry::getValue))
          .map(Map.Entry::getValue)
          .toList();
    } catch (IOException | UncheckedIOException e) {
      if (standsAlone.test(path, List.of())) {
        return List.of(path);
      }
      throw Failure.badInput("cannot read the folder " + path + ": " + e.getMessage());
    }
  }

  /**
   * Takes the folder's entries in the order of a walk, in which each comes before what it holds.
   */
  private static List<Path> usable(
      Path path, List<Path> entries, BiPredicate<Path, List<Path>> standsAlone) throws IOException {
    List<Path> files = new ArrayList<>();
    List<Path> opened = entries;
    if (isRefused(path, entries)) {
      opened = new ArrayList<>();
      for (int next = 0; next < entries.size(); ) {
        Path entry = entries.get(next);
        List<Path> inside =
            entries.subList(next, entries.size()).stream()
                .takeWhile(other -> other.startsWith(entry))
                .toList();
        if (Files.isDirectory(entry)
            && !SideFiles.isKnown(path.relativize(entry).toString())
            && isRefused(entry, inside)
            && standsAlone.test(entry, recordFiles(entry, inside))) {
          files.add(entry);
          next += inside.size();
        } else {
          opened.add(entry);
          next++;
        }
      }
      checkMarks(path, opened);
    }
    files.addAll(recordFiles(path, opened));
    if (files.isEmpty() && !standsAlone.test(path, files)) {
      throw Failure.badInput(path + " is a folder without files of records");
    }
    return files.isEmpty() ? List.of(path) : files;
  }

  private static List<Path> recordFiles(Path folder, List<Path> entries) {
    return entries.stream()
        .filter(file -> !Files.isDirectory(file))
        .filter(file -> isNamedLikeRecords(folder, file))
        .toList();
  }

  private static boolean isRefused(Path folder, List<Path> entries) throws IOException {
    try {
      checkMarks(folder, entries);
      return false;
    } catch (Failure _) {
      return true;
    }
  }

  private static void checkMarks(Path folder, List<Path> entries) throws IOException {
    WriterMarks marks = new WriterMarks(folder.toString());
    for (Path entry : entries) {
      String name = folder.relativize(entry).toString();
      marks.see(name);
      requireNoRecords(folder, entry);
      if (WriterMarks.isCommit(name) && Files.isRegularFile(entry)) {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(entry))) {
          marks.readCommit(name, in);
        }
      }
    }
    marks.finish();
  }

  /** A file's size, or 0 if it has none. Whoever reads the file reports why. */
  public static long size(Path file) {
    try {
      return Files.size(file);
    } catch (IOException _) {
      return 0;
    }
  }

  public static void requireReadable(Path file) {
    if (!Files.isReadable(file)) {
      throw Failure.badInput(
          file + (Files.exists(file) ? ": permission denied" : ": no such file"));
    }
  }

  /**
   * False for hidden files, markers such as _SUCCESS, checksums and notes. Refuses a file that is
   * named like a note but has records.
   */
  public static boolean holdsRecords(Path folder, Path file) throws IOException {
    requireNoRecords(folder, file);
    return isNamedLikeRecords(folder, file);
  }

  private static boolean isNamedLikeRecords(Path folder, Path file) {
    String name = folder.relativize(file).toString();
    return !SideFiles.isKnown(name) && !SideFiles.isNamedLikeNote(name);
  }

  private static void requireNoRecords(Path folder, Path file) throws IOException {
    String name = folder.relativize(file).toString();
    if (!SideFiles.isKnown(name) && SideFiles.isNamedLikeNote(name) && Files.isRegularFile(file)) {
      try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
        var _ = SideFiles.isNote(file.toString(), UnpackedInput.head(in));
      }
    }
  }
}
