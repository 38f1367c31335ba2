package org.evenmatch.dataset;

import com.dynatrace.hash4j.hashing.HashValue128;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** Finds live records by id, through the batches' indexes. */
public final class RecordLookup {
  private record Wanted(String id, IdRange range, long high, long low) {
    static Wanted of(String id) {
      byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
      HashValue128 hash = IndexWriter.hash(utf8, 0, utf8.length);
      return new Wanted(
          id, IdRange.of(utf8), hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }
  }

  /** Two numbers for each entry found: that of the hash that was asked for, and its position. */
  record Positions(int[] found) implements Packed {}

  /** Looks for hashes in one index file. Their upper halves must rise. */
  record FindPositions(IndexFile index, long[] high, long[] low) implements FileWork<Positions> {
    @Override
    public FileRef file() {
      return index.file();
    }

    @Override
    public Positions run(FileSource files) {
      FileSource source = index.part().open(files);
      long[] fences = index.fences(source);
      IntArrayList found = new IntArrayList();
      IndexFile.Span held = null;
      byte[] pages = new byte[0];
      for (int id = 0; id < high.length; id++) {
        IndexFile.Span span = index.pagesOf(fences, new HashRange(high[id], high[id]));
        if (!span.equals(held)) {
          pages = index.read(source, span.first(), span.end()).array();
          held = span;
        }
        for (ByteReader entries = new ByteReader(pages); entries.hasMore(); ) {
          long entryHigh = entries.readLong();
          long entryLow = entries.readLong();
          int position = entries.readInt();
          if (entryHigh == high[id] && entryLow == low[id]) {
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

  record Rows(Column ids, Map<String, Column> fields) implements Packed {}

  record ReadRows(Segment segment, int[] rows) implements FileWork<Rows> {
    @Override
    public FileRef file() {
      return segment.file();
    }

    @Override
    public Rows run(FileSource files) {
      RecordChunk chunk = Chunks.select(segment.read(files, _ -> true), rows);
      return new Rows(chunk.ids(), chunk.fields());
    }

    @Override
    public Class<Rows> answerType() {
      return Rows.class;
    }
  }

  private record Probe(int batch, IndexFile file, List<Wanted> wanted) {}

  private record Hit(String id, int batch, int position) {}

  private record Row(String id, int row) {}

  private RecordLookup() {}

  /** The live records among these ids, each as a chunk of one row with all its fields. */
  public static Map<String, RecordChunk> find(
      FileWork.Runner runner, Snapshot snapshot, Collection<String> ids) {
    List<Batch> batches = snapshot.batches();
    Map<String, Hit> latest = new HashMap<>();
    for (List<Hit> hits :
        Parallel.map(probes(batches, ids), runner.atOnce(), probe -> probe(runner, probe))) {
      hits.forEach(hit -> latest.put(hit.id(), hit));
    }
    List<ReplacedSources> replaced = ReplacedSources.of(batches);
    Map<Segment, List<Row>> bySegment = new HashMap<>();
    for (Hit hit : latest.values()) {
      if (IndexFile.holdsRow(hit.position()) && !replaced.get(hit.batch()).covers(hit.id())) {
        Batch batch = batches.get(hit.batch());
        int[] starts = batch.segmentStarts();
        int row = IndexFile.row(hit.position());
        int segment = Batch.segmentOf(starts, row);
        bySegment
            .computeIfAbsent(batch.segments().get(segment), _ -> new ArrayList<>())
            .add(new Row(hit.id(), row - starts[segment]));
      }
    }
    Map<String, RecordChunk> found = new HashMap<>();
    Parallel.map(
            List.copyOf(bySegment.entrySet()),
            runner.atOnce(),
            entry -> read(runner, entry.getKey(), entry.getValue()))
        .forEach(found::putAll);
    return found;
  }

  /** The index files that may hold any of the ids, from the oldest entries to the latest. */
  private static List<Probe> probes(List<Batch> batches, Collection<String> ids) {
    List<Wanted> wanted =
        ids.stream()
            .distinct()
            .map(Wanted::of)
            .sorted(Comparator.comparingLong(Wanted::high))
            .toList();
    List<Probe> probes = new ArrayList<>();
    for (int number = 0; number < batches.size(); number++) {
      Batch batch = batches.get(number);
      List<Wanted> inRange = wanted.stream().filter(id -> batch.overlaps(id.range())).toList();
      for (IndexFile file : inRange.isEmpty() ? List.<IndexFile>of() : batch.index()) {
        List<Wanted> inFile =
            inRange.stream()
                .filter(id -> file.firstHash() <= id.high() && id.high() <= file.lastHash())
                .toList();
        if (!inFile.isEmpty()) {
          probes.add(new Probe(number, file, inFile));
        }
      }
    }
    return probes;
  }

  private static List<Hit> probe(FileWork.Runner runner, Probe probe) {
    List<Wanted> wanted = probe.wanted();
    long[] high = wanted.stream().mapToLong(Wanted::high).toArray();
    long[] low = wanted.stream().mapToLong(Wanted::low).toArray();
    int[] found = runner.run(new FindPositions(probe.file(), high, low)).found();
    List<Hit> hits = new ArrayList<>();
    for (int at = 0; at < found.length; at += 2) {
      hits.add(new Hit(wanted.get(found[at]).id(), probe.batch(), found[at + 1]));
    }
    return hits;
  }

  private static Map<String, RecordChunk> read(
      FileWork.Runner runner, Segment segment, List<Row> rows) {
    Rows read = runner.run(new ReadRows(segment, rows.stream().mapToInt(Row::row).toArray()));
    RecordChunk chunk = new RecordChunk(read.ids(), read.fields(), new BitSet());
    Map<String, RecordChunk> records = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      records.put(rows.get(row).id(), Chunks.select(chunk, new int[] {row}));
    }
    return records;
  }
}
