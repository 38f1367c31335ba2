package org.evenmatch.service.catalogue;

import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.service.load.Caller;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to catalogues, once for each key. A change is worked out from the catalogue as it
 * was read, and applied by one log entry that fails if the catalogue has changed since. So history
 * never forks. A key keeps its first answer, even a refusal.
 */
final class CatalogueLog {
  /**
   * A request.
   *
   * @param words all that it asks for, which tell it from another under the same key
   * @param job the job that it publishes, if any
   * @param announces whether its answer is the latest publication
   */
  record Change(
      String dataset, Caller caller, String words, @Nullable String job, boolean announces) {
    String verb() {
      return SwapOnce.verbOf(words);
    }

    /** Before format 7 a receipt was not compressed, and named only the job of a publish. */
    boolean isAnsweredBy(SwapOnce.Receipt receipt) {
      return words.equals(receipt.request())
          || (job != null
              && !Compression.isFrame(receipt.value())
              && words.startsWith(receipt.request() + " "));
    }
  }

  /** What a receipt holds. Before format 7 that was only {@code latest}. */
  private record Outcome(
      @Nullable PublicationInfo latest,
      @Nullable SortedMap<String, ChangeCounts> sources,
      Failure.@Nullable Kind refused,
      @Nullable String reason) {}

  private final Cluster cluster;
  private final FileStore store;

  CatalogueLog(Cluster cluster, FileStore store) {
    this.cluster = cluster;
    this.store = store;
  }

  /** Returns the first answer to a change, which is empty unless the change announces. */
  Optional<Publisher.Published> apply(
      Change change, Function<Catalogue, StoredCatalogue.Next> step) {
    while (true) {
      StoredCatalogue stored = read(change.dataset);
      // Asked second, so that a refusal never rests on this request's own earlier attempt.
      SwapOnce.Receipt receipt = receipt(change);
      try {
        if (receipt == null) {
          receipt =
              swap(
                  change, stored, step.apply(stored.toChange(cluster, System.currentTimeMillis())));
        }
      } catch (Failure failure) {
        // A rival's change may have taken away what this one was reading.
        if (read(change.dataset).catalogue().equals(stored.catalogue())) {
          receipt = refuse(change, failure);
        }
      }
      if (receipt != null) {
        return answer(change, receipt);
      }
    }
  }

  /** The answer that this very change has had under its key, if any. */
  Optional<Publisher.Published> earlier(Change change) {
    return Optional.ofNullable(receipt(change))
        .filter(change::isAnsweredBy)
        .flatMap(receipt -> answer(change, receipt));
  }

  private Optional<Publisher.Published> answer(Change change, SwapOnce.Receipt receipt) {
    if (!change.isAnsweredBy(receipt)) {
      throw Failure.badInput("this Idempotency-Key was used to " + receipt.request());
    }
    Outcome outcome = Wire.decode(receipt.value(), Outcome.class);
    if (outcome.refused != null) {
      throw new Failure(outcome.refused, Objects.requireNonNull(outcome.reason));
    }
    return Optional.ofNullable(outcome.latest)
        .map(
            info ->
                new Publisher.Published(
                    info,
                    Objects.requireNonNullElseGet(
                        outcome.sources, () -> sourcesIfKept(change.dataset, info))));
  }

  private SortedMap<String, ChangeCounts> sourcesIfKept(String dataset, PublicationInfo info) {
    return read(dataset).catalogue().publications().contains(info)
        ? info.sources(store)
        : new TreeMap<>();
  }

  private SwapOnce.@Nullable Receipt receipt(Change change) {
    return cluster
        .metadata()
        .query(
            new SwapOnce.Find(
                StoredCatalogue.scope(change.dataset), change.caller.key(), change.verb()))
        .receipt();
  }

  private StoredCatalogue read(String dataset) {
    return StoredCatalogue.of(dataset, cluster.metadata().query(StoredCatalogue.query(dataset)));
  }

  /** Null if the catalogue has changed since it was read. */
  private SwapOnce.@Nullable Receipt swap(
      Change change, StoredCatalogue stored, StoredCatalogue.Next next) {
    Catalogue after = next.catalogue();
    Outcome outcome =
        change.announces
            ? new Outcome(after.latest(), after.latest().sources(store), null, null)
            : new Outcome(null, null, null, null);
    // Even a change without effect is logged, so that its key and its place in the order hold.
    SwapReferences swap = stored.swapFor(next, cluster.id());
    store.confirmCopies(swap);
    SwapOnce entry = entry(change, swap, outcome, after.hasPublications() ? null : change.dataset);
    return change.caller.submit(cluster.metadata(), entry.scope(), null, entry).receipt();
  }

  /** The log decides between attempts under one key, of which some may not be refused. */
  SwapOnce.@Nullable Receipt refuse(Change change, Failure failure) {
    if (!Refusals.isRefusal(failure)) {
      throw failure;
    }
    Outcome outcome = new Outcome(null, null, failure.kind(), failure.getMessage());
    return cluster
        .metadata()
        .submit(new UnlessKeyUsed<>(entry(change, null, outcome, null)))
        .receipt();
  }

  private static SwapOnce entry(
      Change change, @Nullable SwapReferences swap, Outcome outcome, @Nullable String releases) {
    return new SwapOnce(
        StoredCatalogue.scope(change.dataset),
        change.caller.key(),
        swap,
        new SwapOnce.Receipt(change.words, Wire.compress(outcome)),
        change.job,
        releases,
        change.verb());
  }
}
