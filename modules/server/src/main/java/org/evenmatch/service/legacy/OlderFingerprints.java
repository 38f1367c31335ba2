package org.evenmatch.service.legacy;

import java.util.Set;
import org.evenmatch.base.Compression;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.service.RequestFingerprint;

/**
 * Before format 8, each kind of request had a fingerprint of its own. A request with an option that
 * came later repeats none of those.
 */
public final class OlderFingerprints {
  private static final Set<String> CATALOGUE_OPTIONS =
      Set.of("job", "max_churn", "publication", "before");

  private OlderFingerprints() {}

  /** Format 7 gave a full job the digest of its file plus one. Other jobs had today's number. */
  public static boolean isOfFullJob(long stored, RequestFingerprint request, byte[] jobFile) {
    return request.options().keySet().equals(Set.of("full"))
        && stored == RequestFingerprint.PLAIN.with(jobFile) + 1;
  }

  /**
   * A change of a catalogue was known by its words. Before format 7 a receipt was not compressed,
   * and named only the job of a publish.
   */
  public static boolean isOfCatalogueChange(
      SwapOnce.Receipt stored, RequestFingerprint request, String words) {
    return CATALOGUE_OPTIONS.containsAll(request.options().keySet())
        && (words.equals(stored.request())
            || (SwapOnce.verbOf(words).equals("publish")
                && !Compression.isFrame(stored.value())
                && words.startsWith(stored.request() + " ")));
  }
}
