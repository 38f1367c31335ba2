package org.evenmatch.service.load;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.io.DumpGaps.Idless;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.CurrentBatches.LastDump;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a damaged dump from removing records.
 *
 * <p>A reject without an id is excused if the source's last dump had the same one. That dump was
 * confirmed, so the reject stood for none of the records that it left live. The reject may still
 * stand for a record that came later, so the excuse covers only that dump's own records.
 */
final class DamageCheck {
  private static final int PLACES_NAMED = 10;
  private static final int IDS_NAMED = 1000;
  private static final int LONGEST_NAMED_ID = 100;

  private DamageCheck() {}

  /**
   * Why a dump must be refused, or null if it may remove the records that it lacks.
   *
   * @param effect counts the dump, which already holds the stored versions of its rejects with ids
   */
  static @Nullable String refusal(
      StagedBatch staged, List<Idless> idless, @Nullable LastDump last, EffectCounter effect) {
    List<String> places = places(staged.damage(), unexcused(idless, last));
    List<String> lacked = List.of();
    if (!places.isEmpty()) {
      lacked = effect.lackedIds(IDS_NAMED + 1, EffectCounter.NO_BATCH);
    } else if (last != null && !idless.isEmpty()) {
      places = places(null, idless);
      lacked = effect.lackedIds(IDS_NAMED + 1, last.place());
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
        Without --replace it loads, and removes none"""
        .formatted(source, first(places, PLACES_NAMED, "\n  "), first(ids, IDS_NAMED, ", "));
  }

  private static List<Idless> unexcused(List<Idless> idless, @Nullable LastDump last) {
    Long2IntOpenHashMap excuses = new Long2IntOpenHashMap();
    if (last != null) {
      last.idless().forEach(hash -> excuses.addTo(hash, 1));
    }
    List<Idless> left = new ArrayList<>();
    for (Idless reject : idless) {
      if (excuses.addTo(reject.hash(), -1) <= 0) {
        left.add(reject);
      }
    }
    return left;
  }

  private static List<String> places(@Nullable String damage, List<Idless> rejects) {
    return Stream.concat(Stream.ofNullable(damage), rejects.stream().map(Idless::message)).toList();
  }

  private static String first(List<String> items, int most, String separator) {
    return items.stream().limit(most).collect(Collectors.joining(separator))
        + (items.size() > most ? separator + "and more" : "");
  }
}
