package org.evenmatch.dataset;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;

/** Finds live records by id, through the batches' indexes. */
public final class RecordLookup {
  private static final int PROBES_AT_ONCE = 16;
  private static final int SEGMENTS_AT_ONCE = 4;

  private record Wanted(String id, IdRange range, long high, long low) {
    static Wanted of(String id) {
      byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
      HashValue128 hash = IndexWriter.hash(utf8, 0, utf8.length);
      return new Wanted(
          id, IdRange.of(utf8), hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }
  }

  private record Probe(int batch, IndexFile file, List<Wanted> wanted) {}

  private record Hit(String id, int batch, int position) {}

  private record Row(String id, int row) {}

  private RecordLookup() {}

  /** The live records among these ids, each as a chunk of one row with all its fields. */
  public static Map<String, RecordChunk> find(
      FileSource files, Snapshot snapshot, Collection<String> ids) {
    List<Batch> batches = snapshot.batches();
    Map<String, Hit> latest = new HashMap<>();
    for (List<Hit> hits :
        Parallel.map(probes(batches, ids), PROBES_AT_ONCE, probe -> probe(files, probe))) {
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
            SEGMENTS_AT_ONCE,
            entry -> read(files, entry.getKey(), entry.getValue()))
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

  private static List<Hit> probe(FileSource files, Probe probe) {
    IndexFile file = probe.file();
    FileSource source = StoredFiles.prefetchIfSmall(files, file.file());
    long[] fences = file.fences(source);
    List<Hit> hits = new ArrayList<>();
    IndexFile.Span held = null;
    byte[] pages = new byte[0];
    for (Wanted id : probe.wanted()) {
      IndexFile.Span span = file.pagesOf(fences, new HashRange(id.high(), id.high()));
      if (!span.equals(held)) {
        pages = file.read(source, span.first(), span.end()).array();
        held = span;
      }
      for (ByteReader entries = new ByteReader(pages); entries.hasMore(); ) {
        long high = entries.readLong();
        long low = entries.readLong();
        int position = entries.readInt();
        if (high == id.high() && low == id.low()) {
          hits.add(new Hit(id.id(), probe.batch(), position));
        }
      }
    }
    return hits;
  }

  private static Map<String, RecordChunk> read(FileSource files, Segment segment, List<Row> rows) {
    RecordChunk chunk = segment.read(files, _ -> true);
    return rows.stream()
        .collect(Collectors.toMap(Row::id, row -> Chunks.select(chunk, new int[] {row.row()})));
  }
}
