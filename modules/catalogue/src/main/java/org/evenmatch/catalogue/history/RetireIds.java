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
 * not live in it. It does the same the other way round, for a revert of the revert.
 */
record RetireIds(int shard, HashSpan span, Catalogue.Kept latest, Catalogue.Kept earlier)
    implements Work<RetireIds.Saved> {
  /** The value of a further row for each id that the revert changes. */
  static final ByteSlice DIFFERS = ByteSlice.ofNumber(1);

  private static final int PROBES_AT_ONCE = 4_096;

  /**
   * A span of four tables.
   *
   * @param changed the ids that the revert changes
   * @param returning the withdrawals over the latest edition, of the ids that return
   * @param timed the ids that the latest publication changed, with its time
   */
  record Saved(
      SortedTable changed, SortedTable withdrawals, SortedTable returning, SortedTable timed)
      implements Packed {}

  /** A last member, under the record's id in the publication of an issue. */
  private record Member(LastingId entity, ByteSlice id, long issue) {}

  @Override
  public Saved run(TaskContext context) {
    FileSource files = context.files();
    PublishedEntities now = PublishedEntities.open(files, latest);
    PublishedEntities then = PublishedEntities.open(files, earlier);
    Renamings renamings = new Renamings(now.renamedIds(), then.renamedIds(), files);
    Renamings back = renamings.reversed();
    SortedTableWriter changed = new SortedTableWriter(context, TableLayout.PLAIN.forLayer());
    SortedTable withdrawals;
    SortedTable returning;
    try (RowSorter ids = new RowSorter(context);
        RowSorter rows = new RowSorter(context);
        RowSorter rowsBack = new RowSorter(context)) {
      List<Member> renamed = new ArrayList<>();
      List<Member> renamedBack = new ArrayList<>();
      ids.addInput(0, shard).sorted().distinct().stream()
          .gather(Gatherers.windowFixed(PROBES_AT_ONCE))
          .forEach(
              some -> {
                Set<ByteSlice> named = new HashSet<>();
                for (KeyedRow id : some) {
                  if (id.value().equals(DIFFERS)) {
                    changed.add(id.with(ByteSlice.EMPTY));
                  } else {
                    named.add(id.key());
                  }
                }
                Set<ByteSlice> gone = new HashSet<>(named);
                probe(then, named, files)
                    .filter(row -> EntityEntries.isMember(row.value()))
                    .forEach(row -> gone.remove(row.key()));
                Set<ByteSlice> returned = new HashSet<>(named);
                returned.removeAll(gone);
                probe(now, named, files)
                    .forEach(
                        row -> {
                          if (gone.contains(row.key())) {
                            retire(row, renamings, renamed, rows);
                          } else if (EntityEntries.isMember(row.value())) {
                            returned.remove(row.key());
                          } else if (returned.contains(row.key())
                              && EntityEntries.isSuccessor(row.value())) {
                            rowsBack.add(row);
                          }
                        });
                probe(then, returned, files)
                    .forEach(row -> retire(row, back, renamedBack, rowsBack));
              });
      withdrawals = layer(context, then, renamings.translate(renamed), rows);
      returning = layer(context, now, back.translate(renamedBack), rowsBack);
    }

    ChangeTimes times = Objects.requireNonNull(latest.times()).open(files);
    SortedTableWriter timed = new SortedTableWriter(context, times.table().format().forLayer());
    ChangeTimes.changedRows(files, times.changed(), times.changedAt(), span).forEach(timed::add);
    return new Saved(changed.table(), withdrawals, returning, timed.table());
  }

  private static SortedTable layer(
      TaskContext context, PublishedEntities over, List<Member> members, RowSorter rows) {
    SortedTableWriter layer = new SortedTableWriter(context, over.entities().format().forLayer());
    members.forEach(member -> rows.add(EntityEntries.withdrawn(member.entity, member.id)));
    rows.sorted().distinct().forEach(layer::add);
    return layer.table();
  }

  private static Stream<KeyedRow> probe(
      PublishedEntities edition, Set<ByteSlice> ids, FileSource files) {
    long[] hashes = ids.stream().mapToLong(ByteSlice::hash).sorted().distinct().toArray();
    return edition.entities().probe(files, hashes).stream().filter(row -> ids.contains(row.key()));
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

    Renamings reversed() {
      return new Renamings(target, latest, wanted, own, files);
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
