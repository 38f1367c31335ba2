package org.evenmatch.io;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Collects the places where a dump may lack records that its source still holds. A reject with an
 * id stands for that one record. Every other gap is damage, and may stand for any.
 */
public final class DumpGaps {
  /** The rejects without an id whose hashes the cluster keeps for one source. */
  static final int MOST_HASHES = 10_000;

  private static final int MOST_ID_CHARS = 16 << 20;
  private static final int LONGEST_TEXT = 200;

  /** A reject without an id, which is harmless if its source's last dump had it too. */
  public record Idless(long hash, String message) {}

  private final Set<String> ids = new HashSet<>();
  private final List<Idless> idless = new ArrayList<>();
  private final Harvest harvest = new Harvest();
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
    } else if (record.hash() == null) {
      damage(message(record.reject()));
    } else if (idless.size() == MOST_HASHES) {
      damage("over " + MOST_HASHES + " rejects have no id, such as " + message(record.reject()));
    } else {
      idless.add(new Idless(record.hash(), message(record.reject())));
    }
  }

  void add(OaiPage page) {
    harvest.add(page);
  }

  void endedOpen(String file) {
    damage(
        NameRules.shorten(file, LONGEST_TEXT)
            + " has no line end after its last row (in .mrk text, no blank line), as if cut short");
  }

  /** Ends the dump. Throws BAD_INPUT if it is a harvest that broke off. */
  public void finish() {
    String last = harvest.brokeOffAfter().orElse(null);
    if (last != null) {
      throw Failure.badInput(
          last
              + " is the last page but has a resumption token, so the harvest broke off, and --replace would remove the records that it lacks;"
              + " finish the harvest, and give its pages in order or as a folder");
    }
    harvest.gap().ifPresent(gap -> damage(NameRules.shorten(gap, 2 * LONGEST_TEXT)));
  }

  /** The ids of the rejects that have one. */
  public Set<String> ids() {
    return ids;
  }

  public List<Idless> idless() {
    return idless;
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
