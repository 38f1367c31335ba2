package org.evenmatch.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Parallel;
import org.evenmatch.storage.BucketFiles;
import org.evenmatch.storage.BucketStore;
import org.evenmatch.storage.BucketUrl;
import picocli.CommandLine.ITypeConverter;

/** Reads the names of input files, each a path on this machine or an {@code s3://} URL. */
final class InputPaths {
  private static final int LISTINGS_AT_ONCE = 16;

  /** Lets {@code s3://} pass, and refuses other URLs. */
  static final class Checked implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return BucketUrl.isOne(text)
          ? text
          : LocalPaths.requireNoUrl(text, "give a path on this machine or an s3:// URL");
    }
  }

  private InputPaths() {}

  /**
   * Lists all that the URLs name, so a failed listing ends the command before it saves anything.
   */
  static List<Path> open(List<String> names) {
    if (names.stream().noneMatch(BucketUrl::isOne)) {
      return names.stream().map(Path::of).toList();
    }
    Map<BucketUrl, BucketStore> buckets = new ConcurrentHashMap<>();
    return Parallel.map(
        names,
        LISTINGS_AT_ONCE,
        name -> {
          if (!BucketUrl.isOne(name)) {
            return Path.of(name);
          }
          BucketUrl url = BucketUrl.parse(name);
          BucketStore bucket =
              buckets.computeIfAbsent(url.root(), root -> new BucketStore(root, System.getenv()));
          return Uncheck.get(() -> BucketFiles.open(bucket, url));
        });
  }
}
