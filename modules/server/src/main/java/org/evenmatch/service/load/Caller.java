package org.evenmatch.service.load;

import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.ProgressTable;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.evenmatch.metadata.batch.UnlessOvertaken;
import org.evenmatch.service.RequestFingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The client that asks for a change.
 *
 * <p>It held its position before it could give the request up, so whatever it does next begins
 * later and overtakes the request, however long that is held on its way.
 *
 * @param key chosen by the client; a repeat changes nothing and gets the first answer
 * @param fingerprint tells a repeat from another request under that key
 * @param position of the data sets, as the client last read it; without one, nothing overtakes
 * @param implied whether the client sent none
 * @param library whether it holds the credential of a source, and so has a {@link DiskShare}
 * @param step what its batch does to the progress of its source
 */
public record Caller(
    String key,
    RequestFingerprint fingerprint,
    @Nullable Long position,
    boolean implied,
    boolean library,
    ProgressTable.@Nullable Step step) {
  public Caller(String key, @Nullable Long position) {
    this(key, RequestFingerprint.PLAIN, position, false, false, null);
  }

  /** Nothing shows when such a client sent its change, so the change is older than all others. */
  public static Caller withoutPosition(String key) {
    return new Caller(key, RequestFingerprint.PLAIN, 0L, true, false, null);
  }

  /** The same caller, whose key for a batch states this position. */
  public Caller withKeyDated(long date) {
    return new Caller(BatchKeys.dated(key, date), fingerprint, position, implied, library, step);
  }

  public Caller asLibrary() {
    return new Caller(key, fingerprint, position, implied, true, step);
  }

  public Caller taking(ProgressTable.Step next) {
    return new Caller(key, fingerprint, position, implied, library, next);
  }

  public Caller asking(RequestFingerprint request) {
    return new Caller(key, request, position, implied, library, step);
  }

  /** Changes a source, or for null the whole data set, or else throws {@link Overtaken}. */
  public <R> R submit(
      Metadata metadata, String dataset, @Nullable String source, KeyedCommand<R> keyed) {
    return submit(metadata, dataset, source, keyed, null);
  }

  <R> R submit(
      Metadata metadata,
      String dataset,
      @Nullable String source,
      KeyedCommand<R> keyed,
      @Nullable List<String> named) {
    Command<R> change = new UnlessKeyUsed<>(keyed);
    if (position == null) {
      return metadata.submit(change);
    }
    UnlessOvertaken.Answer answer =
        metadata.submit(new UnlessOvertaken(dataset, source, position, change, named));
    byte[] encoded = answer.encoded();
    if (encoded == null) {
      throw new Overtaken(answer.position(), null);
    }
    return Wire.decode(encoded, change.answerType());
  }
}
