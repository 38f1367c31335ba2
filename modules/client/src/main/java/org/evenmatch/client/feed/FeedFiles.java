package org.evenmatch.client.feed;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.client.feed.Feed.Kind;
import org.evenmatch.format.Format;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.format.input.NaturalOrder;
import org.evenmatch.format.input.WatchedFile;
import org.evenmatch.storage.BucketFiles;
import org.evenmatch.storage.BucketUrl;

/**
 * Tells which files of a source's folders are still to be loaded.
 *
 * <p>The files are <em>dated</em> if the source states their order, or if their names differ only
 * in numbers. Those of all folders then go by their times. Otherwise the dump comes first and
 * deletions last, and what would need their times is refused.
 *
 * <p>A file may undo any that was loaded before it. So a dated file is loaded again if an older one
 * has had a later turn.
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
   * @param turn counts the source's loads, and is 0 for a file that has had none
   */
  private record Mark(Kind kind, String content, String time, String series, long turn) {
    private static final Pattern TEXT =
        Pattern.compile("(DUMPS|CHANGES|DELETIONS)\\.(\\w+)\\.([0-9-]*)\\.(\\w+)\\.([0-9]{1,9})");

    static Mark of(Map<String, String> marks, String name) {
      Matcher parts = TEXT.matcher(marks.getOrDefault(name, ""));
      return parts.matches()
          ? new Mark(
              Kind.valueOf(parts.group(1)),
              parts.group(2),
              parts.group(3),
              parts.group(4),
              Long.parseLong(parts.group(5)))
          : new Mark(Kind.CHANGES, "", "", "", 0);
    }

    String text() {
      return String.join(".", kind.name(), content, time, series, Long.toString(turn));
    }
  }

  private final Feed feed;
  private final Map<String, Hashed> hashes = new HashMap<>();
  private final Set<Kind> traceless = EnumSet.noneOf(Kind.class);
  private List<FeedFile> files = List.of();
  private Set<String> present = Set.of();
  private boolean dated;
  private int place;

  /** The latest turn of the files before that place, and of all files when they were listed. */
  private long turnBefore;

  private long listedAtTurn;

  public FeedFiles(Feed feed) {
    this.feed = feed;
  }

  /** Starts over with the files that the folders have now. */
  public FeedFiles list(Function<String, Path> opener) throws IOException {
    files = new ArrayList<>();
    traceless.clear();
    for (Kind kind : Kind.values()) {
      List<FeedFile> found = files(kind, opener);
      files.addAll(kind == Kind.DUMPS && !found.isEmpty() ? List.of(found.getLast()) : found);
    }
    dated =
        feed.order() != null
            || (files.stream().map(FeedFile::series).distinct().count() == 1
                && !files.getFirst().time().isEmpty());
    if (dated) {
      files = sorted(files.stream(), file -> NaturalOrder.key(file.time()));
      requireOneForm();
    }
    present = files.stream().map(FeedFile::mark).collect(Collectors.toSet());
    place = 0;
    turnBefore = 0;
    return this;
  }

  private void requireOneForm() {
    for (int at = 1; at < files.size(); at++) {
      if (files.get(at - 1).mayDifferInForm(files.get(at))) {
        throw Failure.badInput(
            ("the times of %s and %s have different lengths; say which digits they share, as in"
                    + " order: '[0-9]{6}', or rename them")
                .formatted(files.get(at - 1).name(), files.get(at).name()));
      }
    }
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
    if (BucketFiles.isTraceless(folder)) {
      traceless.add(kind);
    }
    try (Stream<Path> all = Files.list(folder)) {
      return sorted(
          all.filter(file -> !Files.isDirectory(file) && counts(folder, file))
              .map(file -> FeedFile.of(kind, file, feed.order())),
          file ->
              String.join(
                  "\0",
                  feed.order() == null ? "" : NaturalOrder.key(file.time()),
                  NaturalOrder.key(file.name()),
                  file.name()));
    }
  }

  private static boolean counts(Path folder, Path file) {
    return !file.toString().endsWith(".part")
        && !file.toString().endsWith(".tmp")
        && Uncheck.apply(InputFolders::holdsRecords, folder, file);
  }

  /** Only its past tells a bucket's emptied folder from a misspelled one. */
  private void requireKnownFolders(Map<String, String> marks) {
    for (Kind kind : traceless) {
      if (!address(kind).equals(marks.get(folderMark(kind)))) {
        throw Failure.badInput(
            ("%s: no such folder, as it has no object and no file was loaded from it; if the name is"
                    + " right, put an empty object .keep into it")
                .formatted(feed.folders().get(kind)));
      }
    }
  }

  private String address(Kind kind) {
    return FeedMarks.of(String.valueOf(feed.folders().get(kind)));
  }

  private static String folderMark(Kind kind) {
    return FeedMarks.FOLDER + kind.name().toLowerCase(Locale.ROOT);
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
    requireKnownFolders(marks);
    Map<String, Mark> loaded = new HashMap<>();
    marks.keySet().forEach(name -> loaded.put(name, Mark.of(marks, name)));
    long lastTurn = loaded.values().stream().mapToLong(Mark::turn).max().orElse(0);
    listedAtTurn = place == 0 ? lastTurn : listedAtTurn;
    List<Mark> gone =
        loaded.keySet().stream().filter(name -> !present.contains(name)).map(loaded::get).toList();
    while (place < files.size()) {
      FeedFile file = files.get(place++);
      Mark saved = Mark.of(marks, file.mark());
      if (content(file).equals(saved.content) && !isOvertaken(file, saved, gone)) {
        turnBefore = Math.max(turnBefore, saved.turn);
        continue;
      }
      requireItsTurn(file, marks);
      if (file.kind() != Kind.DUMPS) {
        requireNoneNewer(file, saved, dated ? gone : loaded.values());
        // The dump may not pass the limit on shrinking a second time.
        requireNoneNewer(file, saved, List.of(Mark.of(marks, FeedMarks.HOLDING)));
      } else if (feed.folders().size() > 1) {
        requireNewerChanges(file, marks);
      }
      turnBefore = lastTurn + 1;
      Mark mark = new Mark(file.kind(), content(file), file.time(), file.series(), turnBefore);
      return Optional.of(
          new Due(file.kind(), file.path(), hashed(file.path()).watched, step(file, mark, marks)));
    }
    return Optional.empty();
  }

  private String content(FeedFile file) throws IOException {
    String hash = hashed(file.path()).hash;
    return file.kind() == Kind.DUMPS ? FeedMarks.of(file.name() + hash) : hash;
  }

  /** Whether an older file, which may have gone since, was loaded after this one. */
  private boolean isOvertaken(FeedFile file, Mark saved, List<Mark> gone) {
    if (!dated || saved.turn < turnBefore) {
      return dated;
    }
    for (Mark other : gone) {
      if (other.turn > saved.turn && isComparable(file, other)) {
        int order = FeedFile.compareTimes(other.time, file.time());
        if (order < 0 || (order == 0 && other.kind.compareTo(file.kind()) < 0)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isComparable(FeedFile file, Mark other) {
    return feed.order() != null || other.series.equals(file.series());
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
          && later.looksOlderThan(file.time())
          && !marks.containsKey(later.mark())) {
        throw Failure.badInput(
            "the names do not tell whether %s comes before %s%s"
                .formatted(later.name(), file.name(), STATE_THE_ORDER));
      }
    }
  }

  /** Refuses a mended or late file that would undo one of these, which cannot follow again. */
  private void requireNoneNewer(FeedFile file, Mark saved, Collection<Mark> others) {
    for (Mark other : others) {
      if (other.turn == 0 || other.turn > listedAtTurn || other.equals(saved)) {
        continue;
      }
      boolean comparable = isComparable(file, other);
      boolean older =
          comparable
              ? FeedFile.compareTimes(file.time(), other.time) < 0
              : file.looksOlderThan(other.time);
      boolean firstOfItsTime =
          file.kind() == other.kind
              ? saved.turn > 0 && saved.turn < other.turn
              : file.kind().compareTo(other.kind) < 0;
      if (older || (firstOfItsTime && file.sharesTime(other.time))) {
        throw Failure.badInput(refusal(file, other, dated && comparable));
      }
    }
  }

  private static String refusal(FeedFile file, Mark newer, boolean certain) {
    if (newer.kind == Kind.DUMPS) {
      return "%s looks older than the loaded dump of %s; remove it, or give it a later name"
          .formatted(file.name(), newer.time);
    }
    return certain
        ? ("%s would undo a newer file that has left its folder (that of %s); put that back, or"
                + " give this one a later name if it is the newest")
            .formatted(file.name(), newer.time)
        : "the names do not tell whether %s comes before the loaded file of %s%s"
            .formatted(file.name(), newer.time, STATE_THE_ORDER);
  }

  /** A dump undoes the changes that were loaded before it, so the newer ones must follow again. */
  private void requireNewerChanges(FeedFile dump, Map<String, String> marks) {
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
            // A change of a dump's own time follows it.
            .filter(change -> FeedFile.compareTimes(change.time, dump.time()) >= 0)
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
    if (BucketUrl.isOne(String.valueOf(feed.folders().get(file.kind())))
        && !address(file.kind()).equals(marks.get(folderMark(file.kind())))) {
      step.put(folderMark(file.kind()), address(file.kind()));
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
        .filter(name -> !name.equals(FeedMarks.HOLDING) && !name.equals(FeedMarks.MARC))
        .filter(name -> !name.startsWith(FeedMarks.FOLDER));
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
