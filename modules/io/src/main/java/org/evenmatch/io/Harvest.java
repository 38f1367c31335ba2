package org.evenmatch.io;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a batch's OAI-PMH pages form whole lists. Where the server repeats each request's
 * token, the chain of tokens shows a missing page, in any order of files. Otherwise the pages'
 * order and cursors do. Either way a list must have as many different records as the server has
 * counted.
 */
final class Harvest {
  static final int MOST_PAGES = 200_000;
  private static final long DAY_SECONDS = 24 * 60 * 60;

  // The files by the hashes of their tokens.
  private final Map<Long, String> issued = new LinkedHashMap<>();
  private final Map<Long, String> answered = new LinkedHashMap<>();

  private boolean tokensRepeat;
  private boolean anyListEnded;
  private boolean anyRecord;
  private @Nullable OaiPage latest;
  private @Nullable String countedGap;
  private @Nullable String unprovenList;

  /** Why the harvest is not whole, however its pages follow each other. */
  private @Nullable String lack;

  private final LongSet sets = new LongOpenHashSet();
  private boolean coversAllSets;

  // If the pages are out of order, only the lists' sums can be compared.
  private boolean inOrder = true;
  private @Nullable String shortList;
  private long allDifferent;
  private long allListSizes;
  private long largestListSize;

  // If the list has changed between two pages, a new record can make up for one that has slipped.
  private long started = Long.MAX_VALUE;
  private long changeOnPage = Long.MIN_VALUE;
  private long lateChange = Long.MIN_VALUE;
  private String lateChangeFile = "";
  private final boolean settled;

  // The list in hand.
  private long records;
  private long different;
  private long firstCursor;
  private @Nullable String unproven;
  private long listSize;
  private String set = "";

  Harvest(boolean settled) {
    this.settled = settled;
  }

  /** Takes each record of the next page. */
  void add(OaiHeader header) {
    if (header.responseDate() != OaiHeader.UNDATED && header.datestamp() != OaiHeader.UNDATED) {
      started = Math.min(started, header.responseDate());
      // A server may stamp a record before it shows it, or by its local day.
      long unit = header.datestamp() % DAY_SECONDS == 0 ? DAY_SECONDS : 1;
      changeOnPage = Math.max(changeOnPage, header.datestamp() + 2 * unit - 1);
    }
  }

  void add(OaiPage page, RecordVersions.Repeats repeats) {
    if (Math.max(issued.size(), answered.size()) == MOST_PAGES) {
      throw Failure.badInput("the harvest is over the limit of " + MOST_PAGES + " pages");
    }
    if (!page.period().isEmpty()) {
      lack(page.file() + " has only the changes " + page.period() + ", and not all records");
    } else if (isRepeated(page, repeats)) {
      lack(page.file() + " repeats a page of the harvest, so another one may be missing");
    }
    if (changeOnPage > lateChange && (records > 0 || !page.asked().isEmpty())) {
      lateChange = changeOnPage;
      lateChangeFile = page.file();
    }
    changeOnPage = Long.MIN_VALUE;
    noteRequest(page);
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
    different += page.records() - repeats.inList();
    allDifferent += page.records() - repeats.anywhere();
    anyRecord |= page.records() > 0;
    set = page.set().isEmpty() ? set : page.set();
    listSize = Math.max(listSize, page.listSize());
    largestListSize = Math.max(largestListSize, listSize);
    if (page.next().isEmpty()) {
      endList(page);
    }
    latest = page;
  }

  private boolean isRepeated(OaiPage page, RecordVersions.Repeats repeats) {
    boolean askedAgain =
        latest != null
            && !page.asked().isEmpty()
            && page.asked().equals(latest.asked())
            && latest.next().isEmpty();
    return page.records() > 0
        && page.records() == (askedAgain ? repeats.anywhere() : repeats.inList());
  }

  private void noteRequest(OaiPage page) {
    String expected = latest == null ? "" : latest.next();
    // A harvester may join a list's pages in one file, under the first page's request.
    boolean joined = latest != null && page.asked().isEmpty() && latest.file().equals(page.file());
    inOrder &= joined || page.asked().equals(expected);
    if (page.asked().isEmpty() && (expected.isEmpty() || (isChained() && !joined))) {
      allListSizes += Math.max(0, page.listSize());
      coversAllSets |= page.set().isEmpty() && page.records() > 0;
    }
    if (!page.set().isEmpty() && sets.size() < MOST_PAGES) {
      sets.add(hash(page.set()));
    }
  }

  private void endList(OaiPage last) {
    if (listSize > different && shortList == null) {
      shortList = tooFew(last.file(), different, listSize);
    } else if (listSize == 0 && unproven != null && unprovenList == null) {
      unprovenList =
          "nothing shows whether a page is missing before "
              + unproven
              + ", as the server gives no repeated token, cursor or completeListSize";
    }
    unproven = null;
    anyListEnded = true;
    records = 0;
    different = 0;
    listSize = 0;
  }

  /** The file after which the harvest has certainly broken off. */
  Optional<String> brokeOffAfter() {
    return latest == null || latest.next().isEmpty() || (isChained() && anyListEnded)
        ? Optional.empty()
        : Optional.of(latest.file());
  }

  /** Whether it has pages, and all of them and their records. */
  boolean isFinished() {
    return latest != null && gap().or(this::unproven).isEmpty();
  }

  /** Says why the harvest is certainly not the source's whole holding. */
  Optional<String> gap() {
    if (latest != null && !anyRecord) {
      return Optional.of(latest.file() + " ends a harvest without any record");
    }
    return missingPage().or(() -> Optional.ofNullable(lack)).or(this::missingRecords);
  }

  /** Says where a page or a record may be missing, although there is no {@link #gap}. */
  Optional<String> unproven() {
    if (!settled && lateChange >= started) {
      return Optional.of(
          lateChangeFile
              + " has a record that may have changed during the harvest, so another may have slipped between two pages");
    }
    return Optional.ofNullable(isChained() ? null : unprovenList);
  }

  /** A hash of the sets to which the harvest is confined, or null if it is not. */
  @Nullable Long sets() {
    return sets.isEmpty() || coversAllSets ? null : sets.longStream().sum();
  }

  private Optional<String> missingPage() {
    return isChained()
        ? unmatched(issued, answered)
            .map(Harvest::noPageAfter)
            .or(() -> unmatched(answered, issued).map(Harvest::noPageBefore))
        : Optional.ofNullable(countedGap);
  }

  private Optional<String> missingRecords() {
    if (latest == null || inOrder || !isChained()) {
      return Optional.ofNullable(shortList);
    }
    long counted = Math.max(allListSizes, largestListSize);
    return counted > allDifferent
        ? Optional.of(tooFew(latest.file(), allDifferent, counted))
        : Optional.empty();
  }

  private void lack(String message) {
    lack = lack == null ? message : lack;
  }

  private static String tooFew(String file, long found, long counted) {
    return "%s ends a harvest of %d different records, but the server counts %d, so a page or a record is missing"
        .formatted(file, found, counted);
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
