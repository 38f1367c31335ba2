package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Splits the components of one owner into entities. Their homes get the {@link SplitOutput}.
 *
 * <p>The inputs are the member tables and the records, and then the small components' pairs if
 * {@code withStored}. Where a large component breaks a rule, its matches follow, and then the sums
 * of its stored conflicts and of the others, if there are any.
 *
 * @param room the heap past which the records of conflict classes spill
 */
record SplitComponents(
    int owner,
    SortMembers.Layout layout,
    int inputs,
    boolean withStored,
    boolean anyUnkeyed,
    String brokenDecision,
    long room)
    implements Work<Long> {
  private static final int TABLES = 0;
  private static final int RECORDS = 1;
  private static final int STORED = 2;

  /** A member's stored pairs are sorted before its record. */
  private static final int PAIRS_FIRST = 0;

  private static final int RECORD_LAST = 1;

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = SplitOutput.open(context, layout.homes());
    splitSmall(context, out);
    if (inputs > matchesInput()) {
      splitLarge(context, out);
    }
    return out.count();
  }

  private int matchesInput() {
    return withStored ? STORED + 1 : STORED;
  }

  private void splitSmall(TaskContext context, RecordWriter out) {
    ComponentMembers members = ComponentMembers.read(context.input(TABLES), layout.kept(false));
    SmallComponents components =
        new SmallComponents(context, members, new SplitOutput(members, layout.homes(), out));
    try (SortedRecords sorted = new SortedRecords(context)) {
      readRecords(
          context,
          false,
          (member, in) ->
              sorted.add(member, RECORD_LAST, in.array(), in.position(), in.end() - in.position()));
      if (withStored) {
        addStored(context, sorted);
      }
      sorted.forEachByBoth(
          (member, kind, in) -> {
            if (kind == RECORD_LAST) {
              components.add(in);
            } else {
              for (long outcome = in.readVar(); in.hasMore(); ) {
                components.addStored((int) member, in.readVarInt(), outcome);
              }
            }
          });
    }
  }

  private void addStored(TaskContext context, SortedRecords sorted) {
    ByteWriter row = new ByteWriter();
    MatchReader.forEachPairs(
        context.input(STORED),
        owner,
        (member, outcome, others) -> {
          row.truncate(0);
          row.writeVar(outcome);
          others.intStream().forEach(row::writeVar);
          sorted.add(member, PAIRS_FIRST, row.array(), 0, row.size());
        });
  }

  private void splitLarge(TaskContext context, RecordWriter out) {
    int[] firsts = join(context);
    if (firsts.length == 0) {
      return;
    }
    ComponentMembers members = ComponentMembers.read(context.input(TABLES), layout.kept(true));
    OwnerMemory.reserve(context, members.size(), members.ids().byteSize());
    long[] broken = context.decision(brokenDecision, long[].class);
    SplitOutput splits = new SplitOutput(members, layout.homes(), out);
    for (int c = 0; c < members.components(); c++) {
      // The other components have sent no matches.
      if (Arrays.binarySearch(broken, LargeMembers.key(owner, members.starts()[c])) >= 0) {
        splits.send(c, member -> firsts[member]);
      }
    }
    splits.matches(EntityJob.of(context), context.input(matchesInput()), owner, firsts);
  }

  /** For each member of a large component, the first of its entity. No id is held meanwhile. */
  private int[] join(TaskContext context) {
    ComponentMembers members =
        ComponentMembers.readWithoutIds(context.input(TABLES), layout.kept(true));
    int[] classes = new int[members.size()];
    if (classes.length == 0) {
      return classes;
    }
    OwnerMemory.reserve(context, classes.length, 0);
    try (ClassRecords records = new ClassRecords(context, classes.length)) {
      ConflictClasses conflicts = classify(context, classes, records);
      EntityJoiner joiner =
          new EntityJoiner(members.sources(), members.marks(), classes, conflicts);
      new MatchRows(EntityJob.of(context), joiner)
          .offerAll(context, context.input(matchesInput()), owner);
      return joiner.firsts();
    }
  }

  /** Fills in each member's class, and a record of each class. */
  private ConflictClasses classify(TaskContext context, int[] classes, ClassRecords records) {
    long[] sums = new long[classes.length];
    BitSet withUnkeyed = new BitSet();
    for (int input = inputs - 1; input > matchesInput(); input--) {
      FindConflicts.addSums(context.input(input), owner, sums);
      if (anyUnkeyed && input == inputs - 1) {
        IntStream.range(0, sums.length).filter(m -> sums[m] != 0).forEach(withUnkeyed::set);
      }
    }
    EntityJob job = EntityJob.of(context);
    TaskContext.Partitions matches = context.input(matchesInput());
    if (job.needsAllPairs()) {
      StoredClassPairs.refine(job, matches, owner, sums);
    }
    Arrays.fill(classes, EntityJoiner.NO_CLASS);
    BitSet unkeyedClasses = new BitSet();
    Long2IntOpenHashMap classOfSum = new Long2IntOpenHashMap();
    classOfSum.defaultReturnValue(EntityJoiner.NO_CLASS);
    records.read(
        standing ->
            readRecords(
                context,
                true,
                (key, record) -> {
                  int member = (int) key;
                  int next = classOfSum.size();
                  if (sums[member] != 0
                      && classOfSum.putIfAbsent(sums[member], next) == EntityJoiner.NO_CLASS) {
                    unkeyedClasses.set(next, withUnkeyed.get(member));
                    classes[member] = next;
                  }
                  if (classes[member] != EntityJoiner.NO_CLASS) {
                    standing.accept(record);
                  }
                }),
        room);
    // So far, only the member whose record stands for a class has that class.
    StoredClassPairs stored = new StoredClassPairs();
    if (job.needsAllPairs()) {
      long held = records.heapBytes();
      stored.read(
          job,
          matches,
          owner,
          classes,
          bytes -> OwnerMemory.reserve(context, classes.length, held + bytes));
    }
    Arrays.setAll(classes, member -> classOfSum.get(sums[member]));
    return new ConflictClasses(job, records, unkeyedClasses, stored);
  }

  private void readRecords(TaskContext context, boolean large, SortedRecords.Visitor records) {
    SendRecords.read(context.input(RECORDS), SendRecords.partition(owner, large), records);
  }
}
