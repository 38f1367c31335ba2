package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;

/** Collects the members of one or more blocks. */
public final class MembersBuilder {
  private final BodyCode code;
  private final BodyCode.Reader bodies;
  private final EarlierKeysBuilder overlap = new EarlierKeysBuilder();
  private int size;
  private long overlapBytes;
  private long bodyHashes;

  public MembersBuilder(TaskContext context) {
    JobSpec job = RunJob.of(context);
    code = EntryCode.tables(context).bodies();
    bodies = code.reader(new KeyPrefixes(job), job.model().fields().size());
  }

  /** Reads one member of a counted block. */
  public void read(ByteReader in) {
    int key = in.position();
    if (BlockReader.skipFirstKey(in)) {
      bodies.setFirstKey(in.array(), key);
    }
    readBody(in);
  }

  private void readBody(ByteReader in) {
    int start = in.position();
    int bodyLength = in.readVarInt();
    overlap.readRow(in);
    int body = in.position();
    in.skip(bodyLength);
    bodies.add(in.array(), body, bodyLength);
    bodyHashes += code.hash(in.array(), body, in.position());
    overlapBytes += body - start;
    size++;
  }

  /** Reads one member of a big key, and returns its weight. */
  public int readWeighted(ByteReader in) {
    int weight = in.readVarInt();
    readBody(in);
    return weight;
  }

  /** Forgets all members, and gives the one that has this whole body. */
  Members decodeOne(ByteWriter body) {
    clear();
    bodies.add(body.array(), 0, body.size());
    overlap.endRow();
    size = 1;
    return build();
  }

  /** The {@link BlockTotals} digest of the members that were read since the last call. */
  public long takeDigest(long keyLow) {
    long digest = EntryFormat.digest(keyLow, bodyHashes);
    bodyHashes = 0;
    return digest;
  }

  /** About the size of the members that it holds. */
  public long bytes() {
    return bodies.bytes() + overlapBytes;
  }

  /** About the heap that its members take as columns that have just grown, ranked and prepared. */
  public long heapBytes() {
    return 4 * bytes();
  }

  public int size() {
    return size;
  }

  /** The result shares this builder's arrays, so {@link #clear} spoils it. */
  public Members build() {
    Column[] columns = bodies.columns();
    // A scorer takes the row count from its first column, even if the job compares nothing.
    return new Members(
        columns[0],
        columns.length > 1
            ? Arrays.copyOfRange(columns, 1, columns.length)
            : new Column[] {Column.missing(size())},
        overlap.build());
  }

  public void clear() {
    size = 0;
    overlapBytes = 0;
    bodies.clear();
    overlap.clear();
  }
}
