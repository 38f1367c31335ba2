package org.evenmatch.api;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.format.Reject;

/** A batch's rejects until they are sent. They are much alike, and so take a few bytes each. */
final class CompressedRejects extends AbstractCollection<Reject> {
  private static final int PAGE = 1000;

  private final List<byte[]> pages = new ArrayList<>();
  private final List<Reject> open = new ArrayList<>();

  @Override
  public boolean add(Reject reject) {
    open.add(reject);
    if (open.size() == PAGE) {
      pages.add(Wire.compress(open));
      open.clear();
    }
    return true;
  }

  @Override
  public int size() {
    return pages.size() * PAGE + open.size();
  }

  /** Unpacks one page at a time. */
  @Override
  public Iterator<Reject> iterator() {
    Stream<Reject> full =
        pages.stream().flatMap(page -> Arrays.stream(Wire.decode(page, Reject[].class)));
    return Stream.concat(full, open.stream()).iterator();
  }
}
