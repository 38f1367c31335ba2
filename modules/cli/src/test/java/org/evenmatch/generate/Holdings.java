package org.evenmatch.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.ReferenceScorer;

/** Written files as the engine reads them, with their pairs found from the engine's own keys. */
final class Holdings {
  record Loaded(List<String> keys, Column[] compared, int row, RecordChunk chunk) {
    List<List<String>> values() {
      return Arrays.stream(compared).map(column -> column.texts(row)).toList();
    }

    List<String> field(String name) {
      return chunk.field(name).texts(row);
    }
  }

  final Map<String, Loaded> records = new HashMap<>();
  private final JobSpec job;

  Holdings(Night night) {
    job = JobFile.parse(night.ownJobFile("night"));
  }

  /** Adds, replaces and deletes records. */
  Holdings load(List<PartWriter.SourceFile> files) throws IOException {
    for (PartWriter.SourceFile file : files) {
      try (InputStream in = Files.newInputStream(file.path())) {
        ReadOptions options = ReadOptions.fromParameters(Map.of("source", file.source())::get);
        RecordFiles.read(file.path().toString(), in, options, file.path().getParent(), this::add);
      }
    }
    return this;
  }

  private void add(RecordChunk chunk) {
    PreparedChunk prepared = new Preparer(job).prepare(chunk);
    Keys keys = prepared.keys();
    Column[] compared = prepared.compared();
    for (int row = 0; row < chunk.rows(); row++) {
      List<String> own =
          IntStream.range(keys.rowStarts()[row], keys.rowStarts()[row + 1])
              .mapToObj(k -> keys.high()[k] + "/" + keys.low()[k])
              .toList();
      if (chunk.deletions().get(row)) {
        records.remove(chunk.ids().text(row));
      } else {
        records.put(chunk.ids().text(row), new Loaded(own, compared, row, chunk));
      }
    }
  }

  /** Counts each record's distinct earlier partners through an index of keys. */
  long pairs() {
    Map<String, IntArrayList> blocks = new HashMap<>();
    int[] lastPartner = new int[records.size() + 1];
    long pairs = 0;
    int number = 0;
    for (Loaded record : records.values()) {
      number++;
      for (String key : record.keys()) {
        IntArrayList block = blocks.computeIfAbsent(key, _ -> new IntArrayList(1));
        for (int i = 0; i < block.size(); i++) {
          pairs += lastPartner[block.getInt(i)] == number ? 0 : 1;
          lastPartner[block.getInt(i)] = number;
        }
        block.add(number);
      }
    }
    return pairs;
  }

  /** Compares these records with all others. */
  Set<Oracle.Pair> pairsOf(Collection<String> ids) {
    ReferenceScorer scorer = new ReferenceScorer(job.model());
    Outcomes outcomes = new Outcomes(job.model());
    Set<Oracle.Pair> pairs = new HashSet<>();
    for (String id : ids) {
      Loaded record = records.get(id);
      records.forEach(
          (otherId, other) -> {
            if (!id.equals(otherId) && !Collections.disjoint(record.keys(), other.keys())) {
              double score =
                  outcomes.score(
                      scorer.outcome(
                          record.compared(), record.row(), other.compared(), other.row()));
              pairs.add(
                  id.compareTo(otherId) < 0
                      ? new Oracle.Pair(id, otherId, score)
                      : new Oracle.Pair(otherId, id, score));
            }
          });
    }
    return pairs;
  }
}
