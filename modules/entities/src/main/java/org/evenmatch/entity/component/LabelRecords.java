package org.evenmatch.entity.component;

import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Contracts the first level at one home, and sends each star's question on. It keeps every record
 * with the label of its first star, in one more partition for each of its shards.
 *
 * @param memory the heap for gathering stars; fixed, so that every attempt agrees
 */
record LabelRecords(int home, Contraction round, long memory) implements Work<LevelOutput> {
  @Override
  public LevelOutput run(TaskContext context) {
    Homes homes = round.homes();
    TaskContext.PartitionWriter output = context.output(round.partitions() + homes.shardsEach());
    LevelWriter out = new LevelWriter(output, round);
    RecordWriter kept = new RecordWriter(output);
    TaskContext.Partitions input = FrontCoding.decode(context.input(0));
    StarLinkTable firsts = new StarLinkTable();
    StarBuilder stars = new StarBuilder();
    for (int i = 0; i < homes.shardsEach(); i++) {
      int shard = homes.firstShard(home) + i;
      context.progress(0);
      firsts.clear();
      MatchCounts counts = joinLabels(input, shard, firsts, stars, out);
      labelRows(input, shard, firsts, counts, kept, round.partitions() + i);
    }
    out.sendLast(stars);
    return out.sent();
  }

  private MatchCounts joinLabels(
      TaskContext.Partitions input,
      int shard,
      StarLinkTable firsts,
      StarBuilder stars,
      LevelWriter out) {
    StarWriter.Written written = new StarWriter.Written();
    StarLink link = written.link;
    StarLink first = new StarLink();
    MatchCounts counts = new MatchCounts();
    firsts.forEach(
        input,
        ContractionLevel.links(shard),
        written::read,
        hash -> {
          if (written.shards.length > 0) {
            out.ask(hash, written.shards);
          }
          if (written.matches > 0) {
            counts.add(link.vertex, written.matches);
          }
          if (!firsts.add(link, hash, first)) {
            stars.join(first, link);
            // Sending early repeats labels, so later levels, whose size is known, do not.
            if (stars.heapBytes() > memory) {
              out.send(stars);
            }
          }
        });
    return counts;
  }

  private static void labelRows(
      TaskContext.Partitions input,
      int shard,
      StarLinkTable firsts,
      MatchCounts counts,
      RecordWriter kept,
      int partition) {
    RecordView row = new RecordView();
    StarLink first = new StarLink();
    firsts.forEach(
        input,
        ContractionLevel.questions(shard),
        row::read,
        hash -> {
          boolean matched = firsts.find(row.id, hash, first);
          row.matches = matched ? counts.of(row.id) : 0;
          ComponentResolver.write(row, matched ? first.label : null, kept.bytes);
          kept.send(partition);
        });
  }
}
