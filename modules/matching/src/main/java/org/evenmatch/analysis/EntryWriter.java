package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.analysis.code.SentKeys;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;

/**
 * Writes records in the {@link EntryFormat}, and counts them into their part's column of the
 * matrix.
 */
final class EntryWriter {
  /** An entry carries its record's earlier keys, which is cheap up to this many keys. */
  private static final int FEW_KEYS = 16;

  /** Records with more do the same while that adds only this many keys to the mean record. */
  private static final int SPARE_KEYS_PER_RECORD = 16;

  private static final int LEAST_SPARE_KEYS = 1 << 15;

  /** No record's entries copy its text into more than this. */
  private static final int MOST_BODY_BYTES = 1 << 20;

  /** What a stub adds to its id: a sign, a hash and three numbers. */
  private static final int USUAL_STUB_BYTES = 15;

  private static final int MOST_SIZE_BYTES = 5;
  private static final int WIDE_PIECE_BYTES = 64 << 10;

  private final LinkedSources sources;
  private final KeyLayout layout;
  private final BodyCode code;
  private final BodyCode.Writer bodies;
  private final int part;
  private final ChangeKind kind;
  private final byte[] mark;
  private final TaskContext.PartitionWriter output;
  private final BigKeys.Index big;
  private final MatrixColumn.Builder column;
  private final KeyPrefixes prefixes;
  private final SettledLists lists;
  private final SentKeys sentKeys;
  private final ByteWriter entry = new ByteWriter();
  private final ByteWriter probed = new ByteWriter();
  private final KeyCodec sent = new KeyCodec();
  private final Checksum.Builder smallSum = new Checksum.Builder();
  private final Checksum.Builder bigSum = new Checksum.Builder();
  private long bytes;
  private long wideKeys;
  private long keptKeys;
  private long spareKeys = LEAST_SPARE_KEYS;

  /**
   * The record in hand: room for a size, its keys with the first to own at the end, and its body.
   * Each of its entries is an end of these bytes.
   */
  private final ByteWriter record = new ByteWriter();

  private final IntArrayList bigNumbers = new IntArrayList();
  private int sourceNumber;
  private int body;
  private long bodyHash;
  private int weight;
  private int leftOut;
  private int unsentBytes;

  // Its keys in the order of owning: their indexes, and where each starts in the record.
  private int[] order = new int[FEW_KEYS];
  private int[] starts = new int[FEW_KEYS];

  EntryWriter(
      JobSpec job,
      LinkedSources sources,
      KeyLayout layout,
      EntryCode.Tables codes,
      int part,
      ChangeKind kind,
      TaskContext.PartitionWriter output) {
    this.sources = sources;
    this.layout = layout;
    this.code = codes.bodies();
    this.bodies = code.writer();
    this.sentKeys = new SentKeys(codes.keys());
    this.prefixes = new KeyPrefixes(job);
    this.lists = new SettledLists(job);
    this.part = part;
    this.kind = kind;
    this.mark = Arrays.copyOf(new byte[] {(byte) kind.number()}, layout.markBytes());
    this.output = output;
    this.big = layout.big().new Index();
    this.column = new MatrixColumn.Builder(layout.rows());
  }

  /** Writes the records as if they did not have the {@code needless} keys. */
  void write(Column ids, Column[] fields, PreparedChunk prepared, BitSet needless) {
    Keys keys = prepared.keys();
    sentKeys.take(keys);
    if (layout.withFields()) {
      bodies.expect(fields);
    }
    for (int row = 0; row < ids.rows(); row++) {
      spareKeys += SPARE_KEYS_PER_RECORD;
      int count = orderKeys(keys, row, needless);
      if (count > 0) {
        write(ids, fields, prepared, row, count);
      }
    }
  }

  private void write(Column ids, Column[] fields, PreparedChunk prepared, int row, int count) {
    Keys keys = prepared.keys();
    if (sources.count() > 0 && !bigNumbers.isEmpty()) {
      sourceNumber = sources.numberOf(ids.text(row));
    }
    takeKeys(prepared, row, hasTooManyKeys(count, count - bigNumbers.size()) ? 0 : count);
    // Members of big blocks and entries of wide records lack the first key.
    leftOut =
        !layout.code().hasLargeRecords()
                && bigNumbers.isEmpty()
                && count <= FEW_KEYS
                && sentKeys.isCoded(keys, order[0])
            ? prefixes.read(keys, order[0], fields, row)
            : 0;
    if (!layout.withFields()) {
      unsentBytes =
          (int)
              Math.round(
                  (Column.bytes(fields, row) + fields.length - leftOut) * layout.code().ratio());
    }
    if (count > FEW_KEYS && layout.withFields()) {
      writeShortMembers(ids, fields, prepared, row);
      takeBody(ids, fields, row);
    } else {
      takeBody(ids, layout.withFields() ? fields : BodyCodec.NO_FIELDS, row);
      for (int position = 0; position < bigNumbers.size(); position++) {
        writeMember(position);
      }
    }
    if (isNarrow(count, count - bigNumbers.size())) {
      record.write(mark);
      if (layout.keysFirst() && count > bigNumbers.size()) {
        keep(keys, count);
        takeStub(ids, row);
        keptKeys += count;
      }
      writeEntries(keys, count);
      if (!layout.withFields()) {
        writeSample(prepared, count, ids, fields, row);
      }
    } else {
      keepWide(prepared, layout.withFields() ? fields : BodyCodec.NO_FIELDS, row, count);
      takeBody(ids, BodyCodec.NO_FIELDS, row);
      record.write(mark);
      writeProbes(prepared, row, count);
    }
  }

