package org.evenmatch.dataset.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexPages;
import org.evenmatch.dataset.read.IndexSearch.Hit;
import org.evenmatch.dataset.read.IndexSearch.Probe;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Finds live records by id, through the batches' indexes. */
public final class RecordLookup {
  private static final int IDS_AT_ONCE = 8192;

  /** What the answers for segments that are read at once may take together. */
  private static final int BYTES_AT_ONCE = 4 << 20;

  private static final int SMALL_SEGMENT_BYTES = 128 << 10;

  /** Two numbers for each entry found: that of the hash that was asked for, and its position. */
  record Positions(int[] found) implements Packed {}

  /** Looks for ids in one index file. Their {@link IdHash}es lie end to end, and must rise. */
  record FindPositions(IndexFile index, byte[] hashes) implements FileWork<Positions> {
    @Override
    public FileRef file() {
      return index.file();
    }

    @Override
    public Positions run(FileSource files) {
      IndexPages pages = new IndexPages(index, files);
      IntArrayList found = new IntArrayList();
      IndexPages.Span held = null;
      byte[] bytes = new byte[0];
      // The entries before this place have lower hashes than all that are still wanted.
      int from = 0;
      ByteReader in = new ByteReader(hashes);
      for (int id = 0; in.hasMore(); id++) {
        IdHash wanted = IdHash.read(in, true);
        IndexPages.Span span = pages.holding(new HashRange(wanted.high(), wanted.high()));
        if (!span.equals(held)) {
          bytes = pages.read(span);
          held = span;
          from = 0;
        }
        for (ByteReader entries = new ByteReader(bytes, from, bytes.length - from);
            entries.hasMore(); ) {
          IdHash entry = IdHash.read(entries, pages.areChecked());
          int position = entries.readInt();
          if (entry.high() < wanted.high()) {
            from = entries.position();
          } else if (entry.high() > wanted.high()) {
            break;
          } else if (entry.standsFor(wanted)) {
            found.add(id);
            found.add(position);
          }
        }
      }
      return new Positions(found.toIntArray());
    }

    @Override
    public Class<Positions> answerType() {
      return Positions.class;
    }
  }

  record Rows(Column ids, Map<String, Column> fields, List<Originals.Page> originals)
      implements Packed {}

  /**
   * Reads some rows, or none if they take over {@code mostBytes}.
   *
   * @param fields null for all
   */
  record ReadRows(Segment segment, int[] rows, @Nullable List<String> fields, int mostBytes)
      implements FileWork<Rows> {
    @Override
    public FileRef file() {
      return segment.file();
    }

    @Override
    public Rows run(FileSource files) {
      Predicate<String> wanted =
          fields == null ? name -> !FieldNames.isReserved(name) : Set.copyOf(fields)::contains;
      RecordChunk chunk = segment.read(files, wanted, rows);
      List<Originals.Page> originals = chunk.originals().pages(chunk.rows());
      return Chunks.rawBytes(chunk) + Originals.of(originals).heldBytes() > mostBytes
          ? new Rows(Column.missing(0), Map.of(), List.of())
          : new Rows(chunk.ids(), chunk.fields(), originals);
    }

    @Override
    public boolean isLookUp() {
      return segment.part().size() <= SMALL_SEGMENT_BYTES;
    }

    @Override
    public Class<Rows> answerType() {
      return Rows.class;
    }
  }

  /** A row of the batch at some place in a snapshot. */
  public record Place(int batch, int row) {}

  private RecordLookup() {}

  /** The live records among these ids, each as a chunk of one row with all its fields. */
  public static Map<String, RecordChunk> find(
      FileWork.Runner runner, Snapshot snapshot, Collection<String> ids) {
    Map<String, RecordChunk> found = new HashMap<>();
    visit(
        runner,
        snapshot,
        List.copyOf(ids),
        null,
        record -> {
          found.put(record.ids().text(0), record);
          return true;
        });
    return found;
  }

