package org.evenmatch.client.feed;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.client.feed.Feed.Kind;
import org.evenmatch.format.Format;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.format.input.NaturalOrder;
import org.evenmatch.format.input.WatchedFile;

/**
 * Tells which files of a source's folders are still to be loaded.
 *
 * <p>The files are <em>dated</em> if the source states their order, or if their names differ only
 * in numbers. Those of all folders then go by their times. Otherwise the dump comes first and
 * deletions last, and what would need their times is refused.
 */
public final class FeedFiles {
  /** The marks of so many files that have gone stay, in case the files come back. */
  static final int MARKS_KEPT = 1_000;

  private static final int FORGOTTEN_AT_ONCE = 20;
  private static final String STATE_THE_ORDER =
      "; say which part of each name tells its time, as in order: '[0-9]{8}'";

  /** A file to load, with the marks that its batch sets. It is refused if it changes meanwhile. */
  public record Due(Kind kind, Path file, WatchedFile watched, Map<String, String> marks) {}

  private record Hashed(WatchedFile watched, String hash) {}

  /**
   * What the cluster keeps of a file.
   *
   * @param era names the load of the dump that came last before it, or of itself if it is a dump
   */
  private record Mark(String content, String time, String era) {
    static Mark of(Map<String, String> marks, String name) {
      String[] parts = marks.getOrDefault(name, "").split("\\.", -1);
      return parts.length == 3 ? new Mark(parts[0], parts[1], parts[2]) : new Mark("", "", "");
    }

    String text() {
      return String.join(".", content, time, era);
    }

    /** A change of a dump's own time follows it. */
    boolean follows(Mark dump) {
      return FeedFile.compareTimes(time, dump.time) >= 0;
    }
  }

  private final Feed feed;
  private final Map<String, Hashed> hashes = new HashMap<>();
  private List<FeedFile> files = List.of();
  private Set<String> present = Set.of();
  private boolean dated;
  private int place;

  public FeedFiles(Feed feed) {
    this.feed = feed;
  }

