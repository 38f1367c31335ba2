package org.evenmatch.client.feed;

import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;

/**
 * Where one source's records come from, and how they are read.
 *
 * @param folders each a path or an {@code s3://} URL
 * @param order finds the part of a file's name that tells its time
 * @param dumpParameters those of the HTTP API that only a dump takes
 * @param deletionsId the column of ids in a table of deletions
 * @param pad the digits to which deleted ids are filled up
 * @param rejects the file for its rejects, if it names one
 */
public record Feed(
    String source,
    Map<Kind, String> folders,
    @Nullable Pattern order,
    @Nullable Repository repository,
    ReadOptions options,
    Map<String, String> dumpParameters,
    @Nullable String deletionsId,
    @Nullable String pad,
    @Nullable Path rejects) {
  /** What the files of a folder are. */
  public enum Kind {
    DUMPS,
    CHANGES,
    DELETIONS
  }

  /** A list of records on an OAI-PMH server. */
  public record Repository(URI address, String metadataPrefix, @Nullable String set) {}

  /**
   * A deletion takes the options of the records only if it is a file of their kind.
   *
   * @param ofMarc whether the source's records are MARC
   */
  public ReadOptions deletionOptions(String file, boolean ofMarc) {
    Format named = Format.find(file).orElse(null);
    String id = options.idColumn();
    String encoding = options.encoding();
    if (named != null && (named.isMarc() || !ofMarc) && deletionsId == null) {
      return new ReadOptions(
          null, id, source, encoding, options.delimiter(), options.skipRows(), options.oaiPrefix());
    }
    return new ReadOptions(null, deletionsId, source, ofMarc ? null : encoding, null, 0);
  }
}
