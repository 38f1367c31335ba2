package org.evenmatch.io;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.format.Flaw;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.chunk.FileFaults;
import org.jspecify.annotations.Nullable;

/**
 * Collects the places where a dump may lack records that its source still holds. Each may stand for
 * any records, and a reject with an id certainly stands for that one.
 */
public final class DumpGaps {
  private static final int MOST_ENCLOSED = 1_000_000;

  private static final int MOST_ID_CHARS = 16 << 20;
  private static final int LONGEST_TEXT = 200;

  // The stored hashes of open ends. They are one habit only if every file of the dump has one.
  private static final long ALL_ENDS_OPEN = 1;
  private static final long ONE_END_OPEN = 2;

  private final Set<String> ids = new HashSet<>();
  private final FlawList flaws = new FlawList();
  private final LongSet habits = new LongOpenHashSet();
  private final Set<Long> harmless = new TreeSet<>();
  private final LongSet enclosed = new LongOpenHashSet();
  private final Harvest harvest = new Harvest();
  private final List<String> openEnds = new ArrayList<>();
  private int files;
  private int idChars;
  private @Nullable String damage;

  void add(RejectedRecord record) {
    if (record.id() != null) {
      idChars += ids.add(record.id()) ? record.id().length() : 0;
      if (idChars > MOST_ID_CHARS) {
        throw Failure.badInput(
            "the ids of the rejected records are over the limit of %d MiB"
                .formatted(MOST_ID_CHARS >> 20));
      }
    }
    if (record.hash() == null) {
      damage(message(record.reject()));
    } else {
      flaws.add(record.hash(), message(record.reject()));
    }
  }

  void add(Flaw flaw) {
    if (flaw.kind() == Flaw.Kind.HARMLESS) {
      harmless.add(flaw.hash());
    } else if (flaw.kind() == Flaw.Kind.SINGLE
        || (habits.size() < FileFaults.MOST_HABITS
            ? habits.add(flaw.hash())
            : !habits.contains(flaw.hash()))) {
      flaws.add(flaw.hash(), message(flaw.place()));
    }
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

  void add(OaiPage page) {
    harvest.add(page);
  }

  void endedInZeros(Reject place) {
    damage(message(place));
  }

  /** Packing shows that no transfer has cut a file, but its writer may still have died. */
  void endedOpen(String file, boolean packed) {
    String message =
        NameRules.shorten(file, LONGEST_TEXT)
            + " has no line end after its last row (in .mrk text, no blank line), as if cut short";
    if (packed) {
      openEnds.add(message);
    } else {
      damage(message);
    }
  }

  void fileEnded() {
    files++;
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
    if (files > 0 && openEnds.size() == files) {
      flaws.add(ALL_ENDS_OPEN, openEnds.getLast());
    } else {
      openEnds.forEach(message -> flaws.add(ONE_END_OPEN, message));
    }
    harvest.gap().ifPresent(gap -> damage(NameRules.shorten(gap, 2 * LONGEST_TEXT)));
  }

  /** The ids of the rejects that have one. */
  public Set<String> ids() {
    return ids;
  }

  public List<FlawList.Entry> flaws() {
    return flaws.entries();
  }

  /** The hashes of the {@linkplain Flaw.Kind#HARMLESS harmless} flaws. */
  public List<Long> harmless() {
    return List.copyOf(harmless);
  }

  /** The {@link IdHash#brief}s of the ids that stray quotes may enclose, sorted. */
  public long[] enclosedIds() {
    return enclosed.longStream().sorted().toArray();
  }

  /** Describes the first damage that no earlier dump can excuse. */
  public @Nullable String damage() {
    return damage;
  }

  private void damage(String message) {
    damage = damage == null ? message : damage;
  }

  private static String message(Reject reject) {
    return new Reject(
            NameRules.shorten(reject.file(), LONGEST_TEXT),
            reject.position(),
            NameRules.shorten(reject.cause(), LONGEST_TEXT))
        .message();
  }
}
