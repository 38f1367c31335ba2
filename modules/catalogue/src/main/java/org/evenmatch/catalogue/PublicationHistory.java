package org.evenmatch.catalogue;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * Reads all publications of a catalogue, recent or archived. It opens the archive only if it must.
 * See journal/a-history-of-seconds.md.
 */
public final class PublicationHistory {
  private static final int READ_BYTES = 64 << 10;
  private static final int READS_AT_ONCE = 8;

  private final Catalogue catalogue;
  private final FileSource files;
  private volatile @Nullable List<CatalogueFile.Volume> volumes;

  PublicationHistory(Catalogue catalogue, FileSource files) {
    this.catalogue = catalogue;
    this.files = files;
  }

  public List<CatalogueFile.Volume> volumes() {
    List<CatalogueFile.Volume> read = volumes;
    if (read == null) {
      read =
          catalogue.archive().volumes().stream()
              .map(file -> CatalogueFile.read(files, file, CatalogueFile.Volume.class))
              .toList();
      volumes = read;
    }
    return read;
  }

  /** Oldest first. The first may begin with publications that are trimmed. */
  public List<HistorySegment> segments() {
    return volumes().stream().flatMap(volume -> volume.segments().stream()).toList();
  }

  /** Throws NOT_FOUND for an unknown or trimmed publication. */
  public PublicationInfo get(long number) {
    return from(number)
        .findFirst()
        .filter(found -> found.number() == number)
        .orElseThrow(() -> catalogue.unknown(number));
  }

  /** Those from a number on, oldest first. They are read as the stream is. */
  public Stream<PublicationInfo> from(long number) {
    return Stream.concat(
        archived(number).map(HistorySegment.Entry::info),
        catalogue.publications().stream().filter(each -> each.number() >= number));
  }

  /** The one that was the latest at a time, or the oldest if none was. */
  public PublicationInfo latestAt(long time) {
    PublicationInfo found = get(catalogue.oldest());
    for (long last = catalogue.latest().number(); found.time() <= time && found.number() < last; ) {
      long middle = (found.number() + last + 1) / 2;
      PublicationInfo probe = from(middle).findFirst().orElseThrow();
      if (probe.time() <= time) {
        found = probe;
      } else {
        last = middle - 1;
      }
    }
    return found;
  }

  /** Its number. The oldest's entry may name all sources, so it is read only if it must be. */
  public long numberAt(long time) {
    List<HistorySegment> archived = segments();
    return !archived.isEmpty() && archived.getFirst().time() > time
        ? catalogue.oldest()
        : latestAt(time).number();
  }

  /** What a publication changed for each source, by name. The empty name stands for no source. */
  public SortedMap<String, ChangeCounts> sources(PublicationInfo publication) {
    return publication.changes() == null
        ? new TreeMap<>(entry(publication.number()).sources())
        : publication.sources(files);
  }

  /** Whether a source has come or gone, also in trimmed publications, or has changed lately. */
  public boolean hasHad(String source) {
    return catalogue.publications().reversed().stream()
            .anyMatch(each -> sources(each).containsKey(source))
        || catalogue.changeTimes(files).sourcesFrom().containsKey(source)
        || volumes().stream().anyMatch(volume -> volume.shrunk().contains(source));
  }

  /** That of a publication before the latest, or null if the next one did not store it. */
  public @Nullable TableShape shapeOf(long number) {
    if (get(number).changes() == null) {
      return entry(number).shape();
    }
    PublicationInfo next = from(number + 1).findFirst().orElseThrow();
    CatalogueFile.Shapes shapes = next.readChanges(files).shapes();
    return shapes == null ? null : next.reversed() ? shapes.after() : shapes.before();
  }

  /** The changes of the publications from one number to another, in the order of time. */
  public List<PublishedChanges.Step> steps(long first, long last) {
    List<PublicationInfo> recent =
        catalogue.publications().stream().filter(each -> each.changes() != null).toList();
    List<PublishedChanges.Step> steps = new ArrayList<>();
    if (first <= last && (recent.isEmpty() || first < recent.getFirst().number())) {
      overlapping(first, last)
          .forEach(segment -> steps.add(PublishedChanges.Step.of(segment, first, last)));
    }
    steps.addAll(
        Parallel.map(
            recent.stream()
                .filter(each -> first <= each.number() && each.number() <= last)
                .toList(),
            READS_AT_ONCE,
            each -> PublishedChanges.Step.of(files, each)));
    return steps;
  }

  public List<HistorySegment> overlapping(long first, long last) {
    return segments().stream()
        .filter(each -> each.first() <= last && each.last() >= first)
        .toList();
  }

  /** That of an archived publication. */
  public HistorySegment.Entry entry(long number) {
    return entries(number, number).findFirst().orElseThrow(() -> catalogue.unknown(number));
  }

  private Stream<HistorySegment.Entry> archived(long number) {
    return catalogue.hasPublications()
        ? entries(
            Math.max(number, catalogue.oldest()), catalogue.publications().getFirst().number() - 1)
        : Stream.of();
  }

  private Stream<HistorySegment.Entry> entries(long first, long last) {
    if (first > last) {
      return Stream.of();
    }
    List<SortedTable> tables =
        overlapping(first, last).stream().map(HistorySegment::entries).toList();
    return tables.isEmpty()
        ? Stream.of()
        : SortedTable.concat(tables, tables.getFirst().format())
            .read(files, new HashSpan(first, last), READ_BYTES)
            .stream()
            .map(HistorySegment.Entry::of);
  }
}
