package org.evenmatch.catalogue;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A data set's publications at one moment. It is a small value, and each change gives a new one.
 * Whoever stores it must replace it atomically, and keep its {@link #files}.
 *
 * <p>A publication has a table of records and a table of entities. Each table is a large
 * <i>base</i> under a small <i>overlay</i> of later changes, so a night stores little more than
 * what changed. One log entry replaces the data set's list of publications, unless another change
 * got in first. A look-up first asks the leader whether any catalogue has changed, and so never
 * gives an old answer.
 *
 * @param lastNumber the highest number that was given out, also if all publications are dropped
 * @param publications those that are not trimmed, oldest first
 * @param editions that of the latest publication, and then that of the one before, if it is kept
 */
public record Catalogue(
    String dataset, long lastNumber, List<PublicationInfo> publications, List<Kept> editions) {
  /** The percentage of the published records that may leave or move, unless the user says more. */
  public static final double MAX_CHURN = 5;

  /** So many may always leave or move. */
  private static final long FREE_CHURN = 1_000;

  private static final int SOURCES_NAMED = 5;

  /**
   * An edition that can be read. Its job's snapshot is kept with its file.
   *
   * @param withdrawals those of the later editions that were reverted to this one
   */
  public record Kept(PublishedJob job, FileRef file, List<FileRef> withdrawals) {}

  public static Catalogue empty(String dataset) {
    return new Catalogue(dataset, 0, List.of(), List.of());
  }

  public boolean hasPublications() {
    return !publications.isEmpty();
  }

  /** Throws NOT_FOUND before the first publication. */
  public PublicationInfo latest() {
    if (!hasPublications()) {
      throw Failure.notFound(dataset + " has no publication; publish one of its jobs first");
    }
    return publications.getLast();
  }

  /** Throws NOT_FOUND for an unknown or trimmed publication. */
  public PublicationInfo get(long number) {
    return publications.get(indexOf(number));
  }

  int indexOf(long number) {
    long last = latest().number();
    return IntStream.range(0, publications.size())
        .filter(at -> publications.get(at).number() == number)
        .findAny()
        .orElseThrow(
            () ->
                Failure.notFound(
                    "%s has no publication %d: the oldest that is kept is %d, and the latest is %d"
                        .formatted(dataset, number, publications.getFirst().number(), last)));
  }

  /** The edition of the latest publication, or of the one before. */
  public Kept edition(long number) {
    int age = publications.size() - 1 - indexOf(number);
    if (age >= editions.size()) {
      throw Failure.notFound(
          "only the latest two publications of %s can be read, and %d is older; read the latest"
              .formatted(dataset, number));
    }
    return editions.get(age);
  }

  /** Its {@link CatalogueFile}s, each once. */
  public List<FileRef> files() {
    Stream<FileRef> ofEditions =
        editions.stream()
            .flatMap(kept -> Stream.concat(Stream.of(kept.file()), kept.withdrawals().stream()));
    return Stream.concat(ofEditions, publications.stream().map(PublicationInfo::changes))
        .distinct()
        .toList();
  }

  /** The same publications, of which the next gets a number above this one. */
  public Catalogue skipping(long number) {
    return new Catalogue(dataset, Math.max(number, lastNumber), publications, editions);
  }

  /**
   * Whether a job is that of the latest publication. Throws BAD_INPUT if it is older than that job,
   * and had other records or rules.
   *
   * @param sameRules whether an edition's job had the same job file and overrides as this one
   */
  public boolean hasPublished(PublishedJob job, Predicate<Kept> sameRules) {
    if (!hasPublications()) {
      return false;
    }
    PublishedJob published = editions.getFirst().job();
    if (job.position() < published.lastChange()) {
      throw Failure.badInput(
          ("%s lacks a load, delete or undo that %s, the job of publication %d, saw; run a new job,"
                  + " or use revert to go back")
              .formatted(job.id(), published.id(), latest().number()));
    }
    if (job.startedBefore(published)
        && !(job.revisions().equals(published.revisions())
            && sameRules.test(editions.getFirst()))) {
      throw Failure.badInput(
          ("%s started before %s, which has been published, and had other overrides or rules; run"
                  + " a new job, or use revert to go back")
              .formatted(job.id(), published.latestId()));
    }
    return job.id().equals(published.id());
  }

  /**
   * Throws BAD_INPUT if someone has gone back since a publication was the latest. Whoever set out
   * to publish before that did not know of it.
   *
   * @param seen zero if there was none
   */
  public void requireNoneTakenBackSince(long seen) {
    if ((seen != 0 && publications.stream().noneMatch(each -> each.number() == seen))
        || publications.stream().anyMatch(each -> each.number() > seen && each.reverts() != null)) {
      throw Failure.badInput(
          ("publications of %s were reverted or removed while this one was under way. Nothing was"
                  + " published; look at `evenmatch publications %s`, and publish again if it is right")
              .formatted(dataset, dataset));
    }
  }

  private void requireRevertOf(@Nullable Long named, @Nullable Long seen) {
    PublicationInfo latest = latest();
    long meant = named != null ? named : seen != null ? seen : latest.number();
    if (meant != latest.number()) {
      throw Failure.badInput(
          "only the latest publication of %s can be reverted, and that is not %d but %d%s"
              .formatted(
                  dataset,
                  meant,
                  latest.number(),
                  latest.reverts() == null ? "" : ", which took back " + latest.reverts()));
    }
    if (named == null && latest.reverts() != null) {
      throw Failure.badInput(
          "publication %1$d has taken back %2$d already; to publish %2$d again, give revert the number %1$d"
              .formatted(latest.number(), latest.reverts()));
    }
  }

  /** Adds an edition that was prepared after the latest publication, unless it churns too much. */
  public Catalogue publish(
      PublishedJob job, PreparedEdition next, double maxChurn, long time, FileSource files) {
    PublicationInfo publication =
        new PublicationInfo(
            lastNumber + 1,
            time,
            job.id(),
            null,
            next.records(),
            next.entities(),
            next.counts(),
            next.changes(),
            false);
    Kept edition =
        new Kept(
            hasPublications() ? job.after(editions.getFirst().job()) : job,
            next.edition(),
            List.of());
    if (!hasPublications()) {
      return with(publication, List.of(edition));
    }
    checkChurn(publication, maxChurn, files);
    Kept before = editions.getFirst();
    List<FileRef> withdrawals =
        Stream.concat(before.withdrawals().stream(), Stream.of(next.withdrawals())).toList();
    return with(publication, List.of(edition, new Kept(before.job(), before.file(), withdrawals)));
  }

  /**
   * Publishes again what came before the latest publication. Throws BAD_INPUT unless that is the
   * one that the caller means to take back.
   *
   * @param named the one that the caller names, if any
   * @param seen the latest when the caller began, if that is known
   */
  public Catalogue revert(@Nullable Long named, @Nullable Long seen, long time) {
    requireRevertOf(named, seen);
    PublicationInfo latest = latest();
    if (editions.size() < 2) {
      throw Failure.badInput(
          "publication %d is the only one that %s has, so there is none to go back to"
              .formatted(latest.number(), dataset));
    }
    PublicationInfo before = publications.get(publications.size() - 2);
    return with(
        new PublicationInfo(
            lastNumber + 1,
            time,
            before.job(),
            latest.number(),
            before.records(),
            before.entities(),
            latest.counts().reversed(),
            latest.changes(),
            !latest.reversed()),
        editions.reversed());
  }

  /** Forgets the publications before one. Ids and successors stay as they are. */
  public Catalogue trimBefore(long number) {
    List<PublicationInfo> kept = publications.subList(indexOf(number), publications.size());
    return new Catalogue(dataset, lastNumber, kept, editions.stream().limit(kept.size()).toList());
  }

  /** For reading one of the latest two publications as if it were the latest. */
  public Catalogue upTo(long number) {
    return new Catalogue(
        dataset,
        lastNumber,
        publications.subList(0, indexOf(number) + 1),
        List.of(edition(number)));
  }

  /** Forgets all publications and lasting ids. Numbers go on from the last. */
  public Catalogue drop() {
    return new Catalogue(dataset, Math.max(lastNumber, latest().number()), List.of(), List.of());
  }

  /** Throws BAD_INPUT unless a number can be the limit of churn. */
  public static void checkMaxChurn(double percent) {
    if (!(percent >= 0 && percent <= 100)) {
      throw Failure.badInput("--max-churn is a percentage from 0 to 100");
    }
  }

  private Catalogue with(PublicationInfo next, List<Kept> kept) {
    return new Catalogue(
        dataset,
        next.number(),
        Stream.concat(publications.stream(), Stream.of(next)).toList(),
        kept);
  }

  private void checkChurn(PublicationInfo next, double maxChurn, FileSource files) {
    long churn = next.counts().churn();
    long published = latest().records();
    BigDecimal limit = BigDecimal.valueOf(maxChurn);
    long allowed = limit.multiply(BigDecimal.valueOf(published)).movePointLeft(2).longValue();
    if (churn <= Math.max(FREE_CHURN, allowed)) {
      return;
    }
    String most =
        next.sources(files).entrySet().stream()
            .filter(source -> source.getValue().churn() > 0)
            .sorted(Comparator.comparingLong(source -> -source.getValue().churn()))
            .limit(SOURCES_NAMED)
            .map(
                source ->
                    String.format(
                        Locale.ROOT,
                        "%s (%,d)",
                        source.getKey().isEmpty() ? "no source" : source.getKey(),
                        source.getValue().churn()))
            .collect(Collectors.joining(", "));
    throw Failure.badInput(
        String.format(
            Locale.ROOT,
            "%,d of the %,d published records would leave or change their entity id, which is more than %s%%."
                + " Most are from %s. Nothing was published; if this is right, give --max-churn %d",
            churn,
            published,
            limit.stripTrailingZeros().toPlainString(),
            most,
            Math.ceilDiv(100 * churn, published)));
  }
}
