package org.evenmatch.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Has the holders of a table's pieces look up some keys. Calls cost more than pages, so all layers
 * are asked at once, each about as many pieces as a bounded memory has room for the answers of.
 */
final class HolderProbes {
  /** A reader holds at most twice so many bytes of one layer's answers. */
  private static final int WINDOW_BYTES = 2 << 20;

  private static final int BYTES_PER_KEY = 2 << 10;

  /** For so few keys, filters and small pieces are read here, where they stay in the cache. */
  private static final int FEW_KEYS = 16;

  /** A piece, and the keys that it may have. */
  private record Question(SortedTable.Piece piece, long[] hashes) {
    int bytes() {
      return (int) Math.min(PieceProbe.ANSWER_BYTES, (long) BYTES_PER_KEY * hashes.length);
    }
  }

  private final FileSource files;
  private final FileWork.Runner holders;
  private final WantedKeys keys;

  HolderProbes(FileSource files, FileWork.Runner holders, WantedKeys keys) {
    this.files = files;
    this.holders = holders;
    this.keys = keys;
  }

  /** Asks about each layer's first pieces, and gives each layer's rows. */
  Function<SortedTable, RowCursor> open(List<SortedTable> layers) {
    Call call = new Call();
    IdentityHashMap<SortedTable, RowCursor> rows = new IdentityHashMap<>();
    for (SortedTable layer : layers) {
      List<List<Question>> windows = windows(layer);
      List<Supplier<RowCursor>> first =
          windows.isEmpty() ? List.of() : call.add(layer, windows.getFirst());
      rows.put(
          layer,
          RowCursor.concat(
              windows.size(), at -> concat(at == 0 ? first : ask(layer, windows.get(at)))));
    }
    call.send();
    return layer -> Objects.requireNonNull(rows.get(layer));
  }

  private List<Supplier<RowCursor>> ask(SortedTable layer, List<Question> window) {
    Call call = new Call();
    List<Supplier<RowCursor>> rows = call.add(layer, window);
    call.send();
    return rows;
  }

  private static RowCursor concat(List<Supplier<RowCursor>> pieces) {
    return RowCursor.concat(pieces.size(), at -> pieces.get(at).get());
  }

  private List<List<Question>> windows(SortedTable layer) {
    List<List<Question>> windows = new ArrayList<>();
    int bytes = WINDOW_BYTES;
    for (SortedTable.Piece piece : layer.overlapping(keys)) {
      if (bytes >= WINDOW_BYTES) {
        windows.add(new ArrayList<>());
        bytes = 0;
      }
      Question question = new Question(piece, keys.within(piece.outline().hashes()).firsts());
      windows.getLast().add(question);
      bytes += question.bytes();
    }
    return windows;
  }

  /** Questions that are asked together. */
  private final class Call {
    private final List<PieceProbe> probes = new ArrayList<>();
    private List<PieceProbe.Answer> answers = List.of();

    /** Each piece's rows, which can be opened after {@link #send}. */
    List<Supplier<RowCursor>> add(SortedTable layer, List<Question> window) {
      long stretch = Math.max(1, WINDOW_BYTES / window.stream().mapToInt(Question::bytes).sum());
      boolean few = keys.size() <= FEW_KEYS;
      List<Supplier<RowCursor>> rows = new ArrayList<>();
      for (Question each : window) {
        PieceIndex index = new PieceIndex(files, each.piece);
        if (index.isSmall() && (few || window.size() == 1)) {
          rows.add(
              () ->
                  new PieceCursor(
                      files, each.piece, layer.format(), keys, 0, PieceProbe.ANSWER_BYTES));
          continue;
        }
        long[] hashes =
            few ? Arrays.stream(each.hashes).filter(index::mayHave).toArray() : each.hashes;
        if (hashes.length > 0) {
          int place = probes.size();
          int bytes = (int) Math.min(PieceProbe.ANSWER_BYTES, stretch * each.bytes());
          probes.add(new PieceProbe(each.piece, layer.format(), hashes, 0, bytes));
          rows.add(() -> probes.get(place).rows(holders, answers.get(place)));
        }
      }
      return rows;
    }

    void send() {
      answers = probes.isEmpty() ? List.of() : holders.runAll(probes);
    }
  }
}
