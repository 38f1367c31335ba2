package org.evenmatch.service;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.EntryFormat;
import org.evenmatch.analysis.Key;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.RecordIndex;
import org.evenmatch.score.ReferenceScorer;

/** One record of a snapshot, with the fields and keys that a job gives it. */
record KeyedRecord(JobSpec job, Column id, PreparedChunk prepared) {
  /** The live records among these ids. */
  static Map<String, KeyedRecord> find(
      CommittedJob job, FileWork.Runner runner, Collection<String> ids) {
    return of(job.spec(), job.snapshot().find(runner, ids));
  }

  static Map<String, KeyedRecord> of(JobSpec job, Map<String, RecordChunk> rows) {
    Map<String, KeyedRecord> records = new HashMap<>();
    rows.forEach(
        (id, row) ->
            records.put(id, new KeyedRecord(job, row.ids(), new Preparer(job).prepare(row))));
    return records;
  }

  /** The record under each of its keys. */
  Stream<RecordIndex.Entry> entries() {
    long idHash = EntryFormat.idHash(id, 0);
    return keys()
        .mapToObj(this::key)
        .map(key -> new RecordIndex.Entry(id.text(0), idHash, key.high(), key.low()));
  }

  IntStream keys() {
    return IntStream.range(0, prepared.keys().rowStarts()[1]);
  }

  private Key key(int position) {
    return new Key(prepared.keys().high()[position], prepared.keys().low()[position]);
  }

  /** The positions of the keys that the other record has too. */
  IntStream sharedKeys(KeyedRecord other) {
    Set<Key> others = other.keys().mapToObj(other::key).collect(Collectors.toSet());
    return keys().filter(position -> others.contains(key(position)));
  }

  /** The values of those keys. The first one owns the pair in that result. */
  List<KeyValues> sharedValues(KeyedRecord other, Manifest manifest) {
    Map<Key, Integer> ranks = new HashMap<>();
    manifest
        .firstOwners()
        .forEach(split -> ranks.put(new Key(split.keyHigh(), split.keyLow()), ranks.size()));
    return sharedKeys(other)
        .boxed()
        .sorted(Comparator.comparing(position -> ranks.getOrDefault(key(position), ranks.size())))
        .map(this::values)
        .toList();
  }

  /** The values of one of this record's keys. */
  KeyValues values(Key key) {
    return values(keys().filter(position -> key(position).equals(key)).findFirst().orElseThrow());
  }

  KeyValues values(int key) {
    int rule = prepared.keys().rules()[key];
    return new KeyValues(rule + 1, job.blocking().get(rule), prepared.keyValues(0, key));
  }

  /** The pair's outcome by the reference scorer. */
  long outcome(KeyedRecord other) {
    return new ReferenceScorer(job.model())
        .outcome(prepared.compared(), 0, other.prepared.compared(), 0);
  }
}
