package org.evenmatch.catalogue.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Tells which segments of a publication may have some words, and which rows may have some keys. It
 * only ever rules out: a search must read the units that it does not cover.
 *
 * <p>The first file is a version byte (1) and compressed CBOR, and names the up to 256 <i>units</i>
 * of each other file. A unit is the words or the key hashes of one segment. Each other file is a
 * {@link PostingsFile}. The name of a unit of words includes the revisions of {@code fold} and
 * {@code isbn}. A release that changes either reads those segments in full until the next
 * publication.
 */
public final class SearchIndex {
  private static final int VERSION = 1;

  /** A file, with the {@link IndexUnit#name names} of its units. */
  record Piece(PostingsFile postings, List<String> units) {}

  private record Directory(List<Piece> pieces) {}

  private final List<Piece> pieces;
  private final Set<String> covered;

  SearchIndex(List<Piece> pieces) {
    this.pieces = pieces;
    covered = pieces.stream().flatMap(piece -> piece.units().stream()).collect(Collectors.toSet());
  }

  /** Opens what {@link IndexStages#finish} returned. */
  public static SearchIndex read(FileSource files, List<FileRef> stored) {
    byte[] bytes = files.read(stored.getFirst());
    StoredFiles.checkVersion(stored.getFirst(), bytes[0], VERSION);
    return new SearchIndex(
        Wire.decode(Arrays.copyOfRange(bytes, 1, bytes.length), Directory.class).pieces());
  }

  /** Saves its directory, and returns that file and then all others. */
  List<FileRef> save(FileSink sink) {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.write(Wire.compress(new Directory(pieces)));
    return Stream.concat(
            Stream.of(sink.save(out)), pieces.stream().map(piece -> piece.postings().file()))
        .toList();
  }

  List<Piece> pieces() {
    return pieces;
  }

  public boolean covers(IndexUnit unit) {
    return covered.contains(unit.name());
  }

  /** Tells the segments that may have all of some {@link IndexUnit#termsOfWords terms}. */
  public Predicate<Segment> segmentsWithAll(long[] terms, FileWork.Runner holders) {
    Set<String> found = probe(false, terms, holders).keySet();
    return segment -> {
      IndexUnit unit = new IndexUnit(segment, null);
      return found.contains(unit.name()) || !covers(unit);
    };
  }

  /** Gives a covered unit's rows that may have any of some {@link IndexUnit#termsOfKeys terms}. */
  public Function<IndexUnit, int[]> rowsWithAny(long[] terms, FileWork.Runner holders) {
    Map<String, IntList> found = probe(true, terms, holders);
    return unit -> found.getOrDefault(unit.name(), IntList.of()).toIntArray();
  }

  private Map<String, IntList> probe(boolean keys, long[] terms, FileWork.Runner holders) {
    List<Piece> asked =
        pieces.stream().filter(piece -> piece.postings().withRows() == keys).toList();
    List<PostingsFile.Places> answers =
        Parallel.map(
            asked,
            holders.atOnce(),
            piece -> holders.run(new PostingsFile.Probe(piece.postings(), terms, !keys)));
    Map<String, IntList> rows = new HashMap<>();
    for (int at = 0; at < asked.size(); at++) {
      for (int place : answers.get(at).places()) {
        rows.computeIfAbsent(
                asked.get(at).units().get(PostingsFile.unit(place)), _ -> new IntArrayList())
            .add(PostingsFile.row(place));
      }
    }
    return rows;
  }
}
