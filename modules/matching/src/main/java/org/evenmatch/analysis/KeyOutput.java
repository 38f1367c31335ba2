package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/** The output of one task of the keys stage: entries, and {@link KeyPostings}. */
final class KeyOutput {
  private static final BitSet NO_KEYS = new BitSet();

  private final TaskContext context;
  private final ChangeKind kind;
  private final JobSpec job;
  private final KeyLayout layout;
  private final Preparer preparer;
  private final TableKeys tableKeys;
  private final TaskContext.PartitionWriter output;
  private final EntryWriter entries;
  private final KeyPostings.Sender postings;
  private final RecordStatistics.Counter statistics;
  private long versions;

  /** Takes a few prepared records, and the position of the first in their chunk. */
  private interface Run {
    void accept(Column ids, PreparedChunk prepared, int first);
  }

  /** An unchanged record or one that went, with the table keys under which it was found. */
  record Found(long version, boolean went, long[] sortedKeys) {}

  KeyOutput(TaskContext context, ChangeKind kind, int number, String decision) {
    this.context = context;
    this.kind = kind;
    job = kind == ChangeKind.WENT ? RunJob.ofParent(context) : RunJob.of(context);
    layout = KeyLayout.of(context, decision);
    preparer = new Preparer(job);
    tableKeys = new TableKeys(layout.big(), layout.numberedKeys());
    output = context.output(layout.partitions(), layout.keptPartition());
    entries =
        new EntryWriter(
            job, RunJob.sources(context), layout, EntryCode.tables(context), number, kind, output);
    postings = new KeyPostings.Sender(output, layout.postings());
    statistics = new RecordStatistics.Counter(job);
  }

  JobSpec job() {
    return job;
  }

  /** Writes records that came or went, and returns whether one has a key. */
  boolean writeChanged(RecordChunk chunk, long firstVersion) {
    boolean listed = kind == ChangeKind.CAME && layout.tableShards() > 0;
    boolean[] keyed = {false};
    prepare(
        chunk,
        (ids, prepared, first) -> {
          Keys keys = prepared.keys();
          keyed[0] |= keys.rowStarts()[ids.rows()] > 0;
          for (int row = 0; listed && row < ids.rows(); row++) {
            list(ids, keys, row, firstVersion + first + row, false);
          }
          Column[] compared = prepared.compared();
          statistics.add(ids, compared, prepared);
          entries.write(ids, compared, prepared, NO_KEYS);
        });
    return keyed[0];
  }

  /**
   * Writes the entries of the unchanged records, and cancels those that went in the table. An
   * unchanged record keeps only the keys that found it and those of stored blocks, among which is
   * the owner of each of its pairs with a changed one.
   */
  void writeFound(RecordChunk chunk, List<Found> found) {
    ChangeScope changes = Objects.requireNonNull(layout.changes());
    prepare(
        chunk,
        (ids, prepared, first) -> {
          Keys keys = prepared.keys();
          BitSet needless = new BitSet();
          for (int row = 0; row < ids.rows(); row++) {
            Found record = found.get(first + row);
            if (record.went) {
              list(ids, keys, row, record.version, true);
            }
            for (int key = keys.rowStarts()[row]; key < keys.rowStarts()[row + 1]; key++) {
              boolean needed =
                  changes.isStored(tableKeys.numberOf(keys, key))
                      || Arrays.binarySearch(record.sortedKeys, tableKeys.of(keys, key)) >= 0;
              needless.set(key, record.went || !needed);
            }
          }
          entries.write(ids, prepared.compared(), prepared, needless);
        });
  }

  KeyWork.Summary summary(BitSet keyedPieces) {
    return entries.summary(statistics.result(), postings.sent(), keyedPieces, versions);
  }

  private void list(Column ids, Keys keys, int row, long version, boolean cancels) {
    postings.send(TableKeys.ofId(ids, row), version, cancels);
    for (int key = keys.rowStarts()[row]; key < keys.rowStarts()[row + 1]; key++) {
      postings.send(tableKeys.of(keys, key), version, cancels);
    }
    versions++;
  }

  private void prepare(RecordChunk chunk, Run runs) {
    int[] done = {0};
    BiConsumer<Column, PreparedChunk> listener =
        (ids, prepared) -> {
          runs.accept(ids, prepared, done[0]);
          done[0] += ids.rows();
        };
    if (chunk.rows() == 0) {
      return;
    }
    // What a small record's body leaves out depends on its place in its run.
    if (layout.code().hasLargeRecords()) {
      ChunkSlicer.prepareInLongRuns(context, preparer, chunk, listener);
    } else {
      ChunkSlicer.prepare(context, preparer, chunk, listener);
    }
  }
}
