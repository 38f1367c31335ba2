package org.evenmatch.entity.stored;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.ContractionLimits;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the {@link LargestEntities} of a stored set by counting all its rows. A full run ends with
 * these stages. They are a flow of their own for a set from before format 6.
 */
public record EntityRanking(Snapshot snapshot, FileRef directory) implements Flow {
  private static final FileShares.Limits ROWS_PER_READER =
      new FileShares.Limits(1_000_000, 8_000_000);
  private static final long ROWS_PER_COUNTER = 1_000_000;

  /** The leader logs a list from each. */
  private static final int MOST_COUNTERS = 128;

  /** Ranks a set that is small enough for one task. */
  record RankParts(List<PatchedPart> parts, int pages) implements Work<LargestEntities> {
    @Override
    public LargestEntities run(TaskContext context) {
      EntitySizes sizes = new EntitySizes(null);
      read(context, parts, pages, new EntitySizes.Runs(sizes::add));
      return sizes.largest();
    }
  }

  /** Sends what some parts have of each entity to its counter. */
  record SendSizes(List<PatchedPart> parts, int pages, int shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RecordWriter out = new RecordWriter(context.output(shards));
      read(
          context,
          parts,
          pages,
          EntitySizes.Runs.sending(out, entity -> IdView.partition(entity.hash(), shards)));
      return out.count();
    }
  }

  /** Ranks the entities of one counter. */
  record RankSizes(int firstShard, int shards) implements Work<LargestEntities> {
    @Override
    public LargestEntities run(TaskContext context) {
      EntitySizes sizes = new EntitySizes(null);
      TaskContext.Partitions input = context.input(0);
      for (int shard = firstShard; shard < firstShard + shards; shard++) {
        context.progress(0);
        sizes.read(input, shard, _ -> true);
      }
      return sizes.largest();
    }
  }

  @Override
  public Commit run(FlowContext flow) {
    EntitySet set = EntitySet.read(flow.files(), directory);
    return new Commit(rank(flow, set, ContractionLimits.decide(flow, snapshot, false)), List.of());
  }

  public static LargestEntities rank(FlowContext flow, EntitySet set, ContractionLimits limits) {
    long counted = set.records() - set.entities();
    if (counted == 0) {
      return LargestEntities.of(Stream.of());
    }
    Homes counters =
        limits.homes(counted, Math.clamp(counted / ROWS_PER_COUNTER, 1, MOST_COUNTERS));
    List<PatchedPart> parts = IntStream.range(0, set.parts().size()).mapToObj(set::part).toList();
    List<Task<LargestEntities>> tasks = new ArrayList<>();
    if (counters.shards() == 1 && set.records() <= ROWS_PER_READER.least()) {
      String worker = flow.workers().getFirst().id();
      tasks.add(Components.task(new RankParts(parts, set.pages()), List.of(), worker));
    } else {
      Stage<Long> sent = send(flow, set, parts, counters.shards());
      for (FlowContext.Route route : flow.exchange(sent, counters.count(), counters.shardsEach())) {
        RankSizes work = new RankSizes(counters.firstShard(tasks.size()), counters.shardsEach());
        tasks.add(Components.task(work, List.of(route.input()), route.worker()));
      }
    }
    return LargestEntities.of(
        flow.submit("largest", LargestEntities.class, tasks).await().stream()
            .flatMap(task -> task.summary().entities().stream()));
  }

  private static void read(
      TaskContext context, List<PatchedPart> parts, int pages, EntitySizes.Runs runs) {
    for (PatchedPart part : parts) {
      context.progress(0);
      part.read(context.files(), 0, pages, row -> runs.add(row.id, row.group));
    }
    runs.flush();
  }

  private static Stage<Long> send(
      FlowContext flow, EntitySet set, List<PatchedPart> parts, int shards) {
    long rows = Math.ceilDiv(set.records(), parts.size());
    List<Task<Long>> tasks = new ArrayList<>();
    for (FileShares.Share<PatchedPart> share :
        FileShares.plan(flow, "size-scans", parts, PatchedPart::file, _ -> rows, ROWS_PER_READER)) {
      SendSizes work = new SendSizes(share.items(), set.pages(), shards);
      tasks.add(Components.task(work, List.of(), share.worker()));
    }
    return flow.submit("sizes", Long.class, tasks);
  }
}
