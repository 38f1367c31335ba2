package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Takes one shard of the ids that were changed since an earlier edition, and retires those that are
 * not live in it.
 */
record RetireIds(int shard, HashSpan span, Catalogue.Kept latest, Catalogue.Kept earlier)
    implements Work<RetireIds.Saved> {
  /** The value of a further row for each id that the revert changes. */
  static final ByteSlice DIFFERS = ByteSlice.ofNumber(1);

  private static final int PROBES_AT_ONCE = 4_096;

  /**
   * A span of three tables.
   *
   * @param changed the ids that the revert changes
   * @param timed the ids that the latest publication changed, with its time
   */
  record Saved(SortedTable changed, SortedTable withdrawals, SortedTable timed) implements Packed {}

  /** A last member, under the record's id in the publication of an issue. */
  private record Member(LastingId entity, ByteSlice id, long issue) {}

  @Override
  public Saved run(TaskContext context) {
    FileSource files = context.files();
    PublishedEntities now = PublishedEntities.open(files, latest);
    PublishedEntities then = PublishedEntities.open(files, earlier);
    Renamings renamings = new Renamings(now.renamedIds(), then.renamedIds(), files);
    SortedTableWriter changed = new SortedTableWriter(context, TableLayout.PLAIN.forLayer());
    SortedTableWriter withdrawals =
        new SortedTableWriter(context, then.entities().format().forLayer());
    try (RowSorter ids = new RowSorter(context);
        RowSorter rows = new RowSorter(context)) {
      List<Member> renamed = new ArrayList<>();
      ids.addInput(0, shard).sorted().distinct().stream()
          .gather(Gatherers.windowFixed(PROBES_AT_ONCE))
          .forEach(
              some -> {
                Set<ByteSlice> gone = new HashSet<>();
                for (KeyedRow id : some) {
                  if (id.value().equals(DIFFERS)) {
                    changed.add(id.with(ByteSlice.EMPTY));
                  } else {
                    gone.add(id.key());
                  }
                }
                probe(then, gone, files)
                    .filter(row -> EntityEntries.isMember(row.value()))
                    .forEach(row -> gone.remove(row.key()));
                probe(now, gone, files)
                    .filter(row -> gone.contains(row.key()))
                    .forEach(row -> retire(row, renamings, renamed, rows));
              });
      renamings
          .translate(renamed)
          .forEach(member -> rows.add(EntityEntries.withdrawn(member.entity, member.id)));
      rows.sorted().distinct().forEach(withdrawals::add);
    }
    ChangeTimes times = Objects.requireNonNull(latest.times()).open(files);
    SortedTableWriter timed = new SortedTableWriter(context, times.table().format().forLayer());
    ChangeTimes.changedRows(files, times.changed(), times.changedAt(), span).forEach(timed::add);
    return new Saved(changed.table(), withdrawals.table(), timed.table());
  }

  private static Stream<KeyedRow> probe(
      PublishedEntities edition, Set<ByteSlice> ids, FileSource files) {
    long[] hashes = ids.stream().mapToLong(ByteSlice::hash).sorted().distinct().toArray();
    return edition.entities().probe(files, hashes).stream();
  }

  /** A member that may need another id goes to {@code renamed} first. */
  private static void retire(
      KeyedRow row, Renamings renamings, List<Member> renamed, RowSorter rows) {
    LastingId id = LastingId.ofKey(row.key());
    if (EntityEntries.isMember(row.value())) {
      if (renamings.differ() || renamings.own.higher(id.issue()) != null) {
        renamed.add(new Member(id, ByteSlice.of(row.value().toArray()), Long.MAX_VALUE));
      } else {
        rows.add(EntityEntries.withdrawn(id, row.value()));
      }
    } else if (renamings.differ() && EntityEntries.isFormer(row.value())) {
      EntityEntries.Former former = EntityEntries.Former.of(id, row.value());
      renamed.add(new Member(id, ByteSlice.of(former.record().toArray()), former.issue()));
    } else {
      rows.add(row);
    }
  }

  /**
   * Those of the latest edition and of the target, with their issues. They begin alike, and after
   * earlier reverts each may go on with some that the other lacks.
   */
  private record Renamings(
      RenamedIds latest,
      RenamedIds target,
      NavigableSet<Long> own,
      NavigableSet<Long> wanted,
      FileSource files) {
    Renamings(RenamedIds latest, RenamedIds target, FileSource files) {
      this(latest, target, latest.issues(files), target.issues(files), files);
    }

    boolean differ() {
      return !own.equals(wanted);
    }

    /**
     * The members under the ids that the target's renamings up to their entities' issues give them.
     * A look-up of a withdrawn member follows only the later ones.
     */
    List<Member> translate(List<Member> members) {
      List<Member> current = members;
      for (long issue : own.descendingSet()) {
        boolean shared = wanted.contains(issue);
        current =
            move(
                current,
                member -> issue <= member.issue && (!shared || issue > member.entity.issue()),
                ids -> latest.before(files, issue, ids));
      }
      for (long issue : wanted) {
        if (!own.contains(issue)) {
          current =
              move(
                  current,
                  member -> issue <= member.entity.issue(),
                  ids -> target.after(files, issue, ids));
        }
      }
      return current;
    }

    /** Gives some members other ids, and leaves out those of them that get none. */
    private static List<Member> move(
        List<Member> members,
        Predicate<Member> which,
        Function<Set<ByteSlice>, Map<ByteSlice, ByteSlice>> step) {
      Set<ByteSlice> ids =
          members.stream().filter(which).map(Member::id).collect(Collectors.toSet());
      Map<ByteSlice, ByteSlice> others = ids.isEmpty() ? Map.of() : step.apply(ids);
      List<Member> moved = new ArrayList<>();
      for (Member member : members) {
        ByteSlice id = which.test(member) ? others.get(member.id) : member.id;
        if (id != null) {
          moved.add(new Member(member.entity, id, member.issue));
        }
      }
      return moved;
    }
  }
}
