package org.evenmatch.io;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.chunk.LongIds;
import org.jspecify.annotations.Nullable;

/** Lets the stored ids show that a spreadsheet has rounded those which {@link LongIds} doubts. */
public final class RoundedIds {
  /** Exact ids end in so many zeros in one file of a thousand. */
  private static final int LEAST_ZEROS = 3;

  /** Each zero makes ten times as many ids to look up. */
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
      BigInteger rounded = new BigInteger(id);
      int unit = Math.powExact(10, Math.min(zeros(id), MOST_ZEROS));
      // Excel cuts the digits off, and other spreadsheets round them.
      List<String> exact =
          LongStream.range(-unit / 2, unit)
              .filter(lost -> lost != 0)
              .mapToObj(lost -> prefix + rounded.add(BigInteger.valueOf(lost)))
              .toList();
      if (anyLive.test(exact) && (!byChance || anyLive.test(List.of(prefix + id)))) {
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
}