  /** Starts over with the files that the folders have now. */
  public FeedFiles list(Function<String, Path> opener) throws IOException {
    files = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      List<FeedFile> found = files(kind, opener);
      files.addAll(kind == Kind.DUMPS && !found.isEmpty() ? List.of(found.getLast()) : found);
    }
    dated =
        feed.order() != null
            || (files.stream().map(file -> NaturalOrder.series(file.stem())).distinct().count() == 1
                && !files.getFirst().time().isEmpty());
    if (dated) {
      files = sorted(files.stream(), file -> NaturalOrder.key(file.time()));
    }
    present = files.stream().map(FeedFile::mark).collect(Collectors.toSet());
    place = 0;
    return this;
  }

  private List<FeedFile> files(Kind kind, Function<String, Path> opener) throws IOException {
    String given = feed.folders().get(kind);
    if (given == null) {
      return List.of();
    }
    Path folder = opener.apply(given);
    if (!Files.isDirectory(folder)) {
      InputFolders.requireReadable(folder);
      return List.of(FeedFile.of(kind, folder, feed.order()));
    }
    try (Stream<Path> all = Files.list(folder)) {
      return sorted(
          all.filter(file -> !Files.isDirectory(file) && counts(String.valueOf(file.getFileName())))
              .map(file -> FeedFile.of(kind, file, feed.order())),
          file ->
              String.join(
                  "\0",
                  feed.order() == null ? "" : NaturalOrder.key(file.time()),
                  NaturalOrder.key(file.name()),
                  file.name()));
    }
  }

  private static boolean counts(String name) {
    return InputFolders.holdsRecords(name) && !name.endsWith(".part") && !name.endsWith(".tmp");
  }

  private static List<FeedFile> sorted(Stream<FeedFile> files, Function<FeedFile, String> key) {
    return files
        .map(file -> Map.entry(key.apply(file), file))
        .sorted(Comparator.comparing(Map.Entry::getKey))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** The next file that these marks lack. The marks have the oldest first. */
  public Optional<Due> next(Map<String, String> marks) throws IOException {
    Mark holding = Mark.of(marks, FeedMarks.HOLDING);
    while (place < files.size()) {
      FeedFile file = files.get(place++);
      Hashed bytes = hashed(file.path());
      Mark saved = Mark.of(marks, file.mark());
      Mark mark = new Mark(bytes.hash, file.time(), holding.era);
      if (file.kind() == Kind.DUMPS) {
        String content = FeedMarks.of(file.name() + bytes.hash);
        mark = new Mark(content, file.time(), FeedMarks.of(holding.era + content));
      }
      // A dump that was loaded after a change, but is older, has undone it.
      boolean wiped =
          !saved.era.equals(holding.era) && !holding.era.isEmpty() && mark.follows(holding);
      if (wiped || !mark.content.equals(saved.content)) {
        requireItsTurn(file, marks);
        if (file.kind() == Kind.DUMPS && feed.folders().size() > 1) {
          requireNewerChanges(file, mark, marks);
        }
        return Optional.of(
            new Due(file.kind(), file.path(), bytes.watched, step(file, mark, marks)));
      }
    }
    return Optional.empty();
  }

  /** Whether the source's records are MARC, by its format or the names of its files of records. */
  public boolean holdsMarc(Map<String, String> marks) {
    return files.stream()
        .filter(file -> file.kind() != Kind.DELETIONS)
        .findAny()
        .map(this::isMarc)
        .orElse(marks.containsKey(FeedMarks.MARC));
  }

  private boolean isMarc(FeedFile file) {
    return Optional.ofNullable(feed.options().format())
        .or(() -> Format.find(file.name()))
        .filter(Format::isMarc)
        .isPresent();
  }

  /** Refuses an undated file if the numbers of a new one in a later folder put that one first. */
  private void requireItsTurn(FeedFile file, Map<String, String> marks) {
    for (FeedFile later : dated ? List.<FeedFile>of() : files.subList(place, files.size())) {
      if (later.kind() != file.kind()
          && later.looksOlderThan(file)
          && !marks.containsKey(later.mark())) {
        throw Failure.badInput(
            "the names do not tell whether %s comes before %s%s"
                .formatted(later.name(), file.name(), STATE_THE_ORDER));
      }
    }
  }

  /** A dump undoes the changes that were loaded before it, so the newer ones must follow again. */
  private void requireNewerChanges(FeedFile dump, Mark mark, Map<String, String> marks) {
    List<String> loaded = changes(marks).toList();
    if (!dated && !loaded.isEmpty()) {
      throw Failure.badInput(
          "the names do not tell which of the loaded changes are newer than %s%s"
              .formatted(dump.name(), STATE_THE_ORDER));
    }
    List<Mark> gone =
        loaded.stream()
            .filter(name -> !present.contains(name))
            .map(name -> Mark.of(marks, name))
            .filter(change -> change.follows(mark))
            .toList();
    if (!gone.isEmpty()) {
      throw Failure.badInput(
          ("%s would undo the changes of newer files that have left their folders (%,d, such as"
                  + " that of %s); put them back, or send a newer dump")
              .formatted(dump.name(), gone.size(), gone.getFirst().time));
    }
  }

  private Map<String, String> step(FeedFile file, Mark mark, Map<String, String> marks) {
    Map<String, String> step = new HashMap<>(Map.of(file.mark(), mark.text()));
    if (file.kind() != Kind.DELETIONS && isMarc(file) != marks.containsKey(FeedMarks.MARC)) {
      step.put(FeedMarks.MARC, isMarc(file) ? "1" : "");
    }
    List<String> gone = changes(marks).filter(name -> !present.contains(name)).toList();
    gone.stream()
        .limit(Math.clamp(gone.size() + 1L - MARKS_KEPT, 0, FORGOTTEN_AT_ONCE))
        .forEach(name -> step.put(name, ""));
    return step;
  }

  /** The names of the marks of changes and deletions. */
  private static Stream<String> changes(Map<String, String> marks) {
    return marks.keySet().stream()
        .filter(name -> !name.equals(FeedMarks.HOLDING) && !name.equals(FeedMarks.MARC));
  }

  private Hashed hashed(Path file) throws IOException {
    Hashed known = hashes.get(file.toString());
    if (known == null) {
      InputFolders.requireReadable(file);
      if (!Files.isRegularFile(file)) {
        throw Failure.badInput(file + " is not a regular file");
      }
      WatchedFile watched = new WatchedFile(file);
      try (InputStream in = watched.open()) {
        known = new Hashed(watched, FeedMarks.of(in));
      }
      hashes.put(file.toString(), known);
    }
    return known;
  }
}