  /**
   * Gives the live records among these ids, in any order and each as a chunk of one row, for as
   * long as the visitor says yes. It holds about one segment at a time.
   *
   * @param ids one that comes twice may be visited twice
   * @param fields those to read, or null for all but the original
   * @return whether it came to the end
   */
  public static boolean visit(
      FileWork.Runner runner,
      Snapshot snapshot,
      List<String> ids,
      @Nullable Set<String> fields,
      Predicate<RecordChunk> visitor) {
    List<String> names = fields == null ? null : List.copyOf(fields);
    return groups(ids, IDS_AT_ONCE).stream()
        .allMatch(
            some ->
                groups(locate(runner, snapshot, some), runner.atOnce()).stream()
                    .allMatch(
                        segments ->
                            read(
                                runner, segments, _ -> names, chunk -> visitRows(chunk, visitor))));
  }

  /**
   * Gives the live records among many ids, as a chunk for each segment. Unlike {@link #visit}, it
   * opens no page of originals twice.
   */
  public static void visitSegments(
      FileWork.Runner runner,
      Snapshot snapshot,
      List<String> ids,
      Function<Segment, @Nullable List<String>> fields,
      Consumer<RecordChunk> visitor) {
    List<Map.Entry<Segment, IntArrayList>> segments = locate(runner, snapshot, ids);
    segments.forEach(segment -> segment.getValue().sort(null));
    // A row of MARC takes about 500 bytes, while its original is compressed.
    int atOnce =
        Math.clamp(
            BYTES_AT_ONCE / 1024L * segments.size() / Math.max(1, ids.size()), 1, runner.atOnce());
    for (List<Map.Entry<Segment, IntArrayList>> some : groups(segments, atOnce)) {
      var _ =
          read(
              runner,
              some,
              fields,
              chunk -> {
                visitor.accept(chunk);
                return true;
              });
    }
  }

  /** Those of the ids that a live record has. It reads only the indexes. */
  public static Set<String> liveIds(FileWork.Runner runner, Snapshot snapshot, List<String> ids) {
    return groups(ids, IDS_AT_ONCE).stream()
        .flatMap(some -> live(runner, snapshot, some).stream())
        .map(Hit::id)
        .collect(Collectors.toSet());
  }

  /** Where the live records among these ids are. It reads only the indexes. */
  public static Map<String, Place> places(
      FileWork.Runner runner, Snapshot snapshot, List<String> ids) {
    return groups(ids.stream().distinct().toList(), IDS_AT_ONCE).stream()
        .flatMap(some -> live(runner, snapshot, some).stream())
        .collect(
            Collectors.toMap(
                Hit::id, hit -> new Place(hit.batch(), IndexFile.row(hit.position()))));
  }

  /**
   * As little of a snapshot as {@link #places} needs for some ids: its batches, without segments
   * and with only the index files that may hold them.
   */
  public static Snapshot indexesOf(Snapshot snapshot, List<String> ids) {
    Map<Integer, List<IndexFile>> needed =
        IndexSearch.probes(snapshot.batches(), ids).stream()
            .collect(
                Collectors.groupingBy(
                    Probe::batch, Collectors.mapping(Probe::file, Collectors.toList())));
    List<Batch> batches = new ArrayList<>();
    for (Batch batch : snapshot.batches()) {
      List<IndexFile> index = needed.getOrDefault(batches.size(), List.of());
      batches.add(
          new Batch(
              batch.source(),
              batch.replaces(),
              List.of(),
              index,
              batch.ids(),
              0,
              Map.of(),
              0,
              0,
              0));
    }
    return new Snapshot(batches);
  }

  /** The rows of the live records among these ids, by their segment's {@link RowReader#nameOf}. */
  public static Map<String, IntSet> liveRows(
      FileWork.Runner runner, Snapshot snapshot, List<String> ids) {
    Map<String, IntSet> rows = new HashMap<>();
    for (List<String> some : groups(ids, IDS_AT_ONCE)) {
      for (Map.Entry<Segment, IntArrayList> found : locate(runner, snapshot, some)) {
        rows.computeIfAbsent(RowReader.nameOf(found.getKey()), _ -> new IntOpenHashSet())
            .addAll(found.getValue());
      }
    }
    return rows;
  }

