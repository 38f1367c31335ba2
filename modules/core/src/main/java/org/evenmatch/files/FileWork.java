package org.evenmatch.files;

import org.evenmatch.base.Packed;
import org.evenmatch.base.Tagged;

/**
 * A question about a stored file whose answer is far smaller than what must be read for it. It has
 * no effects, so it may run on any node, and on several at once.
 */
@Tagged("file-tasks")
public interface FileWork<A extends Packed> extends Packed {
  /** Runs work, perhaps on a node that holds its file. */
  interface Runner {
    <A extends Packed> A run(FileWork<A> work);

    /** How many pieces of work are worth running at once. */
    default int atOnce() {
      return 4;
    }

    static Runner here(FileSource files) {
      return new Runner() {
        @Override
        public <A extends Packed> A run(FileWork<A> work) {
          return work.run(files);
        }
      };
    }
  }

  FileRef file();

  A run(FileSource files);

  Class<A> answerType();
}
