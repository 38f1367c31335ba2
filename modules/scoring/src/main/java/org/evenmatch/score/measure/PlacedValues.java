package org.evenmatch.score.measure;

import org.evenmatch.score.lanes.Lines;

/**
 * Where a field's values lie in its own {@link SpelledValues}, or in those of another field. The
 * arrays go by {@link #WHOLE} and {@link #STEM}.
 *
 * @param values the field's value at each place, or -1
 * @param places a bit for each place that has one
 * @param soleRows at each place, the only row with its value, or -1
 * @param count how many values have a place
 */
record PlacedValues(
    FieldLists field, int[][] values, long[][] places, short[][] soleRows, int count) {
  // The two ends of a place's text.
  static final int WHOLE = 0;
  static final int STEM = 1;

  @SuppressWarnings("ReferenceEquality")
  static PlacedValues of(FieldLists field, SpelledValues host) {
    int[][] values = {host.values.clone(), host.stems.clone()};
    long[][] places = new long[values.length][Lines.words(host.values.length)];
    short[][] soleRows = {new short[host.values.length], new short[host.stems.length]};
    int count = 0;
    for (int end = WHOLE; end <= STEM; end++) {
      int[] own = values[end];
      for (int place = 0; place < own.length; place++) {
        if (own[place] >= 0 && field != host.field) {
          own[place] = field.values.find(host.field.values, own[place]);
        }
        if (own[place] >= 0) {
          places[end][place >> 6] |= 1L << place;
          soleRows[end][place] =
              (short) (field.rowCount(own[place]) == 1 ? field.firstRow(own[place]) : -1);
          count++;
        }
      }
    }
    return new PlacedValues(field, values, places, soleRows, count);
  }

  boolean isWhole() {
    return count == field.values.size();
  }

  /** The value that one end of a place has, or -1. */
  int at(int end, int place) {
    return place < values[end].length ? values[end][place] : -1;
  }
}
