package org.evenmatch.score.measure;

import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Texts;
import org.evenmatch.score.lanes.Lanes;
import org.evenmatch.score.sliced.Pairs;

/** Compares the values of one side with those of the other side that are no longer. */
final class Sweep implements Pairs {
  /** Where a sweep's longer values come from. Equal lengths count as longer on the left. */
  enum Side {
    LEFT,
    RIGHT,
    BOTH
  }

  private final TextMeasure measure;
  private final TextMeasure.Index longer;
  private final TextMeasure.Index shorter;
  private final Side side;
  private final HitSink.Words hits;

  Sweep(
      TextMeasure measure,
      TextMeasure.Index longer,
      TextMeasure.Index shorter,
      Side side,
      HitSink.Words hits) {
    this.measure = measure;
    this.longer = longer;
    this.shorter = shorter;
    this.side = side;
    this.hits = hits;
  }

  @Override
  public boolean has(int text, int lane) {
    if (side == Side.BOTH) {
      return text > lane;
    }
    int lead = longer.texts().length(text) - shorter.texts().length(lane);
    return side == Side.LEFT ? lead >= 0 : lead > 0;
  }

  @Override
  public boolean inReach(int text, int lane) {
    int length = longer.texts().length(text);
    return measure.canReach(Math.min(length, shorter.texts().length(lane)), length);
  }

  @Override
  public void add(int text, int firstLane, long lanes, int level) {
    if (side != Side.RIGHT) {
      hits.addRights(text, firstLane, lanes, level);
    }
    if (side != Side.LEFT) {
      hits.addLefts(firstLane, lanes, text, level);
    }
  }

  @Override
  public void compare(int text, int lane) {
    Waits.checkInterrupt();
    Dictionary a = longer.values();
    Dictionary b = shorter.values();
    int value = longer.texts().ids()[text];
    int other = shorter.texts().ids()[lane];
    int level =
        measure.level(
            a.bytes(), a.start(value), a.end(value), b.bytes(), b.start(other), b.end(other));
    if (level != Measure.NONE) {
      add(text, lane, 1, level);
    }
  }

  /** Uses the measure's kernel for {@link Lanes}. */
  @Override
  public void compare(int firstText, int firstLane, int endLane) {
    int text = firstText;
    for (int first = firstLane; first < endLane; ) {
      while (text < longer.texts().size() && !has(text, first)) {
        text++;
      }
      if (text == longer.texts().size()) {
        return;
      }
      first += compareGroup(text, first, Math.min(Lanes.COUNT, endLane - first));
    }
  }

  /** Compares as many of some lanes as fit in a group, and returns their number. */
  private int compareGroup(int firstText, int first, int wanted) {
    Texts texts = longer.texts();
    int size = wanted;
    if (!inReach(firstText, first + size - 1)) {
      return size;
    }
    boolean loaded = measure.lanes.load(shorter.texts(), first, size, texts);
    while (!loaded && size > 1) {
      size /= 2;
      loaded = measure.lanes.load(shorter.texts(), first, size, texts);
    }
    GroupHits found = new GroupHits(first);
    int count = 0;
    for (int text = firstText; text < texts.size() && inReach(text, first + size - 1); text++) {
      Waits.checkInterrupt();
      while (count < size && has(text, first + count)) {
        count++;
      }
      if (loaded && texts.length(text) <= Lanes.MAX_LENGTH) {
        found.text = text;
        measure.compare(texts, text, count, found);
      } else {
        for (int lane = first; lane < first + count; lane++) {
          compare(text, lane);
        }
      }
    }
    return size;
  }

  private final class GroupHits implements TextMeasure.LaneHits {
    private final int firstLane;
    private int text;

    GroupHits(int firstLane) {
      this.firstLane = firstLane;
    }

    @Override
    public void add(long found, int level) {
      if (found != 0 && level != Measure.NONE) {
        Sweep.this.add(text, firstLane, found, level);
      }
    }
  }
}