  KeyWork.Summary summary(
      RecordStatistics records, Checksum postings, BitSet keyedPieces, long versions) {
    return new KeyWork.Summary(
        records,
        smallSum.build(),
        bigSum.build(),
        postings,
        bytes,
        wideKeys,
        keptKeys,
        keyedPieces.toByteArray(),
        versions,
        column.build());
  }

  private void takeBody(Column ids, Column[] fields, int row) {
    record.truncate(body);
    weight =
        bodies.write(ids, fields, row, leftOut > 0 && fields.length > 0 ? prefixes : null, record);
    bodyHash = code.hash(record.array(), body, record.size());
  }

  private int bodySize() {
    return record.size() - body;
  }

  /** Returns how many of a row's keys are left. */
  private int orderKeys(Keys keys, int row, BitSet needless) {
    int first = keys.rowStarts()[row];
    int end = keys.rowStarts()[row + 1];
    order = IntArrays.grow(order, end - first, 0);
    bigNumbers.clear();
    int count = 0;
    for (int key = needless.nextClearBit(first); key < end; key = needless.nextClearBit(key + 1)) {
      order[count++] = key;
      int number = big.find(keys.high()[key], keys.low()[key]);
      if (number >= 0) {
        bigNumbers.add(number);
      }
    }
    if (!bigNumbers.isEmpty()) {
      bigNumbers.sort(null);
      // As unsigned numbers, the small keys' -1 comes last.
      IntArrays.stableSort(
          order,
          0,
          count,
          (a, b) ->
              Integer.compareUnsigned(
                  big.find(keys.high()[a], keys.low()[a]),
                  big.find(keys.high()[b], keys.low()[b])));
    }
    return count;
  }

  private void takeKeys(PreparedChunk prepared, int row, int count) {
    starts = IntArrays.grow(starts, count, 0);
    record.truncate(MOST_SIZE_BYTES);
    for (int position = count - 1; position >= 0; position--) {
      starts[position] = record.size();
      sentKeys.write(prepared, row, order[position], record);
    }
    body = record.size();
  }

  /** Whether a record is wide, whatever its size and the spare keys. */
  private static boolean hasTooManyKeys(int count, int small) {
    return small > 0 && BlockTotals.pairsOf(count) > LEAST_SPARE_KEYS;
  }

  private boolean isNarrow(int count, int small) {
    if (count <= FEW_KEYS || small == 0) {
      return true;
    }
    long earlierKeys = BlockTotals.pairsOf(count);
    if (hasTooManyKeys(count, small)
        || earlierKeys > spareKeys
        || (long) small * weight > MOST_BODY_BYTES) {
      return false;
    }
    spareKeys -= earlierKeys;
    return true;
  }

  private void writeShortMembers(Column ids, Column[] fields, PreparedChunk prepared, int row) {
    for (int position = 0; position < bigNumbers.size(); position++) {
      entry.truncate(0);
      lists.writeChoice(prepared, fields, row, order[position], entry);
      takeBody(ids, SettledLists.choose(fields, row, new ByteReader(entry.array())), row);
      writeMember(position);
    }
  }

  private void writeMember(int position) {
    int number = bigNumbers.getInt(position);
    if (number >= layout.firstNewKey() && isGathered(number)) {
      int row = layout.rowOf(number, kind);
      makeMember(position);
      output.write(layout.bigPartition(row), entry.array(), 0, entry.size());
      column.add(row, bigNumbers.elements(), position, memberWeight(position));
      if (sources.count() > 0) {
        column.addSource(row, sourceNumber);
      }
      bigSum.add(EntryFormat.digest(layout.big().low()[number], bodyHash));
      bytes += entry.size() + unsentBytes;
    }
  }

  private boolean isGathered(int number) {
    ChangeScope changes = layout.changes();
    return changes == null || changes.gathers(number, kind);
  }

  /** Writes the record as one of the {@link KeptRecords}. */
  private void keep(Keys keys, int count) {
    KeyCodec.markLast(record.array(), starts[0]);
    entry.truncate(0);
    entry.writeVar(count);
    entry.writeVar(count - bigNumbers.size());
    for (int position = count - 1; position >= bigNumbers.size(); position--) {
      entry.writeVar(bucket(keys, position));
    }
    entry.writeSized(record.array(), MOST_SIZE_BYTES, record.size() - MOST_SIZE_BYTES);
    output.write(layout.keptPartition(), entry.array(), 0, entry.size());
  }

