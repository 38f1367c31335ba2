package org.evenmatch.train;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Takes slices of blocks until the sample is full, and asks the parts for their members. Its
 * summary is the number of slices.
 */
record DrawBlocks(int parts) implements Work<Integer> {
  /** Of a larger block, the members with the lowest hashes are drawn. */
  static final int MOST_MEMBERS = 1000;

  private static final int MOST_RECORDS = 150_000;
  private static final int MOST_VALUES = 1_500_000;

  /** A record, by its part and its position among that part's live records. */
  record Member(long idHash, int part, int position) {
    void send(long key, ByteWriter entry, TaskContext.PartitionWriter output, int partition) {
      entry.truncate(0);
      entry.writeLong(key);
      entry.writeLong(idHash);
      entry.writeVar(part);
      entry.writeVar(position);
      output.write(partition, entry.array(), 0, entry.size());
    }
  }

  @Override
  public Integer run(TaskContext context) {
    int room = Math.min(MOST_RECORDS, MOST_VALUES / RunJob.of(context).usedFields().size());
    TaskContext.Partitions input = context.input(0);
    Set<Member> drawn = new LinkedHashSet<>();
    int slices = 0;
    while (slices < SampleDesign.SLICES && drawn.size() < room) {
      context.progress(0);
      blocks(input, slices++, MOST_MEMBERS).stream()
          .filter(block -> block.size() > 1)
          .forEach(drawn::addAll);
    }
    blocks(input, SampleDesign.BY_ID, MOST_RECORDS).forEach(drawn::addAll);

    TaskContext.PartitionWriter output = context.output(parts);
    ByteWriter request = new ByteWriter();
    for (Member member : drawn) {
      request.truncate(0);
      request.writeVar(member.position());
      output.write(member.part(), request.array(), 0, request.size());
    }
    return slices;
  }

  private static Collection<Queue<Member>> blocks(
      TaskContext.Partitions input, int partition, int mostMembers) {
    Comparator<Member> highestFirst = Comparator.comparingLong(Member::idHash).reversed();
    Map<Long, Queue<Member>> blocks = new LinkedHashMap<>();
    input.read(
        partition,
        in -> {
          while (in.hasMore()) {
            Queue<Member> block =
                blocks.computeIfAbsent(in.readLong(), _ -> new PriorityQueue<>(2, highestFirst));
            block.add(new Member(in.readLong(), in.readVarInt(), in.readVarInt()));
            if (block.size() > mostMembers) {
              block.remove();
            }
          }
        });
    return blocks.values();
  }
}
