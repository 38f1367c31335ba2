package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.EntityResolver;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.component.StarLink;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;

/**
 * Tells the homes how an owner has split its components: each member's entity, and which entities
 * have a match with each other. Such a <i>border</i> may be told more than once.
 */
public final class SplitOutput {
  static final int PARTITIONS_EACH = EntityResolver.PARTITIONS_EACH;

  /** A component with more than so many for each member is bound instead. */
  private static final int MOST_BORDERS = 16;

  private static final int MOST_MATCHES = 1024;
  private static final int REMEMBERED = 1 << 15;

  /** Takes the ids of two entities. See {@code EntityRows.Link} for {@code bound}. */
  public interface BorderVisitor {
    void accept(IdView one, IdView other, boolean bound);
  }

  private final ComponentMembers members;
  private final Homes homes;
  private final RecordWriter out;
  private final IdView one = new IdView();
  private final IdView other = new IdView();
  private final long[] told = new long[REMEMBERED];

  /** What a split component may still take. Negative once it is bound, and for all others. */
  private final long[] budgets;

  SplitOutput(ComponentMembers members, Homes homes, RecordWriter out) {
    this.members = members;
    this.homes = homes;
    this.out = out;
    budgets = new long[members.components()];
    Arrays.fill(budgets, -1);
  }

  static RecordWriter open(TaskContext context, Homes homes) {
    return new RecordWriter(context.output(PARTITIONS_EACH * homes.count()));
  }

  public static void readBorders(TaskContext.Partitions input, int home, BorderVisitor borders) {
    IdView left = new IdView();
    IdView right = new IdView();
    RecordWriter.readEach(
        input,
        EntityResolver.linksOf(home) + 1,
        in -> borders.accept(left.read(in), right.read(in), in.readByte() == 1));
  }

  /** Sends a component's entities if it has several, given the first of each member's entity. */
  void send(int component, IntUnaryOperator firstOf) {
    int start = members.starts()[component];
    int end = members.starts()[component + 1];
    if (IntStream.range(start, end).anyMatch(member -> firstOf.applyAsInt(member) != start)) {
      budgets[component] = (long) MOST_MATCHES * (end - start);
      StarLink link = new StarLink();
      for (int member = start; member < end; member++) {
        one.set(members.ids(), member);
        link.set(one, other.set(members.ids(), firstOf.applyAsInt(member))).write(out.bytes);
        out.send(EntityResolver.linksOf(homes.of(one)));
      }
    }
  }

  /** Takes a match of a component, after {@link #send}. */
  void match(int component, int left, int right, IntUnaryOperator firstOf) {
    if (budgets[component] < 0) {
      return;
    }
    int a = firstOf.applyAsInt(left);
    int b = firstOf.applyAsInt(right);
    long pair = (long) Math.max(a, b) << Integer.SIZE | Math.min(a, b);
    int slot = (int) HashCommon.mix(pair) & (REMEMBERED - 1);
    if (a != b && told[slot] != pair) {
      told[slot] = pair;
      border(a, b, false);
      budgets[component] -= MOST_MATCHES / MOST_BORDERS;
    }
    if (--budgets[component] < 0) {
      int start = members.starts()[component];
      IntStream.range(start + 1, members.starts()[component + 1])
          .filter(member -> firstOf.applyAsInt(member) == member)
          .forEach(first -> border(first, start, true));
    }
  }

  /** Takes all that a {@link MatchWriter} has sent to a partition. */
  void matches(EntityJob job, TaskContext.Partitions input, int partition, int[] firsts) {
    if (LongStream.of(budgets).anyMatch(left -> left >= 0)) {
      IntUnaryOperator firstOf = member -> firsts[member];
      MatchReader.forEachPairs(
          input,
          partition,
          member -> budgets[members.componentOf(member)] >= 0,
          (member, outcome, others) -> {
            if (job.isMatch(outcome)) {
              int component = members.componentOf(member);
              others.forEach((int later) -> match(component, member, later, firstOf));
            }
          });
    }
  }

  private void border(int a, int b, boolean bound) {
    one.set(members.ids(), a).write(out.bytes);
    other.set(members.ids(), b).write(out.bytes);
    out.bytes.writeByte(bound ? 1 : 0);
    out.send(EntityResolver.linksOf(homes.of(one)) + 1);
  }
}
