package org.evenmatch.node;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import org.evenmatch.base.Compression;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * Loads the libraries that try only once. At their first use, a passing lack of descriptors or of
 * temporary space would break them until the node restarts.
 */
final class NativeLibraries {
  private NativeLibraries() {}

  static void load() {
    Compression.load();
    forParquet("Snappy", () -> Snappy.maxCompressedLength(0));
    forParquet("Brotli", Brotli4jLoader::ensureAvailability);
  }

  /** Not every platform has them, and a node is of use without. */
  private static void forParquet(String codec, Runnable loading) {
    try {
      loading.run();
    } catch (LinkageError | SnappyError e) {
      LoggerFactory.getLogger(NativeLibraries.class)
          .warn("this node cannot use {} in Parquet: {}", codec, e.toString());
    }
  }
}
