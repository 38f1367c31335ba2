package org.evenmatch.entity.split;

import java.util.BitSet;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Prepares the requested records of one part of the snapshot, and sends them to their owners. */
record SendRecords(SnapshotPart part, int number, int owners) implements Work<Long> {
  static final int PARTITIONS_EACH = 2;

  static int partition(int owner, boolean large) {
    return PARTITIONS_EACH * owner + (large ? 1 : 0);
  }

  /** Asks that the record at a position be sent to a partition, after a member's number. */
  static void request(int position, int partition, int member, ByteWriter out) {
    out.writeVar(position);
    out.writeVar(partition);
    out.writeVar(member);
  }

  /** Visits the records that a partition got, each with its member's number. */
  static void read(TaskContext.Partitions input, int partition, SortedRecords.Visitor records) {
    RecordWriter.readEach(
        input,
        partition,
        in -> {
          int member = in.readVarInt();
          int length = in.readVarInt();
          records.accept(member, new ByteReader(in.array(), in.position(), length));
          in.skip(length);
        });
  }

  @Override
  public Long run(TaskContext context) {
    BitSet wanted = new BitSet();
    int[] partitions = new int[part.rows()];
    int[] members = new int[part.rows()];
    RecordWriter.readEach(
        context.input(0),
        number,
        in -> {
          int position = in.readVarInt();
          wanted.set(position);
          partitions[position] = in.readVarInt();
          members[position] = in.readVarInt();
        });
    JobSpec job = EntityJob.of(context).spec();
    // Keys that are made today do not tell which pairs an older result has.
    boolean withKeys = !EntityJob.of(context).older();
    long salt = EntityJob.salt(context);
    LinkedSources sources = RunJob.sources(context, job);
    Preparer preparer = new Preparer(RunJob.counted(context, job));
    RecordWriter out = new RecordWriter(context.output(PARTITIONS_EACH * owners));
    ByteWriter record = new ByteWriter();
    PrimitiveIterator.OfInt positions = wanted.stream().iterator();
    Consumer<RecordChunk> send =
        chunk -> {
          PreparedChunk prepared = preparer.prepare(chunk);
          Column[] fields = prepared.compared();
          for (int i = 0; i < chunk.rows(); i++) {
            int position = positions.nextInt();
            record.truncate(0);
            int source = sources.numberOf(chunk.ids(), i);
            ComparedRecords.write(fields, withKeys ? prepared : null, salt, i, source, record);
            out.bytes.writeVar(members[position]);
            out.bytes.writeSized(record.array(), 0, record.size());
            out.send(partitions[position]);
          }
        };
    part.read(context, job.loadedFields(), wanted, send);
    return out.count();
  }
}
