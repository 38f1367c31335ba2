package org.evenmatch.score;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/** The stored form of a {@link FactoredPage}'s scores or outcomes, with their counts. */
final class FactoredCounts {
  private FactoredCounts() {}

  /** Writes all of a page but its packed bytes. Outcomes come after a 0. */
  static void write(CodePage page, ByteWriter out) {
    if (page.countsByScore()) {
      writeScores(page, out);
      return;
    }
    long[] outcomes = page.outcomes();
    ByteWriter plain = new ByteWriter();
    plain.writeVar(outcomes.length);
    for (int i = 1; i < outcomes.length; i++) {
      plain.writeVar(outcomes[i] - outcomes[i - 1]);
    }
    for (int count : page.counts()) {
      plain.writeVar(count);
    }
    byte[] packed = Compression.compress(plain);
    out.writeVar(0);
    out.writeSized(packed, 0, packed.length);
  }

  /** Reads what {@link #write} wrote, and then the packed bytes. */
  static CodePage readPage(ByteReader in) {
    int scores = in.readVarInt();
    if (scores > 0) {
      return readScores(scores, in);
    }
    ByteReader plain = new ByteReader(Compression.decompress(in.readSized()));
    long[] outcomes = new long[plain.readVarInt()];
    int[] counts = new int[outcomes.length];
    outcomes[0] = Scorer.SKIPPED;
    for (int i = 1; i < outcomes.length; i++) {
      outcomes[i] = outcomes[i - 1] + plain.readVar();
    }
    for (int i = 0; i < counts.length; i++) {
      counts[i] = plain.readVarInt();
    }
    return new CodePage(outcomes, counts, in.readSized());
  }

  private static void writeScores(CodePage page, ByteWriter out) {
    long[] codes = page.outcomes();
    long all = 0;
    for (int i = 1; i < codes.length; i++) {
      all |= finest(codes[i]);
    }
    int step = Math.min(Ladders.MOST_SCALE, Long.numberOfTrailingZeros(all));
    out.writeVar(codes.length);
    out.writeVar(step);
    out.writeVar(page.counts()[0]);
    for (int i = 1; i < codes.length; i++) {
      Ladders.writeSigned((finest(codes[i]) - (i == 1 ? 0 : finest(codes[i - 1]))) >> step, out);
      out.writeVar(page.counts()[i]);
    }
  }

  private static CodePage readScores(int count, ByteReader in) {
    long[] codes = new long[count];
    int[] counts = new int[codes.length];
    int step = in.readVarInt();
    codes[0] = Scorer.SKIPPED;
    counts[0] = in.readVarInt();
    long score = 0;
    for (int i = 1; i < codes.length; i++) {
      score += Ladders.readSigned(in) << step;
      codes[i] = Outcomes.ofScore(Math.scalb((double) score, -Ladders.MOST_SCALE));
      counts[i] = in.readVarInt();
    }
    return new CodePage(codes, counts, in.readSized());
  }

  /** A score as a whole number, on the finest scale. */
  private static long finest(long code) {
    return (long) Math.scalb(Outcomes.scoreOf(code), Ladders.MOST_SCALE);
  }
}
