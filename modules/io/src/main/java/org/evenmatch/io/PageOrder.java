package org.evenmatch.io;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.evenmatch.format.OaiPage;
import org.jspecify.annotations.Nullable;

/** Finds an OAI-PMH page that is read after the page which answers its resumption token. */
final class PageOrder {
  // The hashes of tokens.
  private final LongSet issued = new LongOpenHashSet();
  private final LongSet answeredEarly = new LongOpenHashSet();

  private @Nullable String latePage;

  void add(OaiPage page) {
    if (latePage != null || issued.size() + answeredEarly.size() >= Harvest.MOST_PAGES) {
      return;
    }
    long asked = Harvest.hash(page.asked());
    long next = Harvest.hash(page.next());
    latePage = answeredEarly.contains(next) ? page.file() : null;
    issued.add(next);
    if (!page.asked().isEmpty() && !issued.contains(asked)) {
      answeredEarly.add(asked);
    }
  }

  /** The file of the first such page. */
  @Nullable String latePage() {
    return latePage;
  }
}
