package org.evenmatch.cli;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.evenmatch.format.input.InputFolders;

/** Names sources after their files. */
final class SourceFiles {
  private static final int LONGEST_SOURCE = 90;

  /** Usual extensions that name no format. */
  private static final Pattern PLAIN_DATA =
      Pattern.compile("(?i)\\.(dat|data|txt|bin|iso|out|raw|dump|dmp|export|psv)$");

  private SourceFiles() {}

  /** A file's name without its known extensions. */
  static String stem(Path file) {
    String name = String.valueOf(file.normalize().getFileName());
    String stem = Format.unpackedName(name);
    // What follows a dot need not be an extension: st.paul.zip, export.north.
    if (Format.find(name).isPresent() || PLAIN_DATA.matcher(stem).find()) {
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
    // An unusable folder fails its own source alone, when that is sent. If its path does not name
    // the one source of its files, any source may lack a file that is still being written.
    BiPredicate<Path, List<Path>> isOneSource =
        (folder, inside) -> {
          Optional<String> source = find(pattern, folder + "/");
          return source.isPresent()
              && inside.stream().allMatch(file -> find(pattern, file.toString()).equals(source));
        };
    for (Path path : files) {
      for (Path file : InputFolders.files(path, isOneSource)) {
        String source =
            find(pattern, file + (Files.isDirectory(file) ? "/" : ""))
                .orElseThrow(() -> Failure.badInput("--source-pattern finds no name in " + file));
        sources.computeIfAbsent(source, _ -> new ArrayList<>()).add(file);
      }
    }
    return sources;
  }

  private static Optional<String> find(Pattern pattern, String path) {
    Matcher found = pattern.matcher(path);
    return Optional.ofNullable(found.find() ? found.group(1) : null);
  }
}
