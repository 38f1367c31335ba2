package org.evenmatch.catalogue;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a publication from which too many records of an earlier one have left, or have another
 * entity id. The sum of the counts in between settles nearly every case without reading a change.
 */
public final class ChurnGuard {
  /** So many may always leave or move. */
  private static final long FREE_CHURN = 1_000;

  private static final int SOURCES_NAMED = 5;
  private static final int FOLLOWED_AT_ONCE = 32_768;

  /** The churn between two publications, as it was last counted record by record. */
  private record Counted(PublicationInfo base, PublicationInfo until, long churn) {}

  private final BigDecimal percent;
  private @Nullable Counted counted;

  /** A guard that checks one publication after another saves most of the counting. */
  public ChurnGuard(double percent) {
    this.percent = BigDecimal.valueOf(percent);
  }

  /**
   * Throws BAD_INPUT if the latest of some publications, which is not readable yet, churns too
   * much.
   *
   * @param first it is compared with the publication of a day ago, or with this one if that is
   *     later. For null, it is compared with the one before it.
   */
  public void check(Catalogue next, @Nullable Long first, FileSource files) {
    List<PublicationInfo> recent = next.publications();
    if (recent.size() < 2) {
      return;
    }
    PublicationHistory history = next.history(files);
    PublicationInfo latest = next.latest();
    PublicationInfo before = recent.get(recent.size() - 2);
    PublicationInfo base = first == null ? before : base(next, history, first);
    long allowed =
        Math.max(
            FREE_CHURN,
            percent.multiply(BigDecimal.valueOf(base.records())).movePointLeft(2).longValue());
    if (atMost(base, latest) <= allowed) {
      return;
    }
    Map<String, Long> sources = new TreeMap<>();
    if (base.equals(before)) {
      latest.sources(files).forEach((source, counts) -> sources.put(source, counts.churn()));
    } else {
      sources.putAll(count(next, base.number(), latest.number(), files));
    }
    long churn = Math.min(latest.since(base).churn(), sum(sources));
    if (churn > allowed) {
      throw refusal(churn, base, base.equals(before), sources);
    }
    // The latest may yet give way to a rival, so only its counts are relied on.
    counted = new Counted(base, before, churn + latest.counts().sum());
  }

  private static PublicationInfo base(Catalogue next, PublicationHistory history, long first) {
    PublicationInfo own = history.get(Math.max(first, next.oldest()));
    long dayAgo = next.latest().time() - Catalogue.DAY_MILLIS;
    return own.time() >= dayAgo ? own : history.latestAt(dayAgo);
  }

  private long atMost(PublicationInfo base, PublicationInfo latest) {
    long sum = latest.since(base).churn();
    if (counted == null || counted.base.number() > base.number()) {
      return sum;
    }
    // A later base differs from the counted one in no more records than changed in between.
    return Math.min(
        sum, counted.churn + base.since(counted.base).sum() + latest.since(counted.until).churn());
  }

  /** The changes list a renamed record as removed, so each is sought under its latest id. */
  private static Map<String, Long> count(Catalogue next, long since, long until, FileSource files) {
    PublishedEntities latest = PublishedEntities.open(files, next.editions().getFirst());
    NavigableSet<Long> renamings = latest.renamedIds().issues(files);
    // The edition before a renaming stays whole, so the next whole one has had the same.
    Catalogue.Kept earlier = Objects.requireNonNull(next.whole().ceilingEntry(since)).getValue();
    renamings.removeAll(PublishedEntities.open(files, earlier).renamedIds().issues(files));
    Map<String, Long> sources = new TreeMap<>();
    Map<ByteSlice, LastingId> left = new HashMap<>();
    Runnable settle =
        () -> {
          latest.dropKept(left, renamings);
          left.keySet().forEach(id -> add(sources, id.toString()));
          left.clear();
        };
    PublishedChanges.between(files, next, since, until)
        .forEach(
            files,
            HashSpan.ALL,
            change -> {
              if (change.before() != null && change.entityDiffers()) {
                left.put(ByteSlice.of(change.id().toArray()), change.before());
                if (left.size() == FOLLOWED_AT_ONCE) {
                  settle.run();
                }
              }
            });
    settle.run();
    return sources;
  }

  private static void add(Map<String, Long> sources, String id) {
    sources.merge(id.substring(0, Math.max(0, id.indexOf(':'))), 1L, Long::sum);
    // Ids without a source may have colons too.
    if (sources.size() > 100_000) {
      long all = sum(sources);
      sources.clear();
      sources.put("", all);
    }
  }

  private static long sum(Map<String, Long> sources) {
    return sources.values().stream().mapToLong(Long::longValue).sum();
  }

  private Failure refusal(
      long churn, PublicationInfo base, boolean isLast, Map<String, Long> sources) {
    String most =
        sources.entrySet().stream()
            .filter(source -> source.getValue() > 0)
            .sorted(Comparator.comparingLong(source -> -source.getValue()))
            .limit(SOURCES_NAMED)
            .map(
                source ->
                    String.format(
                        Locale.ROOT,
                        "%s (%,d)",
                        source.getKey().isEmpty() ? "no source" : source.getKey(),
                        source.getValue()))
            .collect(Collectors.joining(", "));
    return Failure.badInput(
        String.format(
            Locale.ROOT,
            "%,d of the %,d %s would leave or change their entity id, which is more than %s%%."
                + " Most are from %s. Nothing was published; if this is right, give --max-churn %d",
            churn,
            base.records(),
            isLast ? "published records" : "records of publication " + base.number(),
            percent.stripTrailingZeros().toPlainString(),
            most,
            Math.ceilDiv(100 * churn, base.records())));
  }
}
