package org.evenmatch.catalogue.index;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.SearchWords;
import org.jspecify.annotations.Nullable;

/**
 * Tells which segments of a publication may have some words. It only ever rules out: a search must
 * read the segments that it does not cover.
 *
 * <p>The first file is a version byte (1) and compressed CBOR, and names the up to 256 <i>units</i>
 * of each other file. A unit is the words of one segment. Each other file is a {@link
 * PostingsFile}, or a shelf of one byte, which only keeps such files. A unit's name includes the
 * revision of the words' spelling. A release that changes it reads those segments in full until the
 * index is next updated, which keeps no such unit.
 */
public final class SearchIndex {
  private static final int VERSION = 1;
  private static final int UNIT_BYTES = 200;
  private static final String WORDS = "words " + SearchWords.revision() + " ";

  /** So many files share a shelf, which stays while it keeps half as many that are needed. */
  private static final int SHELF_FILES = 64;

  /**
   * A file, with the {@link #unitOf names} of its units.
   *
   * @param shelf a file that keeps it and others, so that an edition need not name them all
   */
  record Piece(
      PostingsFile postings,
      List<String> units,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FileRef shelf) {
    Piece on(@Nullable FileRef other) {
      return new Piece(postings, units, other);
    }

    FileRef keeper() {
      return shelf == null ? postings.file() : shelf;
    }
  }

  private record Directory(List<Piece> pieces) {}

  private final List<Piece> pieces;
  private final Set<String> covered;

  SearchIndex(List<Piece> pieces) {
    this.pieces = pieces;
    covered = pieces.stream().flatMap(piece -> piece.units().stream()).collect(Collectors.toSet());
  }

  /** Opens the files of a {@link BuiltIndex}, without the units of other releases. */
  public static SearchIndex read(FileSource files, List<FileRef> stored) {
    byte[] bytes = files.read(stored.getFirst());
    StoredFiles.checkVersion(stored.getFirst(), bytes[0], VERSION);
    return new SearchIndex(
        Wire.decode(Arrays.copyOfRange(bytes, 1, bytes.length), Directory.class).pieces().stream()
            .filter(piece -> piece.units().getFirst().startsWith(WORDS))
            .toList());
  }

  /** Saves the directory of these pieces and some that the run has written. */
  BuiltIndex saveWith(List<Piece> added, FileSink sink) {
    Map<FileRef, Long> uses =
        pieces.stream().collect(Collectors.groupingBy(Piece::keeper, Collectors.counting()));
    List<Piece> all = new ArrayList<>();
    pieces.forEach(
        piece ->
            all.add(
                2 * uses.getOrDefault(piece.keeper(), 0L) < SHELF_FILES ? piece.on(null) : piece));
    List<FileRef> shared = all.stream().map(Piece::keeper).distinct().toList();
    Map<FileRef, List<FileRef>> lists = new LinkedHashMap<>();
    for (List<Piece> some : added.stream().gather(Gatherers.windowFixed(SHELF_FILES)).toList()) {
      FileRef shelf = 2 * some.size() < SHELF_FILES ? null : sink.save(new byte[] {VERSION}, 1);
      some.forEach(piece -> all.add(piece.on(shelf)));
      if (shelf != null) {
        lists.put(shelf, some.stream().map(piece -> piece.postings().file()).toList());
      }
    }
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.write(Wire.compress(new Directory(all)));
    return new BuiltIndex(
        Stream.concat(Stream.of(sink.save(out)), all.stream().map(Piece::keeper).distinct())
            .toList(),
        shared,
        lists);
  }

  public long heapBytes() {
    return (long) UNIT_BYTES * covered.size();
  }

  /** Those that searches read, beside its directory. */
  public List<FileRef> files() {
    return pieces.stream().map(piece -> piece.postings().file()).toList();
  }

  List<Piece> pieces() {
    return pieces;
  }

  /** Stored files never change, so units with one name have the same terms in every publication. */
  static String unitOf(Segment segment) {
    return WORDS + RowReader.nameOf(segment);
  }

  boolean covers(Segment segment) {
    return covered.contains(unitOf(segment));
  }

  /** Tells the segments that may meet all of some {@link WordTerms#clausesOf clauses}. */
  public Predicate<Segment> segmentsWithAll(List<long[][]> clauses, FileWork.Runner holders) {
    List<PostingsFile.Units> answers =
        Parallel.map(
            pieces,
            holders.atOnce(),
            piece -> holders.run(new PostingsFile.AllClauses(piece.postings(), clauses)));
    Set<String> found = new HashSet<>();
    for (int at = 0; at < pieces.size(); at++) {
      for (int unit : answers.get(at).units()) {
        found.add(pieces.get(at).units().get(unit));
      }
    }
    return segment -> found.contains(unitOf(segment)) || !covers(segment);
  }
}
