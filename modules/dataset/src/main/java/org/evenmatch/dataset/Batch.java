package org.evenmatch.dataset;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.legacy.OlderBatches;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * What one {@code load} or {@code delete} stored. Its rows are its segments' rows, but for any
 * omissions. Earlier batches of its source, which it replaces, may list the same files.
 *
 * @param source the source that all its ids belong to, if it has one
 * @param replaces whether it ends all earlier records of its source
 * @param index the entries of its rows and deletions; overridden ones may be left out
 * @param ids the range of those entries' ids, unless there are none
 * @param fieldBytes the uncompressed size of each field's columns
 * @param displaced the rows that a later row or deletion of this batch overrides
 * @param marcReader the version of the oldest reader that made a MARC record in it, or {@link
 *     #NO_MARC}
 * @param omissions null if it has all rows of its segments, numbered from 0 without a gap
 * @param ends null before format 8; a merged dump has those of the dump alone
 * @param dump only a batch that {@code replaces} has one
 * @param binaryIds the lengths at which its hexadecimal ids spell bytes, without the source's
 *     prefix; null for none, and before format 8
 */
public record Batch(
    @Nullable String source,
    boolean replaces,
    List<Segment> segments,
    List<IndexFile> index,
    @Nullable IdRange ids,
    long idBytes,
    @JsonSerialize(using = FieldSizesCodec.Writer.class)
        @JsonDeserialize(using = FieldSizesCodec.Reader.class)
        Map<String, Long> fieldBytes,
    int rows,
    int deletions,
    int displaced,
    int marcReader,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Omissions omissions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FileEnds ends,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DumpNote dump,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> binaryIds) {

  /** The most rows and deletions in one batch. */
  public static final int MAX_ROWS = 1_000_000_000;

  public static final int NO_MARC = 0;

  public Batch {
    segments = List.copyOf(segments);
    index = List.copyOf(index);
    fieldBytes = FieldSizes.copyOf(fieldBytes);
  }

  /** A batch that omits no row. */
  public Batch(
      @Nullable String source,
      boolean replaces,
      List<Segment> segments,
      List<IndexFile> index,
      @Nullable IdRange ids,
      long idBytes,
      Map<String, Long> fieldBytes,
      int rows,
      int deletions,
      int displaced,
      int marcReader) {
    this(
        source,
        replaces,
        segments,
        index,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        marcReader,
        null,
        null,
        null,
        null);
  }

  /** A batch without MARC records. */
  public Batch(
      @Nullable String source,
      boolean replaces,
      List<Segment> segments,
      List<IndexFile> index,
      @Nullable IdRange ids,
      long idBytes,
      Map<String, Long> fieldBytes,
      int rows,
      int deletions,
      int displaced) {
    this(
        source,
        replaces,
        segments,
        index,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        NO_MARC);
  }

  /** Formats 1 to 5 did not store the reader. */
  @JsonCreator
  static Batch stored(
      @JsonProperty("source") @Nullable String source,
      @JsonProperty("replaces") boolean replaces,
      @JsonProperty("segments") List<Segment> segments,
      @JsonProperty("index") List<IndexFile> index,
      @JsonProperty("ids") @Nullable IdRange ids,
      @JsonProperty("idBytes") long idBytes,
      @JsonProperty("fieldBytes") Map<String, Long> fieldBytes,
      @JsonProperty("rows") int rows,
      @JsonProperty("deletions") int deletions,
      @JsonProperty("displaced") int displaced,
      @JsonProperty("marcReader") @Nullable Integer marcReader,
      @JsonProperty("omissions") @Nullable Omissions omissions,
      @JsonProperty("ends") @Nullable FileEnds ends,
      @JsonProperty("dump") @Nullable DumpNote dump,
      @JsonProperty("binaryIds") @Nullable List<Integer> binaryIds) {
    return new Batch(
        source,
        replaces,
        segments,
        index,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        marcReader != null
            ? marcReader
            : OlderBatches.marcReader(source, FieldSizes.copyOf(fieldBytes).names(), index),
        omissions,
        ends,
        dump,
        binaryIds);
  }

  /** The oldest reader of the MARC records in some batches, or {@link #NO_MARC}. */
  public static int oldestReader(Stream<Batch> batches) {
    return batches.filter(Batch::hasMarc).mapToInt(Batch::marcReader).min().orElse(NO_MARC);
  }

  /** Whether it has rows, of which some may be MARC records. */
  boolean hasMarc() {
    return marcReader != NO_MARC && rows > 0;
  }

  /** Whether each of its rows has its original. */
  public boolean hasOriginals() {
    return segments.stream().allMatch(Segment::hasOriginals);
  }

  public Batch withMarcReader(int reader) {
    return new Batch(
        source,
        replaces,
        segments,
        index,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        reader,
        omissions,
        ends,
        dump,
        binaryIds);
  }

  public Batch withNotes(@Nullable FileEnds fileEnds, @Nullable DumpNote note) {
    return new Batch(
        source,
        replaces,
        segments,
        index,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        marcReader,
        omissions,
        fileEnds,
        note,
        binaryIds);
  }

  public Batch withBinaryIds(List<Integer> lengths) {
    return new Batch(
        source,
        replaces,
        segments,
        index,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        marcReader,
        omissions,
        ends,
        dump,
        lengths.isEmpty() || rows == 0 ? null : lengths);
  }

  /** How many of its first segments have the records that its source's last dump brought. */
  public int dumpSegments() {
    Integer merged = fileEnds().dumpSegments();
    return merged != null ? merged : replaces ? segments.size() : 0;
  }

  /** Its {@link #ends}, or the safe reading of an older batch. */
  public FileEnds fileEnds() {
    if (ends != null) {
      return ends;
    }
    return rows == 0 && !replaces ? FileEnds.NONE : FileEnds.ANY;
  }

  public DumpNote.@Nullable Hold hold() {
    return dump == null ? null : dump.hold();
  }

  /** The segments with the records that it holds. */
  public List<Segment> heldSegments() {
    DumpNote.Hold hold = hold();
    return segments.subList(
        segments.size() - (hold == null ? 0 : hold.segments()), segments.size());
  }

  /** The names of its fields. Batches with the same fields give the same list object. */
  public List<String> fields() {
    return FieldSizes.copyOf(fieldBytes).names();
  }

  /** Where its segments, its index files, its masks and its files' ends are stored. */
  public List<Part> parts() {
    Stream<Part> masks = omissions == null ? Stream.of() : omissions.masks().stream();
    return Stream.of(
            segments.stream().map(Segment::part),
            index.stream().map(IndexFile::part),
            masks,
            Stream.ofNullable(ends == null ? null : ends.many()))
        .flatMap(parts -> parts)
        .toList();
  }

  /** The files that it is stored in. Other batches may share those that are packs. */
  public List<FileRef> files() {
    return parts().stream().map(Part::file).distinct().toList();
  }

  /** The size of one stored copy. */
  public long bytes() {
    return parts().stream().mapToLong(Part::size).sum();
  }

  /** The same batch with some of its files replaced by copies. */
  public Batch withFiles(Function<FileRef, FileRef> copy) {
    return withParts(part -> new Part(copy.apply(part.file()), part.extent()));
  }

  /** A batch of the same source that has no entries. */
  public Batch emptied(boolean keepFields) {
    Map<String, Long> fields = new LinkedHashMap<>(keepFields ? fieldBytes : Map.of());
    fields.replaceAll((_, _) -> 0L);
    return new Batch(source, false, List.of(), List.of(), null, 0, fields, 0, 0, 0);
  }

  /** The same batch, stored elsewhere. */
  public Batch withParts(UnaryOperator<Part> move) {
    return new Batch(
        source,
        replaces,
        segments.stream().map(segment -> segment.at(move.apply(segment.part()))).toList(),
        index.stream().map(file -> file.at(move.apply(file.part()))).toList(),
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        marcReader,
        omissions == null ? null : omissions.withParts(move),
        ends == null ? null : ends.withParts(move),
        dump,
        binaryIds);
  }

  /** The same batch with another index of the same entries. */
  public Batch withIndex(List<IndexFile> other) {
    return new Batch(
        source,
        replaces,
        segments,
        other,
        ids,
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        marcReader,
        omissions,
        ends,
        dump,
        binaryIds);
  }

  /** Whether it has rows that a release before 0.5.0 indexed. */
  public boolean lacksChecks() {
    return rows > 0 && index.stream().anyMatch(IndexFile::lacksChecks);
  }

  /** Whether it may end records without supplying new ones in their place. */
  public boolean removes() {
    return replaces || deletions > 0;
  }

  /** Whether it may add or end a record with an id in this range. */
  public boolean affects(IdRange range) {
    return overlaps(range)
        || (replaces && source != null && IdRange.ofSource(source).overlaps(range));
  }

  public boolean overlaps(IdRange range) {
    return ids != null && ids.overlaps(range);
  }

  /** Each segment with the rows that the batch omits. */
  public List<SnapshotPart.Piece> pieces() {
    return omissions != null
        ? omissions.applyTo(segments)
        : segments.stream().map(each -> new SnapshotPart.Piece(each, each.rows(), null)).toList();
  }

  /** The first row of each segment. */
  public int[] segmentStarts() {
    return omissions == null
        ? startsOf(segments)
        : omissions.starts().stream().mapToInt(Integer::intValue).toArray();
  }

  /** The number after those of all its segments' rows. */
  public int nextRow() {
    return segments.isEmpty()
        ? 0
        : segmentStarts()[segments.size() - 1] + segments.getLast().rows();
  }

  /** The same for segments whose rows are numbered without a gap. */
  public static int[] startsOf(List<Segment> segments) {
    int[] starts = new int[segments.size()];
    for (int i = 1; i < starts.length; i++) {
      starts[i] = starts[i - 1] + segments.get(i - 1).rows();
    }
    return starts;
  }

  /** The segment that holds a row, given the {@link #segmentStarts}. */
  public static int segmentOf(int[] starts, int row) {
    int found = Arrays.binarySearch(starts, row);
    return found >= 0 ? found : -found - 2;
  }
}
