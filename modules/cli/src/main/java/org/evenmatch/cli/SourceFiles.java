package org.evenmatch.cli;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.evenmatch.format.InputFolders;

/** Names sources after their files. */
final class SourceFiles {
  private static final int LONGEST_SOURCE = 90;

  /** Usual extensions that name no format. */
  private static final Pattern PLAIN_DATA =
      Pattern.compile("(?i)\\.(dat|data|txt|bin|iso|out|raw|dump|dmp|export|psv)$");

  private SourceFiles() {}

  /** A file's name without its extensions. */
  static String stem(Path file) {
    String name = String.valueOf(file.normalize().getFileName());
    String stem = Format.unpackedName(name);
    // What follows a dot in the name of a folder or a packed file need not be an extension:
    // st.paul.zip.
    boolean wrapped = Files.isDirectory(file) || !stem.equals(name);
    if (!wrapped || Format.find(name).isPresent() || PLAIN_DATA.matcher(stem).find()) {
      stem = stem.replaceFirst("(?i)(?<=.)(\\.marc(?=\\.json))?\\.([a-z]+|mrk8)$", "");
    }
    return shortened(stem.replaceAll("[:\\p{Cc}]", "_"));
  }

  /** A long name ends in a checksum of all of it, so that two of them stay apart. */
  private static String shortened(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    if (bytes.length <= LONGEST_SOURCE) {
      return name;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    String end = "-%08x".formatted(checksum.getValue());
    String start = name;
    while ((start + end).getBytes(StandardCharsets.UTF_8).length > LONGEST_SOURCE) {
      start = start.substring(0, start.offsetByCodePoints(start.length(), -1));
    }
    return start + end;
  }

  /** Each file under its stem. Numbering equal stems would give other ids in another order. */
  static Map<String, List<Path>> perFile(List<Path> files) {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    for (Path file : files) {
      List<Path> earlier = sources.put(stem(file), List.of(file));
      if (earlier != null) {
        throw Failure.badInput(
            "%s and %s would both be the source '%s'; rename one, or use --source-pattern"
                .formatted(earlier.getFirst(), file, stem(file)));
      }
    }
    return sources;
  }

  /** The files, in their order, under what the pattern's group finds in their paths. */
  static Map<String, List<Path>> byPattern(List<Path> files, Pattern pattern) {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    if (pattern.matcher("").groupCount() != 1) {
      throw Failure.badInput(
          "--source-pattern needs one pair of parentheses, around the source's name");
    }
    for (Path path : files) {
      // An unusable folder fails its own source alone, when that is sent.
      Predicate<Path> unusable =
          folder ->
              find(pattern, folder + "/").isPresent()
                  && (folder.equals(path) || find(pattern, folder.getParent() + "/").isEmpty())
                  && usableFiles(folder).isEmpty();
      List<Path> found =
          usableFiles(path)
              .orElseGet(
                  () -> unusable.test(path) ? List.of(path) : InputFolders.files(path, unusable));
      for (Path file : found) {
        String source =
            find(pattern, file + (Files.isDirectory(file) ? "/" : ""))
                .orElseThrow(() -> Failure.badInput("--source-pattern finds no name in " + file));
        sources.computeIfAbsent(source, _ -> new ArrayList<>()).add(file);
      }
    }
    return sources;
  }

  private static Optional<List<Path>> usableFiles(Path path) {
    try {
      return Optional.of(InputFolders.files(path));
    } catch (Failure _) {
      return Optional.empty();
    }
  }

  private static Optional<String> find(Pattern pattern, String path) {
    Matcher found = pattern.matcher(path);
    return Optional.ofNullable(found.find() ? found.group(1) : null);
  }
}
