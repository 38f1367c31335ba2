package org.evenmatch.result;

import it.unimi.dsi.fastutil.longs.Long2DoubleFunction;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * A request for the next pairs of one result file. It runs where the file is stored. Every node
 * gives the same answer, so a failed request is simply made again elsewhere.
 *
 * @param records if not empty, only pairs with one of these ids
 * @param page the number of the page to go on in, counted through the file
 * @param skip the selected pairs of that page that were already given
 */
public record PairScan(FileRef file, double minScore, List<String> records, int page, int skip) {
  private static final int MAX_PAIRS = 1 << 17;

  /** Some pairs, and the request for the rest if there may be more. */
  public record Answer(List<Found> sections, @Nullable PairScan next) {}

  /** Pairs of one section: its ids as stored, and two member numbers and an outcome a pair. */
  public record Found(byte[] packedIds, int count, byte[] pairs) {
    public PairBatch decode(Outcomes outcomes) {
      Column ids = new ResultFile.Section(packedIds, List.of()).ids();
      PairBatch batch = new PairBatch(ids, new int[count], new int[count], new double[count]);
      Long2DoubleOpenHashMap scores = new Long2DoubleOpenHashMap();
      Long2DoubleFunction score = outcomes::score;
      ByteReader in = new ByteReader(pairs);
      for (int pair = 0; pair < count; pair++) {
        int one = in.readVarInt();
        int other = in.readVarInt();
        boolean inOrder = ids.compare(one, ids, other) < 0;
        batch.left()[pair] = inOrder ? one : other;
        batch.right()[pair] = inOrder ? other : one;
        batch.scores()[pair] = scores.computeIfAbsent(in.readVar(), score);
      }
      return batch;
    }
  }

  public Answer run(FileSource files, Outcomes outcomes) {
    LongPredicate wanted = outcome -> outcomes.score(outcome) >= minScore;
    Set<String> recordSet = Set.copyOf(records);
    List<Found> found = new ArrayList<>();
    int room = MAX_PAIRS;
    int firstPage = 0;
    for (ResultFile.Section section : ResultFile.read(files, file).sections()) {
      int from = Math.max(0, page - firstPage);
      BitSet members = from < section.pages().size() ? members(section, recordSet) : null;
      Collector collector = new Collector(members, room);
      PairScan next = null;
      for (int number = from; number < section.pages().size() && next == null; number++) {
        int taken =
            collector.collect(
                section.pages().get(number), wanted, firstPage + number == page ? skip : 0);
        if (collector.count == room) {
          next = new PairScan(file, minScore, records, firstPage + number, taken);
        }
      }
      if (collector.count > 0) {
        found.add(new Found(section.packedIds(), collector.count, collector.out.toArray()));
      }
      if (next != null) {
        return new Answer(found, next);
      }
      room -= collector.count;
      firstPage += section.pages().size();
    }
    return new Answer(found, null);
  }

  /** The section's members that are asked for, or null if all are. */
  private static @Nullable BitSet members(ResultFile.Section section, Set<String> records) {
    if (records.isEmpty()) {
      return null;
    }
    Column ids = section.ids();
    BitSet members = new BitSet();
    for (int member = 0; member < ids.rows(); member++) {
      members.set(member, records.contains(ids.text(member)));
    }
    return members;
  }

  /** Gathers the selected pairs of one section, up to a limit. */
  private static final class Collector implements Shape.PairVisitor {
    final ByteWriter out = new ByteWriter();
    int count;
    private final @Nullable BitSet members;
    private final int limit;
    private long[] outcomes = new long[0];
    private int toSkip;

    Collector(@Nullable BitSet members, int limit) {
      this.members = members;
      this.limit = limit;
    }

    /** Returns how many of the page's selected pairs have now been given, skipped ones too. */
    int collect(ResultFile.Page page, LongPredicate wanted, int skip) {
      int before = count;
      if (members == null || page.mayName(members)) {
        outcomes = page.codes().outcomes();
        toSkip = skip;
        page.scan(wanted, this);
      }
      return skip + count - before;
    }

    @Override
    public void accept(int left, int right, int outcomeIndex) {
      if (count == limit
          || (members != null && !members.get(left) && !members.get(right))
          || toSkip-- > 0) {
        return;
      }
      out.writeVar(left);
      out.writeVar(right);
      out.writeVar(outcomes[outcomeIndex]);
      count++;
    }
  }
}
