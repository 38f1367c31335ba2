package org.evenmatch.service.load;

import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.evenmatch.metadata.batch.UnlessOvertaken;
import org.jspecify.annotations.Nullable;

/**
 * The client that asks for a change.
 *
 * <p>It held its position before it could give the request up, so whatever it does next begins
 * later and overtakes the request, however long that is held on its way.
 *
 * @param key chosen by the client; a repeat changes nothing and gets the first answer
 * @param position of the data sets, as the client last read it; without one, nothing overtakes
 * @param implied whether the client sent none
 * @param library whether it holds the credential of a source, and so has a {@link DiskShare}
 */
public record Caller(String key, @Nullable Long position, boolean implied, boolean library) {
  public Caller(String key, @Nullable Long position) {
    this(key, position, false, false);
  }

  /** Nothing shows when such a client sent its change, so the change is older than all others. */
  public static Caller withoutPosition(String key) {
    return new Caller(key, 0L, true, false);
  }

  public Caller asLibrary() {
    return new Caller(key, position, implied, true);
  }

  /** Changes a source, or for null the whole data set, or else throws {@link Overtaken}. */
  public <R> R submit(
      Metadata metadata, String dataset, @Nullable String source, KeyedCommand<R> keyed) {
    Command<R> change = new UnlessKeyUsed<>(keyed);
    if (position == null) {
      return metadata.submit(change);
    }
    UnlessOvertaken.Answer answer =
        metadata.submit(new UnlessOvertaken(dataset, source, position, change));
    byte[] encoded = answer.encoded();
    if (encoded == null) {
      throw new Overtaken(answer.position(), null);
    }
    return Wire.decode(encoded, change.answerType());
  }
}
