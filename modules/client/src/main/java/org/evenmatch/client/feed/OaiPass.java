package org.evenmatch.client.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.client.UploadBody;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.marc.OaiOutline;
import org.jspecify.annotations.Nullable;

/** One pass through a list of an OAI-PMH server, which saves its pages. */
final class OaiPass implements AutoCloseable {
  /** The pages in a row that may bring no new record: under a new token, and under an old one. */
  private static final int IDLE_PAGES = 10_000;

  private static final int CIRCLING_PAGES = 5;
  private static final int MOST_PAGES = 200_000;

  final List<UploadBody.Held> pages = new ArrayList<>();
  final LongSet identifiers = new LongOpenHashSet();

  /** Where the next harvest starts, or null if the server tells no time. */
  @Nullable String nextFrom;

  /** Sums of the hashes of all records, and of those that the next harvest will bring again. */
  long content;

  long overlap;
  int repairs;

  /** Why it did not reach the end of its list. */
  @Nullable String breakOff;

  /** Whether it has an unchanged record that the pass before it has missed. */
  boolean foundMissed;

  /** Until the harvester has settled its doubts. */
  boolean mayLack = true;

  private final TemporaryFile file = TemporaryFile.ofClient(0);
  private final LongSet tokens = new LongOpenHashSet();
  private long nextStart = Long.MAX_VALUE;
  private long listSize = -1;
  private boolean mayHaveShifted;

  /** The size on the first page, and the records that were certainly among those that it counts. */
  private long firstSize = -1;

  private long counted;

  /** Throws if the server fails, or answers with an error that another pass would meet too. */
  void run(OaiServer server, String query, boolean seconds, @Nullable OaiPass before)
      throws IOException {
    int repeats = server.repeats();
    boolean tokensRepeat = false;
    int idle = 0;
    int circling = 0;
    OaiResponse response = server.ask(query);
    startNextAt(response.outline.responseDate(), seconds);
    for (OaiPage page = pageOf(response); page != null; page = pageOf(response)) {
      int known = identifiers.size();
      firstSize = firstSize < 0 ? page.listSize() : firstSize;
      listSize = Math.max(listSize, page.listSize());
      add(response, before);
      String token = page.next();
      boolean repeated = !token.isEmpty() && !tokens.add(FeedMarks.hash(token));
      boolean gained = identifiers.size() > known;
      tokensRepeat |= repeated;
      idle = gained ? 0 : idle + 1;
      circling = gained ? 0 : circling + (repeated ? 1 : 0);
      if (circling == CIRCLING_PAGES || idle == IDLE_PAGES) {
        endByCount();
        return;
      }
      if (gained || !repeated) {
        save(response.xml);
      }
      if (token.isEmpty()) {
        // A server that keeps the place itself has moved on, even if its answer was lost.
        mayHaveShifted |= tokensRepeat && server.repeats() > repeats;
        return;
      }
      response = server.ask("verb=ListRecords&resumptionToken=" + escape(token));
    }
  }

  /** Whether a record may have slipped between two pages, as when the list changed meanwhile. */
  boolean isDoubtful() {
    return listSize >= 0 ? isShort() || counted < firstSize : mayHaveShifted;
  }

  boolean hasAllOf(OaiPass other) {
    return identifiers.containsAll(other.identifiers);
  }

  boolean isShort() {
    return identifiers.size() < listSize;
  }

  static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** One unit early, as a server may stamp a record before it shows it, or by its local day. */
  private void startNextAt(long date, boolean seconds) {
    if (date != OaiHeader.UNDATED) {
      ChronoUnit unit = seconds ? ChronoUnit.SECONDS : ChronoUnit.DAYS;
      Instant start = Instant.ofEpochSecond(date).minus(1, unit).truncatedTo(unit);
      nextStart = start.getEpochSecond();
      nextFrom = seconds ? start.toString() : start.toString().replaceFirst("T.*", "");
    }
  }

  /** Null if the list has broken off. */
  private @Nullable OaiPage pageOf(OaiResponse response) {
    OaiOutline outline = response.outline;
    mayHaveShifted |= outline.isNoMatch() && !pages.isEmpty();
    if (outline.page() == null) {
      breakOff =
          Objects.requireNonNullElse(
              outline.error(), "the server answered without a list of records");
      if (pages.isEmpty()) {
        throw Failure.badInput(breakOff);
      }
    }
    return outline.page();
  }

  private void add(OaiResponse response, @Nullable OaiPass before) {
    repairs += response.repairs;
    for (OaiOutline.Item item : response.outline.items()) {
      if (!identifiers.add(item.identifier())) {
        mayHaveShifted = true;
        continue;
      }
      // A record that was added meanwhile must not make up for one that has slipped.
      counted += pages.isEmpty() || !comesAgain(item) ? 1 : 0;
      content += item.content();
      overlap += comesAgain(item) ? item.content() : 0;
      foundMissed |=
          before != null
              && !before.identifiers.contains(item.identifier())
              && !before.comesAgain(item);
    }
  }

  private boolean comesAgain(OaiOutline.Item item) {
    return item.datestamp() >= nextStart;
  }

  private void save(String xml) {
    if (pages.size() == MOST_PAGES) {
      throw Failure.badInput("the harvest is over the limit of " + MOST_PAGES + " pages");
    }
    byte[] bytes = xml.getBytes(StandardCharsets.UTF_8);
    int length = bytes.length;
    long start = file.append(bytes, 0, length);
    pages.add(
        new UploadBody.Held(
            "page-" + (pages.size() + 1) + ".xml", length, () -> file.open(start, length)));
  }

  /** A list that never ends is whole only if it has given all that the server has counted. */
  private void endByCount() throws IOException {
    if (listSize < 0 || isShort()) {
      breakOff = "the server's resumption tokens go on, but lead to no further records";
    } else {
      byte[] last = pages.removeLast().bytes().get().readAllBytes();
      save(OaiResponse.withoutToken(new String(last, StandardCharsets.UTF_8)));
    }
  }

  /** Discards the pages. */
  @Override
  public void close() {
    file.close();
  }
}
