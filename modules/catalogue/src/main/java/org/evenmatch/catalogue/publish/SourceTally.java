package org.evenmatch.catalogue.publish;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Counts a task's changed records by source, and sends the counts to the task that sums them. */
final class SourceTally {
  /** The decision that names the sources of both snapshots. */
  static final String SOURCES = "sources";

  /** The first partition of each stage that counts. */
  static final ShardRange PARTITION = new ShardRange(0, 1);

  static final ChangeCounts ADDED = new ChangeCounts(1, 0, 0, 0);
  static final ChangeCounts REMOVED = new ChangeCounts(0, 1, 0, 0);
  static final ChangeCounts EDITED = new ChangeCounts(0, 0, 1, 0);
  static final ChangeCounts MOVED = new ChangeCounts(0, 0, 0, 1);

  record Totals(Map<String, ChangeCounts> sources) {}

  /** Sums the counts of so many inputs. */
  record Sum(int inputs) implements Work<Totals> {
    @Override
    public Totals run(TaskContext context) {
      Map<ByteSlice, ChangeCounts> sources = new HashMap<>();
      for (int input = 0; input < inputs; input++) {
        RowSender.receive(
            context,
            input,
            PARTITION.first(),
            row -> {
              ByteReader in = row.value().reader();
              sources.merge(
                  row.key(),
                  new ChangeCounts(in.readVar(), in.readVar(), in.readVar(), in.readVar()),
                  ChangeCounts::plus);
            });
      }
      Map<String, ChangeCounts> named = new TreeMap<>();
      sources.forEach((source, counts) -> named.put(source.toString(), counts));
      return new Totals(named);
    }
  }

  private final Map<ByteSlice, ChangeCounts> counts = new LinkedHashMap<>();

  SourceTally(TaskContext context) {
    for (String source : context.decision(SOURCES, String[].class)) {
      counts.put(ByteSlice.of(source), ChangeCounts.NONE);
    }
  }

  void count(ByteSlice id, ChangeCounts change) {
    if (counts.computeIfPresent(id.before(':'), (_, sum) -> sum.plus(change)) == null) {
      counts.merge(ByteSlice.EMPTY, change, ChangeCounts::plus);
    }
  }

  void send(RowSender out) {
    counts.forEach(
        (source, sum) -> {
          if (!sum.equals(ChangeCounts.NONE)) {
            ByteWriter value = new ByteWriter(48);
            LongStream.of(sum.added(), sum.removed(), sum.edited(), sum.moved())
                .forEach(value::writeVar);
            out.send(PARTITION, new KeyedRow(source, ByteSlice.of(value)));
          }
        });
  }
}
