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
 */
record SplitComponents(
    int owner,
    SortMembers.Layout layout,
    int inputs,
    boolean withStored,
    boolean anyUnkeyed,
    String brokenDecision)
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
    ComponentMembers members = ComponentMembers.read(context.input(TABLES), layout.kept(true));
    if (members.size() == 0) {
      return;
    }
    long idBytes = members.ids().byteSize();
    OwnerMemory.reserve(context, members.size(), idBytes);
    long[] sums = new long[members.size()];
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
    int[] classes = new int[members.size()];
    Arrays.fill(classes, EntityJoiner.NO_CLASS);
    BitSet unkeyedClasses = new BitSet();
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
            classes[(int) member] = ofClasses.size();
            ofClasses.add(record);
            OwnerMemory.reserve(
                context, members.size(), idBytes + ConflictClasses.heapBytes(ofClasses));
          }
        });
    // So far, only the member whose record stands for a class has that class.
    StoredClassPairs stored = new StoredClassPairs();
    if (job.needsAllPairs()) {
      long held = idBytes + ConflictClasses.heapBytes(ofClasses);
      stored.read(
          job,
          matches,
          owner,
          classes,
          bytes -> OwnerMemory.reserve(context, members.size(), held + bytes));
    }
    Arrays.setAll(classes, member -> classOfSum.get(sums[member]));
    EntityJoiner joiner =
        new EntityJoiner(
            members.sources(),
            members.marks(),
            classes,
            new ConflictClasses(job, ofClasses, unkeyedClasses, stored));
    new MatchRows(job, joiner).offerAll(context, matches, owner);
    int[] firsts = joiner.firsts();
    long[] broken = context.decision(brokenDecision, long[].class);
    SplitOutput splits = new SplitOutput(members, layout.homes(), out);
    for (int c = 0; c < members.components(); c++) {
      // The other components have sent no matches.
      if (Arrays.binarySearch(broken, LargeMembers.key(owner, members.starts()[c])) >= 0) {
        splits.send(c, member -> firsts[member]);
      }
    }
    splits.matches(job, matches, owner, firsts);
  }

  private void readRecords(TaskContext context, boolean large, SortedRecords.Visitor records) {
    SendRecords.read(context.input(RECORDS), SendRecords.partition(owner, large), records);
  }
}
