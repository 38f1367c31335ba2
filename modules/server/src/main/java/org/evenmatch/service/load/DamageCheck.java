package org.evenmatch.service.load;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.RecordLookup;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.io.DumpGaps.Idless;
import org.evenmatch.metadata.CurrentBatches.LastDump;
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
  private static final int IDS_AT_ONCE = 1 << 16;

  private final FileSource files;
  private final Snapshot before;
  private final Batch dump;
  private final String prefix;

  /** Takes a dump that already holds the stored versions of its rejects with ids. */
  DamageCheck(FileSource files, Snapshot before, Batch dump) {
    this.files = files;
    this.before = before;
    this.dump = dump;
    prefix = dump.source() + ":";
  }

  /**
   * Why the dump must be refused, or null if it may remove the records that it lacks.
   *
   * @param damage what no earlier dump can excuse
   */
  @Nullable String refusal(@Nullable String damage, List<Idless> idless, @Nullable LastDump last) {
    List<String> places = places(damage, unexcused(idless, last));
    List<String> lacked = List.of();
    if (!places.isEmpty()) {
      lacked = lacked(before.batches(), List.of(dump));
    } else if (last != null && !idless.isEmpty()) {
      places = places(null, idless);
      List<Batch> others = new ArrayList<>(before.batches());
      Batch excusing = others.remove(last.place());
      lacked = lacked(others, List.of(dump, excusing));
    }
    if (lacked.isEmpty()) {
      return null;
    }
    return """
        the dump is damaged, so --replace may remove no record of %s; nothing was changed.
        The damage:
          %s
        The live ids that the dump lacks: %s
        Mend the dump, or remove the withdrawn ids with 'evenmatch delete' and load it again. \
        Without --replace it loads, and removes none"""
        .formatted(
            dump.source(), first(places, PLACES_NAMED, "\n  "), first(lacked, IDS_NAMED, ", "));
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

  /** The first live ids of the source that are in the scanned batches and in no holder. */
  private List<String> lacked(List<Batch> scanned, List<Batch> holders) {
    Set<String> found = new LinkedHashSet<>();
    List<String> ids = new ArrayList<>();
    RecordLookup.anyRow(
        files,
        new Snapshot(scanned),
        id -> {
          if (id.startsWith(prefix) && ids.add(id) && ids.size() == IDS_AT_ONCE) {
            sift(ids, holders, found);
          }
          return found.size() > IDS_NAMED;
        });
    sift(ids, holders, found);
    return found.stream()
        .sorted()
        .map(id -> NameRules.shorten(id.substring(prefix.length()), LONGEST_NAMED_ID))
        .toList();
  }

  /** Moves the live ids that no holder has to {@code found}, and drops the other ids. */
  private void sift(List<String> ids, List<Batch> holders, Set<String> found) {
    FileWork.Runner runner = FileWork.Runner.here(files);
    List<String> lacking = ids;
    for (Batch holder : holders) {
      lacking = RecordLookup.lacking(runner, holder, lacking);
    }
    RecordLookup.visit(
        runner,
        before,
        lacking,
        Set.of(),
        record -> {
          found.add(record.ids().text(0));
          return found.size() <= IDS_NAMED;
        });
    ids.clear();
  }

  private static String first(List<String> items, int most, String separator) {
    return items.stream().limit(most).collect(Collectors.joining(separator))
        + (items.size() > most ? separator + "and more" : "");
  }
}
