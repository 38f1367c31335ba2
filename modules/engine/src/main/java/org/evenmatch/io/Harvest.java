package org.evenmatch.io;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.format.OaiPage;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a batch's OAI-PMH pages form whole lists. Where the server repeats each request's
 * token, the chain of tokens decides, in any order of files. Otherwise the pages' order and counts
 * do, which are second best because the protocol lets a server estimate a list's size.
 */
final class Harvest {
  static final int MOST_PAGES = 200_000;

  // The files by the hashes of their tokens.
  private final Map<Long, String> issued = new LinkedHashMap<>();
  private final Map<Long, String> answered = new LinkedHashMap<>();

  private boolean tokensRepeat;
  private boolean anyListEnded;
  private boolean anyRecord;
  private @Nullable OaiPage latest;
  private @Nullable String countedGap;

  // The list in hand.
  private long records;
  private long firstCursor;
  private @Nullable String unproven;
  private long listSize;
  private String set = "";

  void add(OaiPage page) {
    if (Math.max(issued.size(), answered.size()) == MOST_PAGES) {
      throw Failure.badInput("the harvest is over the limit of " + MOST_PAGES + " pages");
    }
    tokensRepeat |= note(issued, page.next(), page.file());
    tokensRepeat |= note(answered, page.asked(), page.file());
    if (records == 0) {
      // Some servers count from 1. A missing first page would have been as long as this one.
      firstCursor = page.cursor() == 1 && page.records() > 1 ? 1 : 0;
    }
    if (latest != null && unproven == null && mayFollowAGap(latest, page)) {
      unproven = page.file();
    }
    if (latest != null && records > 0 && startsAList(page)) {
      gap(noPageAfter(latest.file()));
    } else if (page.cursor() > firstCursor + records || skipsAToken(page)) {
      gap(noPageBefore(page.file()));
    }
    records += page.records();
    anyRecord |= page.records() > 0;
    set = page.set().isEmpty() ? set : page.set();
    listSize = page.listSize() >= 0 ? page.listSize() : listSize;
    if (page.next().isEmpty()) {
      if (listSize > records) {
        gap(
            "%s ends a harvest of %d records, but its resumption token counts %d, so a page is missing"
                .formatted(page.file(), records, listSize));
      } else if (listSize == 0 && unproven != null) {
        gap(
            "nothing shows whether a page is missing before "
                + unproven
                + ", as the server gives no repeated token, cursor or completeListSize");
      }
      unproven = null;
      anyListEnded = true;
      records = 0;
      listSize = 0;
    }
    latest = page;
  }

  /** The file after which the harvest has certainly broken off. */
  Optional<String> brokeOffAfter() {
    return latest == null || latest.next().isEmpty() || (isChained() && anyListEnded)
        ? Optional.empty()
        : Optional.of(latest.file());
  }

  /** Says where a page is missing. */
  Optional<String> gap() {
    if (latest != null && !anyRecord) {
      return Optional.of(latest.file() + " ends a harvest without any record");
    }
    return isChained()
        ? unmatched(issued, answered)
            .map(Harvest::noPageAfter)
            .or(() -> unmatched(answered, issued).map(Harvest::noPageBefore))
        : Optional.ofNullable(countedGap);
  }

  /** Pages in one file were joined by their harvester, which followed the tokens. */
  private static boolean mayFollowAGap(OaiPage before, OaiPage page) {
    return !before.next().isEmpty()
        && !before.file().equals(page.file())
        && page.cursor() < 0
        && (page.asked().isEmpty() || page.asked().equals(before.asked()));
  }

  private boolean startsAList(OaiPage page) {
    return page.cursor() == 0
        || page.cursor() == firstCursor
        || !(page.set().isEmpty() || page.set().equals(set));
  }

  private boolean skipsAToken(OaiPage page) {
    return !page.asked().isEmpty()
        && (latest == null || !List.of(latest.next(), latest.asked()).contains(page.asked()));
  }

  private void gap(String message) {
    countedGap = countedGap == null ? message : countedGap;
  }

  private boolean isChained() {
    return !answered.isEmpty() && !tokensRepeat;
  }

  private static Optional<String> unmatched(Map<Long, String> files, Map<Long, String> others) {
    return files.keySet().stream().filter(t -> !others.containsKey(t)).findFirst().map(files::get);
  }

  /** Returns whether the token was there already. */
  private static boolean note(Map<Long, String> files, String token, String file) {
    return !token.isEmpty() && files.put(hash(token), file) != null;
  }

  static long hash(String token) {
    byte[] utf8 = token.getBytes(StandardCharsets.UTF_8);
    return StrongHash.of(utf8, 0, utf8.length).getAsLong();
  }

  private static String noPageAfter(String file) {
    return file + " has a resumption token, but the harvest's next page is missing";
  }

  private static String noPageBefore(String file) {
    return file + " resumes a harvest whose page before it is missing";
  }
}
