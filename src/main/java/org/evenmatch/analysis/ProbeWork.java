package org.evenmatch.analysis;

import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.job.Keys;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Sends each key of a part of the snapshot to its bucket, without its record's fields. */
public record ProbeWork(SnapshotPart part, int number, int buckets, Probes probes)
    implements Work<Probes.Sum> {
  @Override
  public Probes.Sum run(TaskContext context) {
    Sender sender = new Sender(context.output(buckets));
    KeyWork.prepare(context, part, (ids, prepared) -> sender.send(ids.rows(), prepared.keys()));
    return new Probes.Sum(sender.count, sender.digest);
  }

  private final class Sender {
    private final TaskContext.PartitionWriter output;
    private final ByteWriter probe = new ByteWriter();
    private long record = probes.firstRecord(number);
    private long count;
    private long digest;

    Sender(TaskContext.PartitionWriter output) {
      this.output = output;
    }

    void send(int rows, Keys keys) {
      for (int row = 0; row < rows; row++, record++) {
        int first = keys.rowStarts()[row];
        for (int key = first; key < keys.rowStarts()[row + 1]; key++) {
          probe.truncate(0);
          Entries.writeKey(keys, key, probe);
          probe.writeVar(ByteWriter.varSize(record) + ByteWriter.varSize(key - first));
          probe.writeVar(record);
          probe.writeVar(key - first);
          output.write(Keys.range(keys.high()[key], buckets), probe.array(), 0, probe.size());
          digest += Probes.digest(record, key - first);
        }
      }
      count += keys.rowStarts()[rows];
    }
  }
}
