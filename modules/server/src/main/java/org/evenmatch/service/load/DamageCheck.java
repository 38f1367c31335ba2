package org.evenmatch.service.load;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.format.QuoteEvidence;
import org.evenmatch.io.FlawList;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.CurrentBatches.LastDump;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a damaged dump from removing records.
 *
 * <p>A reject or another flaw is excused if the source's last dump had the same one. That dump was
 * confirmed, so the flaw stood for none of the records that it left live. The flaw may still stand
 * for a record that came later, so the excuse covers only that dump's own records.
 *
 * <p>Where no dump tells which flaws are usual, only the caller can.
 */
final class DamageCheck {
  private static final int PLACES_NAMED = 10;
  private static final int IDS_NAMED = 1000;
  private static final int LONGEST_NAMED_ID = 100;
  private static final String ENCLOSED =
      "quotes enclose lines that could be the rows of these ids; " + QuoteEvidence.REMEDY;

  private static final String UNTOLD =
      ".\nNo earlier dump tells which flaws are usual for this source. If its exports always have these, repeat with --usual-flaws;"
          + " ids that were added after its last dump must still be deleted first";

  private DamageCheck() {}

  /**
   * Why a dump must be refused, or null if it may remove the records that it lacks.
   *
   * @param effect counts the dump, which already holds the stored versions of its rejects with ids
   */
  static @Nullable String refusal(
      StagedBatch staged,
      StoredVersions.Unread unread,
      @Nullable LastDump last,
      EffectCounter effect) {
    List<FlawList.Entry> flaws = unread.allFlaws();
    long[] enclosedIds = unread.enclosedIds();
    boolean untold = last == null || last.older();
    List<FlawList.Entry> fresh =
        untold && Boolean.TRUE.equals(unread.usualFlaws()) ? List.of() : unexcused(flaws, last);
    List<String> places = places(staged.damage(), fresh);
    List<String> lacked = List.of();
    if (!places.isEmpty()) {
      lacked = effect.lackedIds(IDS_NAMED + 1, EffectCounter.NO_BATCH, _ -> true);
    } else if (last != null && !flaws.isEmpty()) {
      places = places(null, flaws);
      lacked = effect.lackedIds(IDS_NAMED + 1, last.place(), _ -> true);
    }
    if (lacked.isEmpty() && enclosedIds != null) {
      places = List.of(ENCLOSED);
      lacked =
          effect.lackedIds(
              IDS_NAMED + 1,
              EffectCounter.NO_BATCH,
              id -> Arrays.binarySearch(enclosedIds, id) >= 0);
    }
    if (lacked.isEmpty()) {
      return null;
    }
    String source = Objects.requireNonNull(staged.batch().source());
    List<String> ids =
        lacked.stream()
            .sorted()
            .map(id -> NameRules.shorten(id.substring(source.length() + 1), LONGEST_NAMED_ID))
            .toList();
    return """
        the dump is damaged, so --replace may remove no record of %s; nothing was changed.
        The damage:
          %s
        The live ids that the dump lacks: %s
        Mend the dump, or remove the withdrawn ids with 'evenmatch delete' and load it again. \
        Without --replace it loads, and removes none%s"""
        .formatted(
            source,
            first(places, PLACES_NAMED, "\n  "),
            first(ids, IDS_NAMED, ", "),
            untold && !fresh.isEmpty() && staged.damage() == null ? UNTOLD : "");
  }

  private static List<FlawList.Entry> unexcused(
      List<FlawList.Entry> flaws, @Nullable LastDump last) {
    Long2IntOpenHashMap excuses = new Long2IntOpenHashMap();
    if (last != null) {
      last.flaws().forEach(hash -> excuses.addTo(hash, 1));
    }
    List<FlawList.Entry> left = new ArrayList<>();
    for (FlawList.Entry reject : flaws) {
      if (excuses.addTo(reject.hash(), -1) <= 0) {
        left.add(reject);
      }
    }
    return left;
  }

  private static List<String> places(@Nullable String damage, List<FlawList.Entry> rejects) {
    return Stream.concat(Stream.ofNullable(damage), rejects.stream().map(FlawList.Entry::message))
        .toList();
  }

  private static String first(List<String> items, int most, String separator) {
    return items.stream().limit(most).collect(Collectors.joining(separator))
        + (items.size() > most ? separator + "and more" : "");
  }
}
