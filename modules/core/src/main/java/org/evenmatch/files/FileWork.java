package org.evenmatch.files;

import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Tagged;
import org.evenmatch.base.ValueCache;

/**
 * A question about a stored file whose answer is far smaller than what must be read for it. It has
 * no effects, so it may run on any node, and on several at once.
 */
@Tagged("file-tasks")
public interface FileWork<A extends Packed> extends Packed {
  /** Runs work, perhaps on a node that holds its file. */
  interface Runner {
    <A extends Packed> A run(FileWork<A> work);

    /** Runs a few short look-ups, of which several may share a call. Answers come in order. */
    default <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
      return works.stream().map(this::run).toList();
    }

    /** How many pieces of work are worth running at once. */
    default int atOnce() {
      return 4;
    }

    /** What the caller's own process keeps. */
    default ValueCache cache() {
      return ValueCache.NONE;
    }

    /** A source's {@linkplain FileSource#holders holders}, or else this thread. */
    static Runner of(FileSource files) {
      Runner holders = files.holders();
      return holders != null ? holders : here(files);
    }

    static Runner here(FileSource files) {
      return here(files, ValueCache.NONE);
    }

    static Runner here(FileSource files, ValueCache cache) {
      return new Runner() {
        @Override
        public <A extends Packed> A run(FileWork<A> work) {
          return work.run(files, cache);
        }

        @Override
        public ValueCache cache() {
          return cache;
        }
      };
    }
  }

  FileRef file();

  A run(FileSource files);

  /** The same on a node that keeps values. */
  default A run(FileSource files, ValueCache cache) {
    return run(files);
  }

  /** Whether it gains from what a node has kept, and so should try the holders in their order. */
  default boolean isSticky() {
    return false;
  }

  /** Whether it takes milliseconds, and so should not wait behind work on whole files. */
  default boolean isLookUp() {
    return false;
  }

  Class<A> answerType();
}
