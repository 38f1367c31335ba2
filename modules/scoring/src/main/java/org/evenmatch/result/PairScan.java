package org.evenmatch.result;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleFunction;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * A request for the next pairs of one result file. It runs where the file is stored. Every node
 * gives the same answer, so a failed request is simply made again elsewhere.
 *
 * @param records only pairs with one of these ids, or null for all pairs
 * @param page the number of the page to go on in, counted through the file
 * @param skip the selected pairs of that page that were already given
 */
public record PairScan(
    MaskedFile file, double minScore, @Nullable List<String> records, int page, int skip) {
  private static final int MAX_PAIRS = 1 << 17;

  /** Some pairs, and the request for the rest if there may be more. */
  public record Answer(List<Found> sections, @Nullable PairScan next) implements Packed {}

  /**
   * Pairs of one section: ids in their stored form, and two member numbers and an outcome a pair.
   * Unless the scan named records, an outcome may be only a score code.
   */
  public record Found(byte[] packedIds, int count, byte[] pairs) {
    /** The outcomes of the pairs that have a record. */
    public LongStream outcomesWith(String id) {
      Column ids = PackedIds.unpack(packedIds);
      LongStream.Builder outcomes = LongStream.builder();
      for (ByteReader in = new ByteReader(pairs); in.hasMore(); ) {
        List<String> pair = List.of(ids.text(in.readVarInt()), ids.text(in.readVarInt()));
        long outcome = in.readVar();
        if (pair.contains(id)) {
          outcomes.add(outcome);
        }
      }
      return outcomes.build();
    }

    public PairBatch decode(Outcomes outcomes) {
      Column ids = PackedIds.unpack(packedIds);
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

  /** Asks for {@code outcomes} only if it has to compare scores. */
  public Answer run(FileSource files, Supplier<Outcomes> outcomes) {
    return run(files, outcomes, MAX_PAIRS);
  }

  /** Answers several scans, with no more pairs in all than one answer may have. */
  public static List<Answer> runAll(
      List<PairScan> scans, FileSource files, Supplier<Outcomes> outcomes) {
    List<Answer> answers = new ArrayList<>();
    int room = MAX_PAIRS;
    for (PairScan scan : scans) {
      answers.add(room == 0 ? new Answer(List.of(), scan) : scan.run(files, outcomes, room));
      room -= answers.getLast().sections().stream().mapToInt(Found::count).sum();
    }
    return answers;
  }

  private Answer run(FileSource files, Supplier<Outcomes> outcomes, int most) {
    LongPredicate wanted =
        minScore == Double.NEGATIVE_INFINITY ? _ -> true : highEnough(outcomes.get());
    IdSet asked = records == null ? null : new IdSet(records);
    List<Found> found = new ArrayList<>();
    int room = most;
    int endPage = 0;
    for (ResultFile.Section section : ResultFile.read(files, file).sections()) {
      int firstPage = endPage;
      endPage += section.pages().size();
      if (page >= endPage) {
        continue;
      }
      Collector collector = new Collector(section, asked, file.hasMask(), room);
      PairScan next = null;
      for (int number = Math.max(page, firstPage); number < endPage && next == null; number++) {
        int taken =
            collector.collect(
                section.pages().get(number - firstPage), wanted, number == page ? skip : 0);
        if (collector.count == room) {
          next = new PairScan(file, minScore, records, number, taken);
        }
      }
      if (collector.count > 0) {
        found.add(collector.found());
      }
      if (next != null) {
        return new Answer(found, next);
      }
      room -= collector.count;
    }
    return new Answer(found, null);
  }

  private LongPredicate highEnough(Outcomes outcomes) {
    return outcome -> outcomes.score(outcome) >= minScore;
  }

  /** Finds some ids among millions, without making a string of each. */
  private static final class IdSet {
    private static final Hasher64 HASH = Hashing.xxh3_64();

    private final Set<String> texts;
    private final LongOpenHashSet hashes = new LongOpenHashSet(1024);

    IdSet(List<String> ids) {
      texts = Set.copyOf(ids);
      ids.forEach(id -> hashes.add(HASH.hashBytesToLong(id.getBytes(StandardCharsets.UTF_8))));
    }

    BitSet rowsIn(Column ids) {
      BitSet rows = new BitSet();
      for (int row = 0; row < ids.rows(); row++) {
        if (hashes.contains(HASH.hashBytesToLong(ids.bytes(), ids.start(row), ids.length(row)))
            && texts.contains(ids.text(row))) {
          rows.set(row);
        }
      }
      return rows;
    }
  }

  /** The few ids of a section that some pairs name. */
  private static final class Excerpt {
    private final Int2IntOpenHashMap numbers = new Int2IntOpenHashMap();
    private final IntArrayList named = new IntArrayList();

    Found of(Column ids, int count, byte[] pairs) {
      ByteWriter out = new ByteWriter(pairs.length);
      for (ByteReader in = new ByteReader(pairs); in.hasMore(); ) {
        out.writeVar(numberOf(in.readVarInt()));
        out.writeVar(numberOf(in.readVarInt()));
        out.writeVar(in.readVar());
      }
      return new Found(
          PackedIds.pack(ids.select(named.elements(), 0, named.size())), count, out.toArray());
    }

    private int numberOf(int member) {
      int number = numbers.getOrDefault(member, named.size());
      if (number == named.size()) {
        numbers.put(member, number);
        named.add(member);
      }
      return number;
    }
  }

  /** Gathers the selected pairs of one section, up to a limit. */
  private static final class Collector implements PageShape.PairVisitor {
    /** With so many ids for each pair, an {@link Excerpt} costs less than decoding all again. */
    private static final int IDS_PER_PAIR = 8;

    int count;
    private final ByteWriter out = new ByteWriter();
    private final ResultFile.Section section;
    private final @Nullable IdSet asked;
    private final boolean needsIds;
    private final int limit;
    private @Nullable Column ids;
    private BitSet members = new BitSet(0);
    private long[] outcomes = new long[0];
    private ResultFile.@Nullable Levels levels;
    private int toSkip;

    Collector(ResultFile.Section section, @Nullable IdSet asked, boolean masked, int limit) {
      this.section = section;
      this.asked = asked;
      this.needsIds = masked || asked != null;
      this.limit = limit;
    }

    /** Returns how many of the page's selected pairs have now been given, skipped ones too. */
    int collect(ResultFile.Page page, LongPredicate wanted, int skip) {
      int before = count;
      outcomes = page.codes().outcomes();
      levels = asked == null ? null : page.levels();
      toSkip = skip;
      if (needsIds && ids == null) {
        if (page.select(wanted) == null) {
          return skip;
        }
        decodeIds();
      }
      if (asked == null) {
        page.scan(wanted, this);
      } else if (!members.isEmpty()) {
        page.scan(wanted, members, this);
      }
      return skip + count - before;
    }

    private void decodeIds() {
      ids = PackedIds.unpack(section.packedIds());
      if (asked != null) {
        members = asked.rowsIn(ids);
      }
      if (asked == null || !members.isEmpty()) {
        section.mask(ids);
      }
    }

    Found found() {
      return ids != null && (asked != null || count * IDS_PER_PAIR <= ids.rows())
          ? new Excerpt().of(ids, count, out.toArray())
          : new Found(section.packedIds(), count, out.toArray());
    }

    @Override
    public void accept(int left, int right, int outcomeIndex) {
      if (count == limit || toSkip-- > 0) {
        return;
      }
      out.writeVar(left);
      out.writeVar(right);
      out.writeVar(
          levels == null ? outcomes[outcomeIndex] : levels.outcome(left, right, outcomeIndex));
      count++;
    }
  }
}
