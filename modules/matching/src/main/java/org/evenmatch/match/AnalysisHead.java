package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeylessCounts;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.layer.FileLists;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * What a later job stores of its {@link StoredAnalysis}: only what differs from a <i>base</i>,
 * which jobs share and nodes keep decoded. It is stored as a version byte (2) and compressed CBOR.
 *
 * @param shelves files of blocks that have changed since the base, oldest first
 * @param blocks those that have changed since the last shelf
 * @param moreKeys the big keys after the base's
 */
record AnalysisHead(
    FileRef base,
    List<Shelf> shelves,
    List<StoredBlock> blocks,
    List<Key> moreKeys,
    Layers rows,
    Layers keys,
    long nextNumber,
    @Nullable KeylessCounts keyless) {
  static final int VERSION = 2;

  /** Blocks go onto a shelf once they have so many slices. */
  private static final int SHELVED_SLICES = 128;

  /** A new base is stored once the tables have so many more pieces, and a share of the base's. */
  private static final int MOST_PIECES = 64;

  private static final int BASE_PIECES_EACH = 16;

  /** The heap for a stored byte. */
  private static final int EXPANSION = 32;

  record Shelf(FileRef file, long slices) {}

  record Blocks(List<StoredBlock> blocks) {}

  /**
   * A table, of which the base has the first so many layers.
   *
   * @param own the layers after those
   */
  record Layers(int shared, List<SortedTable> own) {
    static Layers of(LayeredTable base, LayeredTable table) {
      List<SortedTable> old = base.layers();
      List<SortedTable> all = table.layers();
      int shared = 0;
      while (shared < Math.min(old.size(), all.size()) && old.get(shared).equals(all.get(shared))) {
        shared++;
      }
      return new Layers(shared, all.subList(shared, all.size()));
    }

    LayeredTable over(LayeredTable base) {
      List<SortedTable> all = new ArrayList<>(base.layers().subList(0, shared));
      all.addAll(own);
      return new LayeredTable(all.getFirst(), List.copyOf(all.subList(1, all.size())));
    }
  }

  /** A head, and what it stands for. */
  record Opened(AnalysisHead head, StoredAnalysis base, StoredAnalysis whole) {
    /** Saves the analysis of a job that has built on this one. */
    FileRef saveNext(FlowContext flow, FileLists lists, StoredAnalysis next) {
      JobTables old = Objects.requireNonNull(base.tables());
      JobTables tables = Objects.requireNonNull(next.tables());
      Layers rows = Layers.of(old.rows(), tables.rows());
      Layers keys = Layers.of(old.keys(), tables.keys());
      if (pieces(rows.own) + pieces(keys.own)
          > MOST_PIECES + pieces(old.rows().layers()) / BASE_PIECES_EACH) {
        return lists.add(next.save(flow.sink()), next);
      }
      Map<Key, StoredBlock> open = byKey(head.blocks.stream());
      Set<StoredBlock> same = Collections.newSetFromMap(new IdentityHashMap<>());
      same.addAll(whole.blocks());
      open.putAll(byKey(next.blocks().stream().filter(block -> !same.contains(block))));
      List<Shelf> shelves = new ArrayList<>(head.shelves);
      List<StoredBlock> blocks = List.copyOf(open.values());
      if (slices(blocks) >= SHELVED_SLICES) {
        shelve(flow, lists, shelves, blocks);
        blocks = List.of();
      }
      List<Key> more = next.bigKeys().subList(base.big().size(), next.big().size());
      AnalysisHead saved =
          new AnalysisHead(
              head.base, shelves, blocks, more, rows, keys, tables.nextNumber(), next.keyless());
      return lists.add(StoredAnalysis.save(flow.sink(), VERSION, saved), saved);
    }
  }

  /** Empty if a release with another layout has stored it. */
  static Optional<Opened> open(FileSource files, ValueCache cache, FileRef file) {
    Object stored = decoded(files, cache, file);
    if (stored instanceof StoredAnalysis whole) {
      Layers none = new Layers(0, List.of());
      AnalysisHead head =
          new AnalysisHead(file, List.of(), List.of(), List.of(), none, none, 0, null);
      return Optional.of(new Opened(head, whole, whole));
    }
    if (!(stored instanceof AnalysisHead head)) {
      return Optional.empty();
    }
    StoredAnalysis base = (StoredAnalysis) decoded(files, cache, head.base);
    Map<Key, StoredBlock> blocks = base.blocksByKey();
    head.shelves.forEach(shelf -> blocks.putAll(byKey(read(files, cache, shelf).stream())));
    blocks.putAll(byKey(head.blocks.stream()));
    StoredAnalysis whole =
        new StoredAnalysis(
            base.code(),
            base.big().plus(head.moreKeys),
            base.numberedKeys(),
            List.copyOf(blocks.values()),
            head.tablesOver(base),
            base.leastTiles(),
            head.keyless);
    return Optional.of(new Opened(head, base, whole));
  }

  /** Only the tables of an analysis that has some. */
  static JobTables tables(FileSource files, ValueCache cache, FileRef file) {
    Object stored = decoded(files, cache, file);
    return stored instanceof AnalysisHead head
        ? head.tablesOver((StoredAnalysis) decoded(files, cache, head.base))
        : Objects.requireNonNull(((StoredAnalysis) stored).tables());
  }

  private JobTables tablesOver(StoredAnalysis under) {
    JobTables old = Objects.requireNonNull(under.tables());
    return new JobTables(
        rows.over(old.rows()), old.code(), keys.over(old.keys()), nextNumber, old.numbered());
  }

  /** An analysis, a head, or the number of another version. */
  private static Object decoded(FileSource files, ValueCache cache, FileRef file) {
    return cache.get(
        "analysis " + file.name(),
        Object.class,
        () -> {
          byte[] stored = files.read(file);
          return switch (stored[0]) {
            case StoredAnalysis.VERSION -> unpack(stored, StoredAnalysis.class);
            case VERSION -> unpack(stored, AnalysisHead.class);
            default -> stored[0];
          };
        },
        _ -> (long) EXPANSION * file.size());
  }

  private static <T> T unpack(byte[] stored, Class<T> type) {
    return Wire.decode(Arrays.copyOfRange(stored, 1, stored.length), type);
  }

  private static List<StoredBlock> read(FileSource files, ValueCache cache, Shelf shelf) {
    return cache.get(
            shelf.file.name(),
            Blocks.class,
            () -> unpack(files.read(shelf.file), Blocks.class),
            _ -> (long) EXPANSION * shelf.file.size())
        .blocks;
  }

  /** The new shelf takes the blocks of the last ones too, as far as those are no larger. */
  private static void shelve(
      FlowContext flow, FileLists lists, List<Shelf> shelves, List<StoredBlock> newest) {
    Map<Key, StoredBlock> all = byKey(newest.stream());
    while (!shelves.isEmpty() && shelves.getLast().slices <= 2 * slices(all.values())) {
      read(flow.files(), flow.kept(), shelves.removeLast())
          .forEach(block -> all.putIfAbsent(block.key(), block));
    }
    Blocks blocks = new Blocks(List.copyOf(all.values()));
    FileRef file = lists.add(StoredAnalysis.save(flow.sink(), VERSION, blocks), blocks);
    shelves.add(new Shelf(file, slices(all.values())));
  }

  private static Map<Key, StoredBlock> byKey(Stream<StoredBlock> blocks) {
    Map<Key, StoredBlock> byKey = new LinkedHashMap<>();
    blocks.forEach(block -> byKey.put(block.key(), block));
    return byKey;
  }

  private static long slices(Collection<StoredBlock> blocks) {
    return blocks.stream()
        .flatMap(block -> block.subBlocks().stream())
        .mapToLong(subBlock -> subBlock.slices().size())
        .sum();
  }

  private static long pieces(List<SortedTable> layers) {
    return layers.stream().mapToLong(layer -> layer.pieces().size()).sum();
  }
}