  /** The batches that hold the live records among these ids. */
  public static Stream<Batch> holders(FileWork.Runner runner, Snapshot snapshot, List<String> ids) {
    return groups(ids, IDS_AT_ONCE).stream()
        .flatMap(some -> live(runner, snapshot, some).stream())
        .map(Hit::batch)
        .distinct()
        .map(snapshot.batches()::get);
  }

  /** Those of the ids for which a batch has neither a row nor a deletion. */
  public static List<String> lacking(FileWork.Runner runner, Batch batch, Collection<String> ids) {
    Set<String> held = IndexSearch.latest(runner, List.of(batch), ids).keySet();
    return ids.stream().filter(id -> !held.contains(id)).toList();
  }

  private static <T> List<List<T>> groups(List<T> items, int size) {
    return items.stream().gather(Gatherers.windowFixed(size)).toList();
  }

  /** The segments that have any of the records, with their rows. */
  private static List<Map.Entry<Segment, IntArrayList>> locate(
      FileWork.Runner runner, Snapshot snapshot, List<String> ids) {
    Map<Segment, IntArrayList> bySegment = new HashMap<>();
    for (Hit hit : live(runner, snapshot, ids)) {
      Batch batch = snapshot.batches().get(hit.batch());
      int[] starts = batch.segmentStarts();
      int row = IndexFile.row(hit.position());
      int segment = Batch.segmentOf(starts, row);
      bySegment
          .computeIfAbsent(batch.segments().get(segment), _ -> new IntArrayList())
          .add(row - starts[segment]);
    }
    return List.copyOf(bySegment.entrySet());
  }

  /** The entries of the live records among these ids. */
  private static List<Hit> live(FileWork.Runner runner, Snapshot snapshot, List<String> ids) {
    List<ReplacedSources> replaced = ReplacedSources.of(snapshot.batches());
    return IndexSearch.latest(runner, snapshot.batches(), ids).values().stream()
        .filter(
            hit ->
                IndexFile.holdsRow(hit.position()) && !replaced.get(hit.batch()).covers(hit.id()))
        .toList();
  }

  /** Reads the segments at once, and again one by one those whose rows proved too long for that. */
  private static boolean read(
      FileWork.Runner runner,
      List<Map.Entry<Segment, IntArrayList>> segments,
      Function<Segment, @Nullable List<String>> fields,
      Predicate<RecordChunk> visitor) {
    BiFunction<Map.Entry<Segment, IntArrayList>, Integer, Rows> read =
        (segment, mostBytes) ->
            runner.run(
                new ReadRows(
                    segment.getKey(),
                    segment.getValue().toIntArray(),
                    fields.apply(segment.getKey()),
                    mostBytes));
    int share = segments.size() == 1 ? Integer.MAX_VALUE : BYTES_AT_ONCE / segments.size();
    List<Rows> answers =
        Parallel.map(segments, segments.size(), segment -> read.apply(segment, share));
    for (int i = 0; i < segments.size(); i++) {
      Rows rows = answers.get(i);
      if (rows.ids().rows() == 0) {
        rows = read.apply(segments.get(i), Integer.MAX_VALUE);
      }
      RecordChunk chunk =
          new RecordChunk(rows.ids(), rows.fields(), new BitSet(), Originals.of(rows.originals()));
      if (!visitor.test(chunk)) {
        return false;
      }
    }
    return true;
  }

  private static boolean visitRows(RecordChunk chunk, Predicate<RecordChunk> visitor) {
    for (int row = 0; row < chunk.rows(); row++) {
      Waits.checkInterrupt();
      if (!visitor.test(Chunks.select(chunk, new int[] {row}))) {
        return false;
      }
    }
    return true;
  }
}
