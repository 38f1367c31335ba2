package org.evenmatch.analysis.code;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;

/**
 * Some records' keys, as {@link KeyCodec} writes them. It codes them rule by rule, which spares
 * branches.
 */
public final class SentKeys {
  private final PrefixCode code;
  private final ByteWriter coded = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private int[] starts = {};

  public SentKeys(PrefixCode code) {
    this.code = code;
  }

  public void take(Keys keys) {
    coded.truncate(0);
    starts = IntArrays.grow(starts, keys.texts().size() + 1, 0);
    for (int text = 0; text < keys.texts().size(); text++) {
      KeyCodec.writeCoded(code, keys.texts(), text, scratch, coded);
      starts[text + 1] = coded.size();
    }
  }

  /** Whether the key's text was kept, and its code is shorter than its hash. */
  public boolean isCoded(Keys keys, int key) {
    int text = keys.textNumbers()[key];
    return text < Keys.MOST_TEXTS && starts[text + 1] > starts[text];
  }

  /** Appends one of the keys that it took last, as one that another follows. */
  public void write(PreparedChunk prepared, int row, int key, ByteWriter out) {
    Keys keys = prepared.keys();
    int text = keys.textNumbers()[key];
    if (isCoded(keys, key)) {
      out.writeValue(coded.array(), starts[text], starts[text + 1] - starts[text]);
      return;
    }
    int start = out.size();
    if (text >= Keys.MOST_TEXTS) {
      KeyCodec.writeCoded(code, prepared.keyText(row, key), 0, scratch, out);
    }
    if (out.size() == start) {
      KeyCodec.writeHashed(keys.high()[key], keys.low()[key], out);
    }
  }
}
