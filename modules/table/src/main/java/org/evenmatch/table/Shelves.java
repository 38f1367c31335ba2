package org.evenmatch.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/**
 * Where a directory of some tables has the pieces of its large layers: in a file for each, which
 * {@linkplain org.evenmatch.task.Flow.Commit#lists lists} their files. So a directory, and whatever
 * keeps it, does not grow with the tables. In the directory itself those layers are empty.
 */
public record Shelves(List<Shelf> layers) {
  public static final Shelves NONE = new Shelves(List.of());

  private static final int LEAST_PIECES = 16;
  private static final int HEAP_BYTES_PER_PIECE = 600;

  /**
   * One layer of one of the tables.
   *
   * @param first tells the layer from all others
   */
  record Shelf(int table, int layer, String first, FileRef file) {}

  /** What a directory stores, and the lists that its commit declares. */
  public record Stored(
      List<LayeredTable> tables, Shelves shelves, Map<FileRef, List<FileRef>> lists) {}

  /** The stored tables with all their pieces. */
  public List<LayeredTable> fill(FileSource files, ValueCache cache, List<LayeredTable> stored) {
    List<List<SortedTable>> all = layersOf(stored);
    for (Shelf shelf : layers) {
      SortedTable layer =
          cache.get(
              shelf.file.name(),
              SortedTable.class,
              () -> Wire.decode(files.read(shelf.file), SortedTable.class),
              each -> (long) HEAP_BYTES_PER_PIECE * each.pieces().size());
      all.get(shelf.table).set(shelf.layer, layer);
    }
    return tablesOf(all);
  }

  /**
   * Takes the large layers out of the tables that follow those of these shelves.
   *
   * @param isOwn whether the run may list a layer's files. Any other new layer stays.
   */
  public Stored next(FileSink sink, List<LayeredTable> tables, Predicate<SortedTable> isOwn) {
    Map<String, FileRef> known = new HashMap<>();
    layers.forEach(shelf -> known.put(shelf.first, shelf.file));
    List<List<SortedTable>> all = layersOf(tables);
    List<Shelf> shelves = new ArrayList<>();
    Map<FileRef, List<FileRef>> lists = new LinkedHashMap<>();
    for (int table = 0; table < all.size(); table++) {
      for (int at = 0; at < all.get(table).size(); at++) {
        SortedTable layer = all.get(table).get(at);
        if (layer.pieces().size() < LEAST_PIECES) {
          continue;
        }
        String first = layer.name();
        FileRef file = known.get(first);
        if (file == null && isOwn.test(layer)) {
          byte[] encoded = Wire.compress(layer);
          file = sink.save(encoded, encoded.length);
          lists.put(file, layer.files());
        }
        if (file != null) {
          shelves.add(new Shelf(table, at, first, file));
          all.get(table).set(at, new SortedTable(List.of(), layer.format()));
        }
      }
    }
    return new Stored(tablesOf(all), new Shelves(shelves), lists);
  }

  private static List<List<SortedTable>> layersOf(List<LayeredTable> tables) {
    return tables.stream().<List<SortedTable>>map(each -> new ArrayList<>(each.layers())).toList();
  }

  private static List<LayeredTable> tablesOf(List<List<SortedTable>> layers) {
    return layers.stream()
        .map(each -> new LayeredTable(each.getFirst(), List.copyOf(each.subList(1, each.size()))))
        .toList();
  }
}
