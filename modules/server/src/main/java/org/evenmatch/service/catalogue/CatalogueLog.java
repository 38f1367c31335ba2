package org.evenmatch.service.catalogue;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.evenmatch.metadata.order.BesideOrder;
import org.evenmatch.metadata.order.PublishRound;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.service.legacy.OlderFingerprints;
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
   * @param words describe it, and begin with the verb whose keys it uses
   * @param job the job that it publishes, if any
   * @param announces whether its answer is the latest publication
   */
  record Change(
      String dataset, Caller caller, String words, @Nullable String job, boolean announces) {
    String verb() {
      return SwapOnce.verbOf(words);
    }

    boolean isAnsweredBy(SwapOnce.Receipt receipt) {
      Long first = Wire.decode(receipt.value(), Outcome.class).fingerprint;
      return first == null
          ? OlderFingerprints.isOfCatalogueChange(receipt, caller.fingerprint(), words)
          : first == fingerprint();
    }

    long fingerprint() {
      return caller.fingerprint().withoutBody();
    }
  }

  /**
   * What a receipt holds. Before format 7 that was only {@code latest}, and the fingerprint came
   * with format 8.
   */
  private record Outcome(
      @Nullable PublicationInfo latest,
      @Nullable SortedMap<String, ChangeCounts> sources,
      Failure.@Nullable Kind refused,
      @Nullable String reason,
      @Nullable Long fingerprint) {}

  private final Cluster cluster;
  private final FileStore store;

  CatalogueLog(Cluster cluster, FileStore store) {
    this.cluster = cluster;
    this.store = store;
  }

  /** Returns the first answer to a change, which is empty unless the change announces. */
  Optional<Publisher.Published> apply(
      Change change, Function<Catalogue, StoredCatalogue.Next> step) {
    PublicationClock clock = new PublicationClock();
    while (true) {
      StoredCatalogue stored = read(change.dataset);
      // Asked second, so that a refusal never rests on this request's own earlier attempt.
      SwapOnce.Receipt receipt = receipt(change);
      try {
        if (receipt == null) {
          StoredCatalogue.Next next = step.apply(stored.toChange(cluster));
          receipt = swap(change, stored, confirm(stored, next, clock));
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

  /**
   * Applies a publication of a standing order.
   *
   * @param step prepares it, and then adds it to any catalogue with the same latest publication
   * @param entry makes its log entry from its number and its swap
   */
  void applyRound(
      String dataset,
      Function<Catalogue, Function<Catalogue, StoredCatalogue.Next>> step,
      BiFunction<Long, SwapReferences, PublishRound> entry) {
    StoredCatalogue stored = read(dataset);
    Function<Catalogue, StoredCatalogue.Next> prepared = step.apply(stored.catalogue());
    long latest = stored.catalogue().lastNumber();
    PublicationClock clock = new PublicationClock();
    // The archive may change meanwhile, which costs no new preparation.
    for (stored = read(dataset);
        stored.catalogue().lastNumber() == latest;
        stored = read(dataset)) {
      StoredCatalogue.Next next = confirm(stored, prepared.apply(stored.toChange(cluster)), clock);
      SwapReferences swap = stored.swapFor(next, cluster.id());
      if (store.keeping(swap).submit(entry.apply(next.catalogue().latest().number(), swap))) {
        return;
      }
    }
    throw Failure.notNow("another publication has come in between");
  }

  /** Applies a change that no user asked for, and that readers cannot tell. */
  void tidy(String dataset, Function<Catalogue, StoredCatalogue.Next> step) {
    while (true) {
      StoredCatalogue stored = read(dataset);
      StoredCatalogue.Next next = step.apply(stored.catalogue());
      if (next.catalogue().equals(stored.catalogue())) {
        return;
      }
      // The old id must still tell the next publication that the cluster has gone back.
      SwapReferences swap = stored.swapFor(next, Objects.requireNonNull(stored.cluster()));
      if (store.swap(swap)) {
        return;
      }
    }
  }

  /** Waits for the copies. Only then does a new publication get its time, as that may take long. */
  private StoredCatalogue.Next confirm(
      StoredCatalogue stored, StoredCatalogue.Next next, PublicationClock clock) {
    store.confirmCopies(stored.swapFor(next, cluster.id()));
    Catalogue after = next.catalogue();
    if (!stored.isPublishedBy(next)) {
      return next;
    }
    long early = after.latest().time() - System.currentTimeMillis();
    if (early > 0 && early <= Catalogue.LEAST_MILLIS_APART) {
      Threads.sleep(Duration.ofMillis(early));
    }
    return new StoredCatalogue.Next(
        after.at(clock.next(System.currentTimeMillis(), stored.sealed())),
        next.newFiles(),
        next.pin());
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
    return read(dataset).catalogue().publications().stream()
            .anyMatch(each -> each.number() == info.number())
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

  StoredCatalogue read(String dataset) {
    return StoredCatalogue.of(dataset, cluster.metadata().query(StoredCatalogue.query(dataset)));
  }

  /** Null if the catalogue has changed since it was read, or the time has been sealed. */
  private SwapOnce.@Nullable Receipt swap(
      Change change, StoredCatalogue stored, StoredCatalogue.Next next) {
    Catalogue after = next.catalogue();
    Outcome outcome =
        change.announces
            ? new Outcome(
                after.latest(), after.latest().sources(store), null, null, change.fingerprint())
            : new Outcome(null, null, null, null, change.fingerprint());
    // Even a change without effect is logged, so that its key and its place in the order hold.
    SwapReferences swap = stored.swapFor(next, cluster.id());
    SwapOnce entry = entry(change, swap, outcome, after.hasPublications() ? null : change.dataset);
    KeyedCommand<SwapOnce.Answer> command =
        switch (change.verb()) {
          case "publish" -> new BesideOrder(change.dataset, false, entry);
          case "revert", "drop" -> new BesideOrder(change.dataset, true, entry);
          default -> entry;
        };
    return change.caller.submit(store.keeping(swap), entry.scope(), null, command).receipt();
  }

  /** The log decides between attempts under one key, of which some may not be refused. */
  SwapOnce.@Nullable Receipt refuse(Change change, Failure failure) {
    if (!Refusals.isRefusal(failure)) {
      throw failure;
    }
    Outcome outcome =
        new Outcome(null, null, failure.kind(), failure.getMessage(), change.fingerprint());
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
