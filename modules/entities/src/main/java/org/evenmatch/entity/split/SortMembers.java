package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.job.EntityRules;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Picks the components of one owner that could break a rule, and numbers their members in id order,
 * those of small and of large components apart. It keeps the {@link ComponentMembers} of both, asks
 * the snapshot's parts for the records that will be scored, and tells the members' homes their
 * numbers, if their stored pairs may be needed.
 *
 * @param room an owner whose components may need more together is <i>crowded</i>, and only counts
 * @param leastListed the components of so many members are listed, so that they can be dealt
 */
record SortMembers(int owner, Layout layout, long room, long leastListed)
    implements Work<SortMembers.Found> {
  /** The output's partitions: one for each part, two for each home, and the two tables. */
  record Layout(Homes homes, int parts) {
    int members(int home, boolean large) {
      return parts + (large ? 0 : homes.count()) + home;
    }

    int kept() {
      return parts + 2 * homes.count();
    }

    int kept(boolean large) {
      return kept() + (large ? 1 : 0);
    }

    int end() {
      return kept() + 2;
    }
  }

  /**
   * How many members the picked components have.
   *
   * @param brokenLarge the large components that have two records of one source, or that an
   *     override parts
   * @param sparse the large components with so few matches that their owner may finish them
   */
  record Found(
      int small,
      int large,
      long[] brokenLarge,
      long[] sparse,
      boolean crowded,
      List<ComponentOwners.Size> listed) {}

  /** The rows that an owner got, in the order of arrival. */
  private static final class Rows {
    final ColumnBuilder ids = new ColumnBuilder();
    final IntArrayList components = new IntArrayList();
    final IntArrayList parts = new IntArrayList();
    final IntArrayList positions = new IntArrayList();
    final IntArrayList sources = new IntArrayList();
    final Int2ObjectMap<int[]> marks = new Int2ObjectOpenHashMap<>();

    /** Those of each component. */
    final LongArrayList matches = new LongArrayList();

    void add(RecordView row, int component) {
      ids.add(row.id.bytes, row.id.start, row.id.length);
      ids.endRow();
      components.add(component);
      parts.add(row.part);
      positions.add(row.position);
      sources.add(row.source);
      if (component == matches.size()) {
        matches.add(0);
      }
      matches.set(component, matches.getLong(component) + row.matches);
    }

    int[] marksOf(int row) {
      return marks.getOrDefault(row, Marks.NONE);
    }

    boolean anyParted(int[] members) {
      return !marks.isEmpty()
          && Marks.anyOpposed(IntStream.of(members).flatMap(row -> IntStream.of(marksOf(row))));
    }

    /** The rows by component. */
    int[] order() {
      int[] next = new int[matches.size() + 1];
      components.forEach(component -> next[component + 1]++);
      for (int component = 1; component < next.length; component++) {
        next[component] += next[component - 1];
      }
      int[] order = new int[components.size()];
      for (int row = 0; row < order.length; row++) {
        order[next[components.getInt(row)]++] = row;
      }
      return order;
    }

    int endOfComponent(int[] order, int first) {
      int end = first + 1;
      while (end < order.length
          && components.getInt(order[end]) == components.getInt(order[first])) {
        end++;
      }
      return end;
    }
  }

  /** Numbers an owner's components, and counts their members. */
  private static final class Census {
    final Dictionary ids = new Dictionary(1024);
    final IntArrayList sizes = new IntArrayList();
    long mostBytes;
    boolean crowded;

    int add(IdView member, IdView component, long room) {
      int number = component.addTo(ids);
      if (number == sizes.size()) {
        sizes.add(0);
      }
      sizes.elements()[number]++;
      mostBytes += OwnerMemory.bytes(1, OwnerMemory.CLASS_BYTES + 2L * member.length);
      crowded = mostBytes > room && sizes.size() > 1;
      return number;
    }

    List<ComponentOwners.Size> atLeast(long members) {
      IdView id = new IdView();
      return IntStream.range(0, sizes.size())
          .filter(number -> sizes.getInt(number) >= members)
          .mapToObj(n -> new ComponentOwners.Size(id.set(ids, n).hash(), sizes.getInt(n)))
          .toList();
    }
  }

  @Override
  public Found run(TaskContext context) {
    EntityJob job = EntityJob.of(context);
    EntityRules rules = job.rules();
    Census census = new Census();
    Rows rows = read(context, census);
    if (census.crowded) {
      return new Found(0, 0, new long[0], new long[0], true, census.atLeast(leastListed));
    }
    int[] order = rows.order();
    RecordWriter out = new RecordWriter(context.output(layout.end()));
    int[] counts = new int[2];
    LongArrayList brokenLarge = new LongArrayList();
    LongArrayList sparse = new LongArrayList();
    for (int first = 0, end; first < order.length; first = end) {
      end = rows.endOfComponent(order, first);
      int[] members = Arrays.copyOfRange(order, first, end);
      boolean broken =
          rows.anyParted(members)
              || (rules.onePerSource()
                  && ComponentMembers.repeatsSource(
                      IntStream.of(members).map(rows.sources::getInt)));
      long matches = rows.matches.getLong(rows.components.getInt(members[0]));
      // The result stores no pair twice, so the count tells whether every pair is a match.
      boolean allMatch = matches == (long) members.length * (members.length - 1) / 2;
      if (broken || (rules.limitsScores() && (!allMatch || job.minScore() < rules.apartBelow()))) {
        int table = ComponentMembers.isLarge(members.length) ? 1 : 0;
        if (broken && table == 1) {
          brokenLarge.add(LargeMembers.key(owner, counts[table]));
        }
        if (table == 1 && matches <= (long) ScoredConflicts.PAIRS_PER_MEMBER * members.length) {
          sparse.add(LargeMembers.key(owner, counts[table]));
        }
        send(rows, members, counts[table], job, out);
        counts[table] += members.length;
      }
    }
    return new Found(
        counts[0],
        counts[1],
        brokenLarge.toLongArray(),
        sparse.toLongArray(),
        false,
        census.atLeast(leastListed));
  }

  private Rows read(TaskContext context, Census census) {
    Rows rows = new Rows();
    RecordView row = new RecordView();
    IdView component = new IdView();
    context
        .input(0)
        .read(
            owner,
            in -> {
              while (in.hasMore()) {
                component.readAfter(row.read(in), in);
                int number = census.add(row.id, component, room);
                Marks.read(in, rows.ids.rows(), rows.marks);
                if (!census.crowded) {
                  rows.add(row, number);
                }
              }
              OwnerMemory.reserve(context, rows.ids.rows(), 2L * rows.ids.byteSize());
            });
    return rows;
  }

  private void send(Rows rows, int[] members, int first, EntityJob job, RecordWriter out) {
    EntityRules rules = job.rules();
    boolean large = ComponentMembers.isLarge(members.length);
    Column ids = rows.ids.build();
    IntArrays.unstableSort(members, (a, b) -> ids.compare(a, ids, b));
    IdView id = new IdView();
    for (int i = 0; i < members.length; i++) {
      int row = members[i];
      int source = rules.onePerSource() ? rows.sources.getInt(row) : RecordView.NO_SOURCE;
      ComponentMembers.write(id.set(ids, row), source, rows.marksOf(row), i == 0, out.bytes);
      out.send(layout.kept(large));
      if (!large || rules.limitsScores()) {
        SendRecords.request(
            rows.positions.getInt(row), SendRecords.partition(owner, large), first + i, out.bytes);
        out.send(rows.parts.getInt(row));
      }
      if (large || job.older()) {
        LargeMembers.write(id, LargeMembers.key(owner, first), i, out.bytes);
        out.send(layout.members(layout.homes().of(id), large));
      }
    }
  }
}
