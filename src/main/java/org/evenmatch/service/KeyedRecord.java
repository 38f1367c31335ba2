package org.evenmatch.service;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.Entries;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Prepared;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.RecordIndex;
import org.evenmatch.score.ReferenceScorer;

/** One record of a snapshot, with the fields and keys that a job gives it. */
record KeyedRecord(JobSpec job, Column id, Prepared prepared) {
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
    long idHash = Entries.idHash(id, 0);
    return keys().mapToObj(key -> new RecordIndex.Entry(id.text(0), idHash, high(key), low(key)));
  }

  IntStream keys() {
    return IntStream.range(0, prepared.keys().rowStarts()[1]);
  }

  long high(int key) {
    return prepared.keys().high()[key];
  }

  long low(int key) {
    return prepared.keys().low()[key];
  }

  /** The position of a key among this record's, or -1. */
  int indexOf(long high, long low) {
    return keys().filter(key -> high(key) == high && low(key) == low).findFirst().orElse(-1);
  }

  /** The keys that the other record has too. The first one owns their pair. */
  IntStream sharedKeys(KeyedRecord other) {
    return keys().filter(key -> other.indexOf(high(key), low(key)) >= 0);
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
