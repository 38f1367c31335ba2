package org.evenmatch.analysis;

import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Writes the entries that a part has held back until the count: those of its {@link KeptRecords}
 * and its {@link WideRecords}. Its inputs are those records, and the count's replies to the part.
 *
 * @param layout the name of the {@link KeyLayout} decision
 * @param keptKeys the keys of the kept records
 * @param earlyClasses blocks below this size class are scored without a second count. Their entries
 *     go to a second range of buckets.
 */
public record LateEntryWork(String layout, int part, long keptKeys, int earlyClasses, Probes probes)
    implements Work<LateEntryWork.Summary> {
  /**
   * The entries for the second count, the bytes of all, and the answers and requests that were
   * used.
   */
  public record Summary(Checksum entries, long bytes, Checksum answers, Checksum requests)
      implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    KeyLayout where = KeyLayout.of(context, layout);
    TaskContext.PartitionWriter output = context.output(2 * where.buckets());
    TaskContext.Partitions records = context.input(0);
    TaskContext.Partitions replies = context.input(1);
    Checksum.Builder entries = new Checksum.Builder();

    KeptRecords kept =
        new KeptRecords(this, output, EntryCode.tables(context).bodies(), where, entries);
    replies.read(probes.requestsOf(part), kept::readRequests);
    records.read(where.keptPartition(), withProgress(context, kept::send));
    WideRecords wide = new WideRecords(context, output, replies, part, probes, entries);
    records.read(where.widePartition(), withProgress(context, wide::send));
    return new Summary(entries.build(), kept.bytes() + wide.bytes(), wide.used(), kept.served());
  }

  private static Consumer<ByteReader> withProgress(TaskContext context, Consumer<ByteReader> send) {
    return send.andThen(_ -> context.progress(0));
  }
}
