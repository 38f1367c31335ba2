package org.evenmatch.io;

import static java.math.BigInteger.ONE;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.chunk.LongIds;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Lets the stored ids show that a spreadsheet has rounded those which {@link LongIds} doubts. */
public final class RoundedIds {
  /** Exact ids end in so many zeros in one file of a thousand. */
  private static final int LEAST_ZEROS = 3;

  /** Each zero makes ten times as many ids to look up. With more, the stored ids are read. */
  private static final int MOST_ZEROS = 4;

  private RoundedIds() {}

  /** A few of the doubted ids. */
  public static List<String> suspects(LongSet doubted) {
    return doubted.longStream().sorted().limit(LEAST_ZEROS).mapToObj(LongIds::spelled).toList();
  }

  /**
   * The refusal of a batch if a live record's id would be rounded to one of its suspects. Where
   * chance explains their zeros, the suspect must also replace a record.
   */
  public static @Nullable String refusal(
      List<String> ids, @Nullable String source, FileSource files, Snapshot batches) {
    String prefix = source == null ? "" : source + ":";
    Predicate<List<String>> anyLive =
        some ->
            !RecordLookup.visit(FileWork.Runner.here(files), batches, some, Set.of(), _ -> false);
    boolean byChance = ids.stream().mapToInt(RoundedIds::zeros).sum() < LEAST_ZEROS;
    for (String id : ids) {
      Origins origins = Origins.of(prefix, id);
      if ((!byChance || anyLive.test(List.of(prefix + id)))
          && (zeros(id) <= MOST_ZEROS
              ? anyLive.test(origins.all())
              : origins.stored(files, batches).anyMatch(anyLive))) {
        return ("all long ids have only zeros after 15 digits, and %s is what a spreadsheet makes of another id that is stored;"
                + " export the ids again as text, or if they are right, send them as JSON Lines")
            .formatted(id);
      }
    }
    return null;
  }

  private static int zeros(String id) {
    return id.length() - LongIds.KEPT_DIGITS;
  }

  /** The other ids from {@code first} to {@code last}, of which a spreadsheet makes the rounded. */
  private record Origins(String prefix, BigInteger rounded, BigInteger first, BigInteger last) {
    /** Excel cuts the digits off, and other spreadsheets round them. */
    static Origins of(String prefix, String id) {
      BigInteger rounded = new BigInteger(id);
      BigInteger unit = BigInteger.TEN.pow(zeros(id));
      return new Origins(
          prefix, rounded, rounded.subtract(unit.shiftRight(1)), rounded.add(unit).subtract(ONE));
    }

    List<String> all() {
      return Stream.iterate(first, id -> id.compareTo(last) <= 0, ONE::add)
          .filter(id -> !id.equals(rounded))
          .map(id -> prefix + id)
          .toList();
    }

    /** Those of each segment, be they live or not. */
    Stream<List<String>> stored(FileSource files, Snapshot batches) {
      byte[] own = utf8(rounded);
      byte[] high = utf8(last);
      // Below a power of ten, ids are shorter and lose fewer digits.
      byte[] low = utf8(first).length < own.length ? own : utf8(first);
      IdRange range = IdRange.of(low).span(IdRange.of(high));
      return batches.batches().stream()
          .filter(batch -> batch.overlaps(range))
          .flatMap(batch -> batch.segments().stream())
          .map(segment -> between(segment.read(files, _ -> false).ids(), low, high));
    }

    private List<String> between(Column ids, byte[] low, byte[] high) {
      return IntStream.range(0, ids.rows())
          .filter(row -> ids.length(row) == low.length)
          .filter(row -> compare(ids, row, low) >= 0 && compare(ids, row, high) <= 0)
          .mapToObj(ids::text)
          .filter(id -> id.substring(prefix.length()).matches("[0-9]+"))
          .filter(id -> !id.equals(prefix + rounded))
          .toList();
    }

    private static int compare(Column ids, int row, byte[] id) {
      int start = ids.start(row);
      return Arrays.compareUnsigned(ids.bytes(), start, start + id.length, id, 0, id.length);
    }

    private byte[] utf8(BigInteger id) {
      return (prefix + id).getBytes(StandardCharsets.UTF_8);
    }
  }
}
