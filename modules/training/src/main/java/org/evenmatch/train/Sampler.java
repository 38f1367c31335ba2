package org.evenmatch.train;

import java.util.function.LongConsumer;
import org.evenmatch.files.FileSource;

/** Runs a {@link TrainingFlow}, in one process or on a cluster. */
public interface Sampler {
  /** Learns something from a sample, whose file lasts until it returns. */
  interface Reader<T> {
    /** {@code heap} must be told how many bytes the reader needs in all, and may refuse. */
    T read(FileSource files, TrainingFlow.Drawn drawn, LongConsumer heap);
  }

  <T> T draw(TrainingFlow.Request request, Reader<T> reader);
}
