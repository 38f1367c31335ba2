package org.evenmatch.io;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Collects the signs that a dump may lack records which its source still holds. Damage may stand
 * for any records, and a reject with an id certainly stands for that one.
 */
public final class DumpGaps {
  /** The one sign of an unfinished dump that no other statement of the caller overrules. */
  public static final String STATED_UNFINISHED = "its sender says that it may lack records";

  private static final int MOST_ENCLOSED = 1_000_000;

  private static final int MOST_ID_CHARS = 16 << 20;
  private static final int LONGEST_TEXT = 200;

  private final Set<String> ids = new HashSet<>();

  private final LongSet enclosed = new LongOpenHashSet();
  private final Harvest harvest;
  private boolean fileHasPage;
  private boolean onlyPages = true;
  private boolean finished;
  private @Nullable String unfinished;
  private long checksum;
  private int idChars;
  private @Nullable String damage;

  /**
   * Starts a dump.
   *
   * @param settled the sender's word that no record has slipped between the pages of its harvest
   */
  public DumpGaps(boolean settled) {
    harvest = new Harvest(settled);
  }

  void add(RejectedRecord record) {
    if (record.id() != null) {
      idChars += ids.add(record.id()) ? record.id().length() : 0;
      if (idChars > MOST_ID_CHARS) {
        throw Failure.badInput(
            "the ids of the rejected records are over the limit of %d MiB"
                .formatted(MOST_ID_CHARS >> 20));
      }
    }
    damage(message(record.reject()));
  }

  void flawed(Reject place) {
    damage(message(place));
  }

  void enclosed(String id) {
    byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
    if (enclosed.size() < MOST_ENCLOSED) {
      enclosed.add(IdHash.of(utf8, 0, utf8.length).brief());
    } else {
      damage(
          "over a million lines in quotes could be rows; if all quotes are sound, add --format quoted-csv");
    }
  }

  void add(OaiHeader header) {
    harvest.add(header);
  }

  void addChecksum(long ofFile) {
    checksum += HashCommon.murmurHash3(ofFile);
  }

  void add(OaiPage page, RecordVersions.Repeats repeats) {
    harvest.add(page, repeats);
    fileHasPage = true;
  }

  void endedOpen(String file) {
    damage(
        NameRules.shorten(file, LONGEST_TEXT)
            + " has no line end after its last row (in .mrk text, no blank line), as if cut short");
  }

  void fileEnded() {
    onlyPages &= fileHasPage;
    fileHasPage = false;
  }

  /** Ends the dump. Throws BAD_INPUT if it is a harvest that broke off. */
  public void finish() {
    String last = harvest.brokeOffAfter().orElse(null);
    if (last != null) {
      throw Failure.badInput(
          last
              + " is the last page but has a resumption token or a next position, so the harvest broke off, and --replace would remove the records that it lacks;"
              + " finish the harvest, and give its pages in order or as a folder");
    }
    // As mere damage, a gap that came twice would remove the records in it.
    harvest.gap().ifPresent(this::unfinished);
    harvest.gap().or(harvest::unproven).ifPresent(this::damage);
    finished = onlyPages && harvest.isFinished();
  }

  /** Notes the caller's word that the dump may lack records. */
  public void statedUnfinished() {
    unfinished(STATED_UNFINISHED);
    damage(STATED_UNFINISHED);
  }

  /** A checksum of the files' bytes, whatever their names, order and packing. */
  public long checksum() {
    return checksum;
  }

  /** A hash of the OAI-PMH sets to which the dump is confined, or null. */
  public @Nullable Long sets() {
    return harvest.sets();
  }

  /** The ids of the rejects that have one. */
  public Set<String> ids() {
    return ids;
  }

  /** The {@link IdHash#brief}s of the ids that stray quotes may enclose, sorted. */
  public long[] enclosedIds() {
    return enclosed.longStream().sorted().toArray();
  }

  /** Describes the first damage. */
  public @Nullable String damage() {
    return damage;
  }

  /** Describes the first sign that the dump is unfinished, whatever it lacks. */
  public @Nullable String unfinished() {
    return unfinished;
  }

  /** Whether the dump proves that nothing is cut off. */
  public boolean isFinished() {
    return finished && unfinished == null;
  }

  void unfinished(String message) {
    unfinished = unfinished == null ? NameRules.shorten(message, 3 * LONGEST_TEXT) : unfinished;
  }

  private void damage(String message) {
    damage = damage == null ? NameRules.shorten(message, 3 * LONGEST_TEXT) : damage;
  }

  private static String message(Reject reject) {
    return new Reject(
            NameRules.shorten(reject.file(), LONGEST_TEXT),
            reject.position(),
            NameRules.shorten(reject.cause(), LONGEST_TEXT))
        .message();
  }
}
