package org.evenmatch.entity.repair;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.repair.Regions.Entity;
import org.evenmatch.entity.stored.EntityRowSender;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.Preparer;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the entities around one partition's {@link Touched} ids, and sends the rows that differ
 * to an {@code EntityUpdate}. It returns their number.
 *
 * <p>The dirty entities are joined again together with their neighbours. If a neighbour's record
 * ends up with a dirty one, that neighbour becomes dirty too, until none does. Then every match
 * that leaves the dirty records was refused, as it was before, and a refused join changes nothing.
 * So the result is that of a full run.
 *
 * @param analysis the job's, whose tables have the live records
 * @param sources all that the snapshot has, if the job minds any
 */
public record RepairRegions(
    int partition,
    EntityTables.Carried tables,
    SortedTable overrides,
    FileRef analysis,
    EntityJob.Shared job,
    LinkedSources sources,
    int shards,
    Budget.Limits limits)
    implements Work<Long> {
  /** Each batch of regions waits for two look-ups, so one is as large as the memory allows. */
  private static final int LEAST_AT_ONCE = 2048;

  private static final int MOST_AT_ONCE = 16_384;
  private static final int ROOM_PER_RECORD = 16 << 10;
  private static final int KEPT_BYTES = 150;

  /** So many times a region grows by only what must, and then by twice as many more each time. */
  private static final int CAREFUL_ROUNDS = 3;

  @Override
  public Long run(TaskContext context) {
    EntityRowSender out = new EntityRowSender(context, shards);
    return Budget.within(context, limits, budget -> new Repair(context, budget).run(out));
  }

  private final class Repair {
    private final TaskContext context;
    private final Budget budget;
    private final EntityJob rules;
    private final Regions regions;
    private final JobTables live;
    private final Preparer preparer;
    private final Scorer scorer;

    /** The latest outcome for each entity. The entities of a region share one. */
    private final Map<Entity, RepairedRegion> outcomes = new LinkedHashMap<>();

    /** The stored rows of the records of the regions that have yet to grow. */
    private final Map<ByteSlice, ByteSlice> fetched = new HashMap<>();

    private int more;

    Repair(TaskContext context, Budget budget) {
      this.context = context;
      this.budget = budget;
      rules = EntityJob.of(context, job);
      regions = new Regions(context, partition, tables.open(context), budget);
      live =
          Objects.requireNonNull(
              StoredAnalysis.read(context.files(), context.kept(), analysis)
                  .orElseThrow()
                  .tables());

      preparer = new Preparer(RunJob.counted(context, rules.spec()));
      scorer = Scorers.create(rules.spec().model());
    }

    long run(EntityRowSender out) {
      int atOnce = Math.clamp(limits.bytes() / ROOM_PER_RECORD, LEAST_AT_ONCE, MOST_AT_ONCE);
      List<List<Entity>> grown = regions.grow();
      for (int round = 0; !grown.isEmpty(); round++) {
        more = (1 << Math.clamp(round + 1L - CAREFUL_ROUNDS, 0, Short.SIZE)) - 1;
        FileShares.runsOf(grown, region -> membersOf(region).count(), atOnce)
            .forEach(this::joinAll);
        grown = regions.grow();
      }
      outcomes.values().stream().distinct().forEach(region -> region.send(regions, out));
      return out.sent();
    }

    private static Stream<ByteSlice> membersOf(List<Entity> region) {
      return region.stream().flatMap(Entity::members);
    }

    private void joinAll(List<List<Entity>> some) {
      context.progress(0);
      long held = budget.held();
      List<ByteSlice> ids = some.stream().flatMap(Repair::membersOf).toList();
      RegionRecords records =
          new RegionRecords(
              context.files(), live, overrides, preparer, rules.spec(), ids, fetched, budget);
      List<RepairedRegion> repaired = some.stream().map(region -> join(region, records)).toList();
      budget.hold(held - budget.held());
      for (RepairedRegion region : repaired) {
        budget.hold(region.heapBytes());
        region.entities().forEach(entity -> outcomes.put(entity, region));
        if (region.entities().stream().anyMatch(regions::isRaised)) {
          membersOf(region.entities()).forEach(id -> keep(id, records.stored(id)));
        }
      }
    }

    private void keep(ByteSlice id, @Nullable ByteSlice row) {
      if (row != null && fetched.put(id, row) == null) {
        budget.hold(KEPT_BYTES + row.length());
      }
    }

    private RepairedRegion join(List<Entity> region, RegionRecords records) {
      List<RepairedRegion.Member> members = liveMembers(region, records);
      if (members.size() < 2) {
        return new RepairedRegion(region, members, new int[members.size()]);
      }
      RegionJoiner joiner = joiner(region, members, records);
      int[] firsts = joiner.join(() -> {});
      BitSet withDirty = new BitSet();
      IntStream.range(0, firsts.length)
          .filter(member -> members.get(member).entity().isDirty())
          .forEach(member -> withDirty.set(firsts[member]));
      IntStream.range(0, firsts.length)
          .filter(member -> withDirty.get(firsts[member]))
          .mapToObj(member -> members.get(member).entity())
          .filter(entity -> !entity.isDirty())
          .forEach(entity -> regions.widen(entity, more));
      if (joiner.anyForbidden()) {
        region.forEach(entity -> regions.raise(entity, Regions.WHOLE));
      }
      RepairedRegion repaired = new RepairedRegion(region, members, firsts);
      for (EntityRows.Link link : List.of(EntityRows.Link.NEIGHBOUR, EntityRows.Link.BOUND)) {
        joiner.forEachLink(link, (int one, int other) -> repaired.link(link, one, other));
      }
      return repaired;
    }

    /** In id order. */
    private List<RepairedRegion.Member> liveMembers(List<Entity> region, RegionRecords records) {
      List<RepairedRegion.Member> members = new ArrayList<>();
      for (Entity entity : region) {
        for (ByteSlice id : entity.members().toList()) {
          if (records.rowOf(id) >= 0) {
            members.add(new RepairedRegion.Member(id, entity));
          } else if (entity.stored && !regions.hasChanged(id)) {
            throw new Failure(Failure.Kind.INTERNAL, "the job's tables lack the record " + id);
          }
        }
      }
      members.sort(Comparator.comparing(RepairedRegion.Member::id));
      return members;
    }

    private RegionJoiner joiner(
        List<Entity> region, List<RepairedRegion.Member> members, RegionRecords records) {
      // Only an override can have put records with a conflict into one entity.
      Set<Entity> forced = new HashSet<>();
      for (Entity entity : region) {
        if (entity.decided
            || entity
                .members()
                .flatMap(id -> records.decisionsOf(id).stream())
                .anyMatch(DecisionTable.Entry::joins)) {
          forced.add(entity);
        }
      }
      int count = members.size();
      int[] origins = new int[count];
      for (int member = 0; member < count; member++) {
        Entity entity = members.get(member).entity();
        boolean alone = regions.hasChanged(members.get(member).id()) || forced.contains(entity);
        origins[member] = alone ? RegionJoiner.ALONE : entity.number;
      }
      RegionJoiner joiner =
          new RegionMembers(members.stream().map(RepairedRegion.Member::id).toList(), sources)
              .joiner(
                  rules,
                  scorer,
                  records.prepared(),
                  records::rowOf,
                  new PossibleMatches(regions, members),
                  origins,
                  budget);
      for (int member = 0; member < count; member++) {
        for (DecisionTable.Entry entry : records.decisionsOf(members.get(member).id())) {
          joiner.add(member, entry.mark(), entry.joins(), entry.wholeEntities());
        }
      }
      return joiner;
    }
  }
}
