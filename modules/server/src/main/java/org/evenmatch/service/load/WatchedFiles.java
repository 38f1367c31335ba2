package org.evenmatch.service.load;

import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.function.Supplier;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * The files of a request, which note whether they arrived. A reader may take a broken connection
 * for a file that is cut, and such a refusal must not use up the key that the repeat needs.
 */
final class WatchedFiles implements Iterator<Datasets.File> {
  private final Iterator<Datasets.File> files;
  private volatile boolean broken;

  WatchedFiles(Iterator<Datasets.File> files) {
    this.files = files;
  }

  boolean isBroken() {
    return broken;
  }

  @Override
  public boolean hasNext() {
    return watched(files::hasNext);
  }

  @Override
  public Datasets.File next() {
    Datasets.File file = watched(files::next);
    InputStream bytes =
        new ProxyInputStream(file.bytes()) {
          @Override
          protected void handleIOException(IOException e) throws IOException {
            broken = true;
            throw e;
          }
        };
    return new Datasets.File(file.name(), bytes, file.footer(), file.mayLackLineEnds());
  }

  private <T> T watched(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException e) {
      broken = true;
      throw e;
    }
  }
}
