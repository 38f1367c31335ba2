package org.evenmatch.catalogue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.TableLayout;
import org.jspecify.annotations.Nullable;

/**
 * Where the record ids lead that the {@link EntityEntries rows of retired ids} name. An id has a
 * row for each publication that renamed it: the issue, and then the new id, or nothing if another
 * record took the id. Each id that a renaming freed also has a row for its {@link #heir}.
 */
public record RenamedIds(LayeredTable table) implements FileList {
  public static final RenamedIds NONE =
      new RenamedIds(
          LayeredTable.empty(
              TableLayout.of(
                  TableLayout.Keys.BYTES, TableLayout.Values.BYTES, TableLayout.Layering.ADD)));

  /** No UTF-8 text has this byte. */
  private static final int DISPLACED = 0xFD;

  /** Nor this one. */
  private static final int HEIR = 0xFC;

  /** An id that a record had, from the publication of one issue up to that of another. */
  record Name(ByteSlice id, long from, long until) {}

  private record Step(long issue, ByteSlice next, boolean passed) {
    static Step of(ByteSlice value) {
      ByteReader in = value.reader();
      return new Step(in.readVar(), ByteSlice.read(in), in.hasMore());
    }

    /** Where it takes the record with an id. */
    ByteSlice from(ByteSlice id) {
      return next.isEmpty() ? displaced(id, issue) : next;
    }
  }

  /**
   * The row of an id that became {@code next}, or for an empty one {@link #displaced}.
   *
   * @param passed whether the record only had the id between two renamings, so that no way back
   *     leads to it
   */
  public static KeyedRow row(ByteSlice id, long issue, ByteSlice next, boolean passed) {
    ByteWriter value = new ByteWriter(32);
    value.writeVar(issue);
    next.write(value);
    if (passed) {
      value.writeByte(1);
    }
    return new KeyedRow(id, ByteSlice.of(value));
  }

  /** The id under which a record leaves when another takes its own. No snapshot has it. */
  public static ByteSlice displaced(ByteSlice id, long issue) {
    ByteWriter other = new ByteWriter(id.length() + 8);
    other.write(id.toArray());
    other.writeByte(DISPLACED);
    other.write(ByteSlice.of(Long.toString(issue)).toArray());
    return ByteSlice.of(other);
  }

  /**
   * Stands for the record that is new under an id after a renaming has freed it, if there is one.
   * After a revert the id means the renamed record again, and only this name follows the other.
   */
  public static ByteSlice heir(ByteSlice id, ByteSlice renaming) {
    ByteWriter name = new ByteWriter(1 + id.length() + renaming.length());
    name.writeByte(HEIR);
    name.write(id.toArray());
    name.write(renaming.toArray());
    return ByteSlice.of(name);
  }

  public static boolean isHeir(ByteSlice name) {
    return name.reader().readByte() == HEIR;
  }

  /** The issues of the publications that renamed records. It reads the whole table. */
  public NavigableSet<Long> issues(FileSource files) {
    NavigableSet<Long> issues = new TreeSet<>();
    table.read(files, HashSpan.ALL).forEach(row -> issues.add(Step.of(row.value()).issue));
    return issues;
  }

  /**
   * The ids that records with some ids had before the publication of an issue. A record that was
   * new under an id which another had then is its {@link #heir}. It reads the whole table.
   */
  public Map<ByteSlice, ByteSlice> before(FileSource files, long issue, Set<ByteSlice> ids) {
    Map<ByteSlice, ByteSlice> earlier = new HashMap<>();
    ids.forEach(id -> earlier.put(id, id));
    table
        .read(files, HashSpan.ALL)
        .forEach(
            row -> {
              Step step = Step.of(row.value());
              if (step.issue == issue) {
                earlier.remove(row.key(), row.key());
                ByteSlice next = step.from(row.key());
                if (!step.passed && ids.contains(next)) {
                  earlier.put(ByteSlice.of(next.toArray()), ByteSlice.of(row.key().toArray()));
                }
              }
            });
    return earlier;
  }

  /** The ids that the records with some ids have after the publication of an issue. */
  public Map<ByteSlice, ByteSlice> after(FileSource files, long issue, Set<ByteSlice> ids) {
    Map<ByteSlice, ByteSlice> later = new HashMap<>();
    ids.forEach(id -> later.put(id, id));
    table
        .probe(files, ids.stream().mapToLong(ByteSlice::hash).sorted().distinct().toArray())
        .forEach(
            row -> {
              Step step = Step.of(row.value());
              if (step.issue == issue) {
                later.replace(row.key(), ByteSlice.of(step.from(row.key()).toArray()));
              }
            });
    return later;
  }

  /** The ids of the record that had one in the publication of an issue, up to its latest. */
  List<Name> names(FileSource files, ByteSlice id, long issue) {
    List<Name> names = new ArrayList<>();
    ByteSlice current = id;
    long from = 0;
    for (Step step; (step = stepAfter(files, current, Math.max(issue, from))) != null; ) {
      names.add(new Name(current, from, step.issue));
      current = step.from(current);
      from = step.issue;
    }
    names.add(new Name(current, from, Long.MAX_VALUE));
    return names;
  }

  private @Nullable Step stepAfter(FileSource files, ByteSlice id, long issue) {
    return table
        .find(files, id)
        .map(Step::of)
        .filter(step -> step.issue > issue)
        .min(Comparator.comparingLong(Step::issue))
        .orElse(null);
  }
}
