package org.evenmatch.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Has the holders of some tables' pieces look up some keys. Calls cost more than pages, so all
 * layers are asked at once, each about as many pieces as a bounded memory has room for the answers
 * of.
 */
final class HolderProbes {
  /** A reader holds at most a few times so many bytes of one layer's answers. */
  private static final int WINDOW_BYTES = 2 << 20;

  private static final int MOST_BYTES_PER_KEY = 2 << 10;

  /** A key's answer seldom takes more than so many of its piece's compressed rows do. */
  private static final int ROWS_PER_KEY = 32;

  /** For so few keys, filters and small pieces are read here, where they stay in the cache. */
  private static final int FEW_KEYS = 16;

  /** A piece, and the keys that it may have. */
  private record Question(SortedTable.Piece piece, long[] hashes) {
    int bytes() {
      long each = ROWS_PER_KEY * Math.ceilDiv(piece.range().length(), piece.outline().rows());
      return (int)
          Math.min(PieceProbe.ANSWER_BYTES, Math.min(each, MOST_BYTES_PER_KEY) * hashes.length);
    }
  }

  private final OverlappedReads files;
  private final FileWork.Runner holders;
  private final Call first = new Call();

  HolderProbes(FileSource files, FileWork.Runner holders) {
    this.files = new OverlappedReads(files);
    this.holders = holders;
  }

  /** Adds the first pieces of a table's layers. Their rows can be read after {@link #send}. */
  Function<SortedTable, RowCursor> add(List<SortedTable> layers, WantedKeys keys) {
    IdentityHashMap<SortedTable, RowCursor> rows = new IdentityHashMap<>();
    for (SortedTable layer : layers) {
      List<List<Question>> windows = windows(layer, keys);
      List<Supplier<RowCursor>> asked =
          windows.isEmpty() ? List.of() : first.add(layer, keys, windows.getFirst());
      rows.put(
          layer,
          RowCursor.concat(
              windows.size(), at -> concat(at == 0 ? asked : ask(layer, keys, windows.get(at)))));
    }
    return layer -> Objects.requireNonNull(rows.get(layer));
  }

  void send() {
    first.send();
  }

  private List<Supplier<RowCursor>> ask(SortedTable layer, WantedKeys keys, List<Question> window) {
    Call call = new Call();
    List<Supplier<RowCursor>> rows = call.add(layer, keys, window);
    call.send();
    return rows;
  }

  private static RowCursor concat(List<Supplier<RowCursor>> pieces) {
    return RowCursor.concat(pieces.size(), at -> pieces.get(at).get());
  }

  private static List<List<Question>> windows(SortedTable layer, WantedKeys keys) {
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
    /** Those that go to the holders at once. */
    private final List<Lookup> direct = new ArrayList<>();

    /** Those that begin with reads here, of which the cache may have all or none. */
    private final List<Lookup> near = new ArrayList<>();

    /** Each piece's rows, which can be opened after {@link #send}. */
    List<Supplier<RowCursor>> add(SortedTable layer, WantedKeys keys, List<Question> window) {
      long stretch = Math.max(1, WINDOW_BYTES / window.stream().mapToInt(Question::bytes).sum());
      boolean few = keys.size() <= FEW_KEYS;
      List<Supplier<RowCursor>> rows = new ArrayList<>();
      for (Question each : window) {
        int bytes = (int) Math.min(PieceProbe.ANSWER_BYTES, stretch * each.bytes());
        Lookup lookup =
            new Lookup(new PieceProbe(each.piece, layer.format(), each.hashes, 0, bytes));
        boolean isNear =
            lookup.index.isSmall() ? few || window.size() == 1 : few && lookup.index.hasFilter();
        (isNear ? near : direct).add(lookup);
        rows.add(() -> lookup.rows);
      }
      return rows;
    }

    void send() {
      if (direct.isEmpty() || near.isEmpty()) {
        answer(direct.isEmpty() ? readNear() : direct);
        return;
      }
      Future<?> rest = Parallel.start(() -> answer(readNear()));
      answer(direct);
      Waits.result(rest);
    }

    /** Returns those that are left to the holders. */
    private List<Lookup> readNear() {
      var _ = files.first(near.stream().flatMap(Lookup::reads).toList(), _ -> false);
      List<Lookup> filtered = near.stream().filter(each -> !each.index.isSmall()).toList();
      filtered.forEach(Lookup::dropDenied);
      return filtered.stream().filter(each -> each.probe.hashes().length > 0).toList();
    }

    /** Those whose answers were cut short share a second call, if that gives them more room. */
    private List<Lookup> answer(List<Lookup> some) {
      List<Lookup> cut = askOnce(some);
      int room = Math.min(PieceProbe.ANSWER_BYTES, WINDOW_BYTES / Math.max(1, cut.size()));
      List<Lookup> again =
          cut.stream().filter(each -> 2L * each.probe.answerBytes() < room).toList();
      again.forEach(each -> each.probe = each.probe.with(each.probe.hashes(), room));
      return askOnce(again);
    }

    /** Returns those that have more rows. */
    private List<Lookup> askOnce(List<Lookup> some) {
      List<PieceProbe.Answer> answers =
          some.isEmpty() ? List.of() : holders.runAll(some.stream().map(it -> it.probe).toList());
      List<Lookup> cut = new ArrayList<>();
      for (int at = 0; at < some.size(); at++) {
        some.get(at).rows = some.get(at).probe.rows(holders, answers.get(at));
        if (answers.get(at).nextPage() >= 0) {
          cut.add(some.get(at));
        }
      }
      return cut;
    }
  }

  /** One piece's part in a call. */
  private final class Lookup {
    final PieceIndex index;
    PieceProbe probe;
    RowCursor rows = RowCursor.of(List.of());

    Lookup(PieceProbe probe) {
      this.probe = probe;
      index = new PieceIndex(files, probe.piece());
    }

    /** That of a small piece, or else those of its filter. */
    Stream<Supplier<?>> reads() {
      return index.isSmall() ? Stream.of(this::openHere) : index.filterReads(probe.hashes());
    }

    private RowCursor openHere() {
      WantedKeys keys = WantedKeys.of(probe.hashes());
      rows =
          new PieceCursor(files, probe.piece(), probe.format(), keys, 0, PieceProbe.ANSWER_BYTES);
      return rows;
    }

    void dropDenied() {
      long[] hashes = Arrays.stream(probe.hashes()).filter(index::mayHave).toArray();
      probe = probe.with(hashes, probe.answerBytes());
    }
  }
}