  /** Cuts the body down to a stub. */
  private void takeStub(Column ids, int row) {
    int size = Math.max(weight, bodySize());
    record.truncate(body);
    bodies.write(ids, BodyCodec.NO_FIELDS, row, null, record);
    record.writeVar(LargeBodies.STUB);
    record.writeLong(bodyHash);
    record.writeVar(part);
    record.writeVar(keptKeys);
    record.writeVar(size);
    record.write(mark);
  }

  private void writeEntries(Keys keys, int count) {
    KeyCodec.markLast(record.array(), starts[0]);
    for (int position = count - 1; position >= bigNumbers.size(); position--) {
      int start = makeEntry(position);
      sent.read(record.array(), starts[position]);
      send(keys, position, record.array(), start, record.size() - start);
      if (!layout.withFields()) {
        bytes += layout.code().paysToSendKeysFirst() ? USUAL_STUB_BYTES : unsentBytes;
      }
    }
  }

  /** Whoever holds a member holds its earlier keys too. */
  private int memberWeight(int position) {
    return weight + Integer.BYTES * position;
  }

  private void makeMember(int position) {
    entry.truncate(0);
    entry.writeVar(memberWeight(position));
    entry.writeVar(bodySize());
    entry.writeVar(position);
    for (int earlier = 0; earlier < position; earlier++) {
      entry.writeVar(bigNumbers.getInt(earlier));
    }
    entry.write(record.array(), body, bodySize());
  }

  /** Writes an entry's size over the key before it, and returns where the entry starts. */
  private int makeEntry(int position) {
    int end = record.size();
    int size = end - starts[position];
    int start = starts[position] - ByteWriter.varSize(size);
    record.truncate(start);
    record.writeVar(size);
    record.truncate(end);
    return start;
  }

  /** Writes the record again with its fields, for those of its keys that a preview samples. */
  private void writeSample(
      PreparedChunk prepared, int count, Column ids, Column[] fields, int row) {
    Keys keys = prepared.keys();
    for (int position = 0; position < count; position++) {
      int number = position < bigNumbers.size() ? bigNumbers.getInt(position) : -1;
      if (number < 0
          ? Keys.range(keys.low()[order[position]], layout.sampleRate()) == 0
          : layout.isSampled(number)
              && KeyLayout.isDrawn(EntryFormat.idHash(ids, row), column.members(number))
              && number >= layout.firstNewKey()) {
        takeKeys(prepared, row, count);
        takeBody(ids, fields, row);
        if (number < 0) {
          KeyCodec.markLast(record.array(), starts[0]);
          int start = makeEntry(position);
          output.write(
              layout.samplePartition(number), record.array(), start, record.size() - start);
        } else {
          makeMember(position);
          output.write(layout.samplePartition(number), entry.array(), 0, entry.size());
        }
      }
    }
  }

  /** Keeps the record for a {@link LateEntryWork}, in pieces that end after a key. */
  private void keepWide(PreparedChunk prepared, Column[] fields, int row, int count) {
    Keys keys = prepared.keys();
    entry.truncate(0);
    entry.writeVar(bigNumbers.size());
    entry.writeVar(count);
    entry.writeSized(record.array(), body, bodySize());
    entry.writeSized(mark, 0, mark.length);
    for (int position = 0; position < count; position++) {
      entry.writeVar(bucket(keys, position));
      lists.writeChoice(prepared, fields, row, order[position], entry);
      sentKeys.write(prepared, row, order[position], entry);
      if (entry.size() >= WIDE_PIECE_BYTES || position == count - 1) {
        output.write(layout.widePartition(), entry.array(), 0, entry.size());
        entry.truncate(0);
      }
    }
  }

  private void writeProbes(PreparedChunk prepared, int row, int count) {
    Keys keys = prepared.keys();
    long number = Probes.record(layout.parts(), part, wideKeys);
    for (int position = bigNumbers.size(); position < count; position++) {
      probed.truncate(0);
      sentKeys.write(prepared, row, order[position], probed);
      int size = probed.size();
      entry.truncate(0);
      entry.writeVar(EntryFormat.PROBE);
      entry.writeVar(
          (long) size + ByteWriter.varSize(number) + ByteWriter.varSize(position) + bodySize());
      entry.writeValue(probed.array(), 0, size);
      KeyCodec.markLast(entry.array(), entry.size() - size);
      entry.writeVar(number);
      entry.writeVar(position);
      entry.writeValue(record.array(), body, bodySize());
      sent.read(probed.array(), 0);
      send(keys, position, entry.array(), 0, entry.size());
    }
    wideKeys += count;
  }

  private int bucket(Keys keys, int position) {
    return Keys.range(keys.high()[order[position]], layout.buckets());
  }

  /** Sends an entry or a probe of the key that {@link #sent} has read. */
  private void send(Keys keys, int position, byte[] source, int offset, int length) {
    output.write(bucket(keys, position), source, offset, length);
    smallSum.add(EntryFormat.digest(sent.low(), bodyHash));
    bytes += length;
  }
}
