package org.evenmatch.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A data set's publications at one moment. It is a small value, and each change gives a new one.
 * Whoever stores it must replace it atomically, and keep its {@link #files}.
 *
 * <p>A publication has a table of records and a table of entities. Each table is a large
 * <i>base</i> under a few small <i>layers</i> of later changes, so it stores little more than what
 * changed. One log entry replaces the data set's list of publications, unless another change got in
 * first. A look-up first asks the leader whether any catalogue has changed, and so never gives an
 * old answer.
 *
 * @param lastNumber the highest number that was given out, also if all publications are dropped
 * @param publications the recent ones, oldest first. {@link #history} has all.
 * @param editions that of the latest publication, and then those of the ones before it, as far as
 *     they are kept
 * @param hiddenBefore the publications before this number are trimmed, and stay only for the {@link
 *     ChurnGuard}. Users get the {@link #visible} ones.
 */
public record Catalogue(
    String dataset,
    long lastNumber,
    List<PublicationInfo> publications,
    List<Kept> editions,
    Archive archive,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long hiddenBefore) {
  /** The percentage of the published records that may leave or move, unless the user says more. */
  public static final double MAX_CHURN = 5;

  /** The records of a publication are kept for so long after the next one. */
  public static final long DAY_MILLIS = 86_400_000;

  /** MARC's 005 counts tenths of a second, and must tell two publications apart. */
  public static final long LEAST_MILLIS_APART = 100;

  /**
   * An edition that can be read. A snapshot is kept with its file.
   *
   * @param withdrawals those of the later editions that were reverted to this one
   * @param times null as formats before 8 stored it, but never in a catalogue
   * @param earlier if it was made from a later edition, the {@link CatalogueFile.Overlay} that
   *     turns that one's snapshot into its own
   */
  public record Kept(
      PublishedJob job,
      FileRef file,
      List<FileRef> withdrawals,
      ChangeTimes.@Nullable Stored times,
      @Nullable FileRef earlier) {
    public Kept(
        PublishedJob job,
        FileRef file,
        List<FileRef> withdrawals,
        ChangeTimes.@Nullable Stored times) {
      this(job, file, withdrawals, times, null);
    }

    public Kept with(ChangeTimes.@Nullable Stored other) {
      return new Kept(job, file, withdrawals, other, earlier);
    }

    /** The same with one more {@link CatalogueFile.Withdrawals}. */
    public Kept under(FileRef layer) {
      List<FileRef> layers = Stream.concat(withdrawals.stream(), Stream.of(layer)).toList();
      return new Kept(job, file, layers, times, earlier);
    }

    /** Its records, given those that are kept with its file. */
    public Snapshot snapshot(FileSource files, Snapshot pinned) {
      if (earlier == null) {
        return pinned;
      }
      List<Batch> over = CatalogueFile.read(files, earlier, CatalogueFile.Overlay.class).batches();
      return new Snapshot(Stream.concat(pinned.batches().stream(), over.stream()).toList());
    }

    /**
     * Whether a release before format 8 published it. Those merged differently, so every entity
     * counts as changed by the next publication. A revert to such an edition has times of its own.
     */
    public boolean isOfEarlierFormat(FileSource files) {
      return timesFile() == null && PublishedEntities.open(files, this).shape() == null;
    }

    private @Nullable FileRef timesFile() {
      return times == null ? null : times.file();
    }

    private Stream<FileRef> files() {
      return Stream.concat(Stream.of(file, timesFile(), earlier), withdrawals.stream());
    }
  }

  /** A publication that stored no times counts as a change of every entity. */
  public Catalogue {
    List<Kept> timed = new ArrayList<>();
    for (Kept kept : editions) {
      long time = publications.get(publications.size() - 1 - timed.size()).time();
      timed.add(kept.times() == null ? kept.with(new ChangeTimes.Stored(null, time)) : kept);
    }
    editions = List.copyOf(timed);
    List<PublicationInfo> summed = new ArrayList<>();
    publications.forEach(
        each -> summed.add(each.after(summed.isEmpty() ? null : summed.getLast())));
    publications = List.copyOf(summed);
    // Formats before 8 have none.
    archive = Objects.requireNonNullElse(archive, Archive.NONE);
  }

  public Catalogue(
      String dataset,
      long lastNumber,
      List<PublicationInfo> publications,
      List<Kept> editions,
      Archive archive) {
    this(dataset, lastNumber, publications, editions, archive, null);
  }

  public static Catalogue empty(String dataset) {
    return new Catalogue(dataset, 0, List.of(), List.of(), Archive.NONE);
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

  public PublicationHistory history(FileSource files) {
    return new PublicationHistory(this, files);
  }

  /** The number of the oldest publication that is kept. Throws NOT_FOUND if there is none. */
  public long oldest() {
    var _ = latest();
    return archive.volumes().isEmpty() ? publications.getFirst().number() : archive.oldest();
  }

  Failure unknown(long number) {
    return Failure.notFound(
        "%s has no publication %d: the oldest that is kept is %d, and the latest is %d"
            .formatted(dataset, number, oldest(), latest().number()));
  }

  /** The editions that are kept whole, by their publications' numbers. */
  public NavigableMap<Long, Kept> whole() {
    NavigableMap<Long, Kept> all = new TreeMap<>();
    archive.anchors().forEach(anchor -> all.put(anchor.number(), anchor.edition()));
    for (int age = 0; age < editions.size(); age++) {
      all.put(publications.get(publications.size() - 1 - age).number(), editions.get(age));
    }
    return all;
  }

  /** The edition of a publication. Throws NOT_FOUND unless it is kept whole. */
  public Kept edition(long number) {
    Kept kept = number == latest().number() ? editions.getFirst() : whole().get(number);
    if (kept == null) {
      throw tooOld(number);
    }
    return kept;
  }

  /**
   * The number of the edition from which a publication's records are read: its own, or a later one.
   * Throws NOT_FOUND if they are no longer kept.
   */
  public long originOf(long number) {
    Long origin = whole().ceilingKey(number);
    boolean archived = number >= archive.rewindFrom() && number < publications.getFirst().number();
    if (origin == null || (origin != number && !archived)) {
      throw tooOld(number);
    }
    return origin;
  }

  private Failure tooOld(long number) {
    return Failure.notFound(
        "%s keeps the records of only its recent publications, and %d is older"
            .formatted(dataset, number));
  }

  /** Its {@link CatalogueFile}s, each once. The latest edition's comes first. */
  public List<FileRef> files() {
    return Stream.of(
            whole().reversed().values().stream().flatMap(Kept::files),
            publications.stream().map(PublicationInfo::changes),
            archive.volumes().stream())
        .flatMap(files -> files)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** The same publications, of which the next gets a number above this one. */
  public Catalogue skipping(long number) {
    return new Catalogue(
        dataset, Math.max(number, lastNumber), publications, editions, archive, hiddenBefore);
  }

  /** Adds an edition that was prepared after the latest publication, unless it churns too much. */
  public Catalogue publish(
      PublishedJob job, PreparedEdition next, double maxChurn, long time, FileSource files) {
    PublicationInfo publication =
        new PublicationInfo(
            lastNumber + 1,
            timeOfNext(time),
            job.id(),
            null,
            next.records(),
            next.entities(),
            next.counts(),
            next.changes(),
            false,
            null);
    Kept edition =
        new Kept(
            hasPublications() ? job.after(editions.getFirst().job()) : job,
            next.edition(),
            List.of(),
            new ChangeTimes.Stored(next.times(), publication.time()));
    List<Kept> kept = new ArrayList<>(editions);
    if (hasPublications()) {
      kept.set(0, kept.getFirst().under(next.withdrawals()));
    }
    Catalogue after = with(publication, edition, kept);
    new ChurnGuard(maxChurn).check(after, null, files);
    return after;
  }

  /** The same, but its latest publication, which is not readable yet, gets a later time. */
  public Catalogue at(long time) {
    PublicationInfo last = latest();
    List<PublicationInfo> timed = new ArrayList<>(publications);
    List<Kept> kept = new ArrayList<>(editions);
    long later = Math.max(time, last.time());
    timed.set(timed.size() - 1, last.at(later));
    kept.set(0, kept.getFirst().with(new ChangeTimes.Stored(kept.getFirst().timesFile(), later)));
    return new Catalogue(dataset, lastNumber, timed, kept, archive, hiddenBefore);
  }

  /**
   * Publishes again what came before the latest publication. Throws BAD_INPUT unless that is the
   * one that the caller means to take back.
   *
   * @param named the one that the caller names, if any
   * @param seen the latest when the caller began, if that is known
   */
  public Catalogue revert(@Nullable Long named, @Nullable Long seen, long time) {
    new PublishingRules(this).requireRevertOf(named, seen);
    PublicationInfo latest = latest();
    PublicationInfo before = publications.get(publications.size() - 2);
    // It changes the same entities as the publication that it takes back.
    ChangeTimes.Stored times =
        new ChangeTimes.Stored(editions.getFirst().timesFile(), timeOfNext(time));
    return with(
        new PublicationInfo(
            lastNumber + 1,
            times.time(),
            before.job(),
            latest.number(),
            before.records(),
            before.entities(),
            latest.counts().reversed(),
            latest.changes(),
            !latest.reversed(),
            null),
        editions.get(1).with(times),
        editions);
  }

  /** Publishes an earlier publication's state again, as it was prepared after the latest. */
  public Catalogue revertTo(PublicationInfo earlier, PreparedRevert next, long time) {
    ChangeTimes.Stored times = new ChangeTimes.Stored(next.times(), timeOfNext(time));
    return with(
        new PublicationInfo(
            lastNumber + 1,
            times.time(),
            earlier.job(),
            latest().number(),
            earlier.records(),
            earlier.entities(),
            next.counts(),
            next.changes(),
            false,
            null),
        next.edition().with(times),
        withLayer(next.withdrawals()).editions);
  }

  /** Times only rise, whatever the nodes' clocks say. */
  private long timeOfNext(long now) {
    return hasPublications() ? Math.max(now, latest().time() + LEAST_MILLIS_APART) : now;
  }

  /** When each entity of the latest publication last changed. */
  public ChangeTimes changeTimes(FileSource files) {
    return Objects.requireNonNull(edition(latest().number()).times()).open(files);
  }

  /** The same publications, with one more {@link CatalogueFile.Withdrawals} over the latest. */
  public Catalogue withLayer(FileRef layer) {
    List<Kept> kept = new ArrayList<>(editions);
    kept.set(0, kept.getFirst().under(layer));
    return new Catalogue(dataset, lastNumber, publications, kept, archive, hiddenBefore);
  }

  /** Forgets the publications before one. Ids and successors stay as they are. */
  public Catalogue trimBefore(long number, FileSource files) {
    if (number != oldest()) {
      var _ = history(files).get(number);
    }
    return from(number);
  }

  /** The same for users, while the churn guard can still count from an earlier publication. */
  public Catalogue hideBefore(long number, FileSource files) {
    var _ = visible().trimBefore(number, files);
    return number == oldest()
        ? this
        : new Catalogue(dataset, lastNumber, publications, editions, archive, number);
  }

  /** Without the hidden publications. */
  public Catalogue visible() {
    return hiddenBefore == null ? this : from(hiddenBefore);
  }

  /** Forgets the hidden publications before one. */
  public Catalogue freeBefore(long number) {
    return hiddenBefore == null || number <= oldest() ? this : from(Math.min(number, hiddenBefore));
  }

  private Catalogue from(long number) {
    List<PublicationInfo> kept =
        publications.stream().filter(each -> each.number() >= number).toList();
    return new Catalogue(
        dataset,
        lastNumber,
        kept,
        editions.stream().limit(kept.size()).toList(),
        kept.getFirst().number() == number && kept.getFirst().changes() != null
            ? Archive.NONE
            : archive.from(number, 0),
        hiddenBefore != null && hiddenBefore > number ? hiddenBefore : null);
  }

  /** Forgets the records of the publications before one, but not those of the latest two. */
  public Catalogue keepingRecordsFrom(long number) {
    long kept = Math.max(2, publications.stream().filter(each -> each.number() >= number).count());
    return new Catalogue(
        dataset,
        lastNumber,
        publications,
        editions.stream().limit(kept).toList(),
        archive.volumes().isEmpty() ? archive : archive.from(0, number),
        hiddenBefore);
  }

  /** Moves its oldest recent publications into the archive. Empty if the fold no longer fits. */
  public Optional<Catalogue> folded(Archive.Fold fold) {
    List<PublicationInfo> gone = publications.stream().limit(fold.numbers().size()).toList();
    if (!hasPublications()
        || !fold.before().equals(archive.volumes())
        || !gone.stream().map(PublicationInfo::number).toList().equals(fold.numbers())) {
      return Optional.empty();
    }
    NavigableMap<Long, Kept> whole = whole();
    List<Archive.Anchor> anchors = new ArrayList<>(archive.anchors());
    long rewindFrom = archive.rewindFrom();
    long lastRevert = archive.lastRevert();
    for (PublicationInfo each : gone) {
      Kept edition = whole.get(each.number());
      if (edition == null) {
        rewindFrom = Math.max(rewindFrom, each.number() + 1);
      } else if (fold.anchored().contains(each.number())) {
        anchors.add(new Archive.Anchor(each.number(), edition, null));
      } else if (fold.spare().contains(each.number())) {
        anchors.add(new Archive.Anchor(each.number(), edition, true));
      }
      lastRevert = each.reverts() == null ? lastRevert : each.number();
    }
    List<PublicationInfo> recent = publications.subList(gone.size(), publications.size());
    return Optional.of(
        new Catalogue(
            dataset,
            lastNumber,
            recent,
            editions.stream().limit(recent.size()).toList(),
            new Archive(oldest(), rewindFrom, lastRevert, fold.volumes(), anchors).from(0, 0),
            hiddenBefore));
  }

  /** For reading a publication with this edition as if it were the latest. */
  public Catalogue upTo(PublicationInfo last, Kept edition) {
    Stream<PublicationInfo> earlier =
        publications.stream().filter(each -> each.number() < last.number());
    return new Catalogue(
        dataset,
        lastNumber,
        Stream.concat(earlier, Stream.of(last)).toList(),
        List.of(edition),
        archive.withoutAnchors());
  }

  /** Forgets all publications and lasting ids. Numbers go on from the last. */
  public Catalogue drop() {
    return empty(dataset).skipping(Math.max(lastNumber, latest().number()));
  }

  private Catalogue with(PublicationInfo next, Kept edition, List<Kept> earlier) {
    return new Catalogue(
        dataset,
        next.number(),
        Stream.concat(publications.stream(), Stream.of(next)).toList(),
        Stream.concat(Stream.of(edition), earlier.stream()).toList(),
        archive,
        hiddenBefore);
  }
}
