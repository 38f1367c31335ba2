package org.evenmatch.entity;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Splits the components of one owner into entities. If a component falls apart, each member's home
 * gets a link to its entity.
 *
 * <p>The inputs are the member tables and the records. Where a large component breaks a rule, its
 * matches follow, and then the sums of its stored conflicts and of the others, if there are any.
 */
record SplitComponents(int owner, SortMembers.Layout layout, int inputs, boolean anyUnkeyed)
    implements Work<Long> {
  private static final int TABLES = 0;
  private static final int RECORDS = 1;
  private static final int MATCHES = 2;
  private static final int CONFLICTS = 3;

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(layout.homes().count()));
    splitSmall(context, out);
    if (inputs > MATCHES) {
      splitLarge(context, out);
    }
    return out.count();
  }

  private void splitSmall(TaskContext context, RecordWriter out) {
    ComponentMembers members = ComponentMembers.read(context.input(TABLES), layout.kept(false));
    SmallComponents components =
        new SmallComponents(context, members, (firsts, start) -> send(members, start, firsts, out));
    try (SortedRecords sorted = new SortedRecords(context)) {
      readRecords(
          context,
          false,
          (member, in) -> sorted.add(member, in.array(), in.position(), in.end() - in.position()));
      sorted.forEach((_, record) -> components.add(record));
    }
  }

  private void splitLarge(TaskContext context, RecordWriter out) {
    ComponentMembers members = ComponentMembers.read(context.input(TABLES), layout.kept(true));
    if (members.size() == 0) {
      return;
    }
    long idBytes = members.ids().byteSize();
    OwnerMemory.reserve(context, members.size(), idBytes);
    long[] sums = new long[members.size()];
    BitSet withUnkeyed = new BitSet();
    for (int input = inputs - 1; input >= CONFLICTS; input--) {
      FindConflicts.addSums(context.input(input), owner, sums);
      if (anyUnkeyed && input == inputs - 1) {
        IntStream.range(0, sums.length).filter(m -> sums[m] != 0).forEach(withUnkeyed::set);
      }
    }
    BitSet unkeyedClasses = new BitSet();
    EntityJob job = EntityJob.of(context);
    ComparedRecords ofClasses = new ComparedRecords(job.spec().model());
    Long2IntOpenHashMap classOfSum = new Long2IntOpenHashMap();
    classOfSum.defaultReturnValue(EntityJoiner.NO_CLASS);
    readRecords(
        context,
        true,
        (member, record) -> {
          long sum = sums[(int) member];
          if (sum != 0 && classOfSum.putIfAbsent(sum, ofClasses.size()) == EntityJoiner.NO_CLASS) {
            unkeyedClasses.set(ofClasses.size(), withUnkeyed.get((int) member));
            ofClasses.add(record);
            OwnerMemory.reserve(
                context, members.size(), idBytes + ConflictClasses.heapBytes(ofClasses));
          }
        });
    int[] classes = LongStream.of(sums).mapToInt(classOfSum::get).toArray();
    EntityJoiner joiner =
        new EntityJoiner(
            members.sources(), classes, new ConflictClasses(job, ofClasses, unkeyedClasses));
    new MatchRows(job.outcomes(), joiner).offerAll(context, context.input(MATCHES), owner);
    int[] firsts = joiner.firsts();
    for (int c = 0; c < members.components(); c++) {
      int start = members.starts()[c];
      int end = members.starts()[c + 1];
      // A component that breaks no rule has sent no matches.
      if (Arrays.stream(sums, start, end).anyMatch(sum -> sum != 0)
          || ComponentMembers.repeatsSource(Arrays.stream(members.sources(), start, end))) {
        send(members, start, Arrays.stream(firsts, start, end).map(m -> m - start).toArray(), out);
      }
    }
  }

  private void readRecords(TaskContext context, boolean large, SortedRecords.Visitor records) {
    SendRecords.read(context.input(RECORDS), SendRecords.partition(owner, large), records);
  }

  /** Sends a component's entities, given as the first of each member's, counted from its start. */
  private void send(ComponentMembers members, int start, int[] firsts, RecordWriter out) {
    StarLink link = new StarLink();
    IdView id = new IdView();
    IdView entity = new IdView();
    for (int i = 0; i < firsts.length; i++) {
      link.set(id.set(members.ids(), start + i), entity.set(members.ids(), start + firsts[i]));
      link.write(out.bytes);
      out.send(layout.homes().of(id));
    }
  }
}
