package org.evenmatch.io;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * A dump's rejects and other flaws, in bounded memory. Those with the lowest hashes are listed, and
 * all others count as one, so the same flaws in any order give the same hashes.
 */
public final class FlawList {
  /** The cluster keeps so many hashes for one source, and one more. */
  private static final int MOST_LISTED = 10_000;

  /** A flaw, which is harmless if its source's last dump had it too. */
  @JsonIgnoreProperties("slight") // Waiting uploads of format 7 may have it.
  public record Entry(long hash, String message) {}

  private record Numbered(long number, Entry entry) {}

  private final Queue<Numbered> listed =
      new PriorityQueue<>(Comparator.comparingLong(each -> ~each.entry().hash()));
  private long count;

  private long sumOfOthers;

  void add(long hash, String message) {
    listed.add(new Numbered(count++, new Entry(hash, message)));

    if (count > MOST_LISTED) {
      sumOfOthers += listed.remove().entry().hash();
    }
  }

  /** In the order of the input. */
  List<Entry> entries() {
    Entry others =
        new Entry(sumOfOthers, "some of " + count + " flaws, which are too many to list");
    return Stream.concat(
            listed.stream().sorted(Comparator.comparingLong(Numbered::number)).map(Numbered::entry),
            Stream.of(others).filter(_ -> count > MOST_LISTED))
        .toList();
  }
}
