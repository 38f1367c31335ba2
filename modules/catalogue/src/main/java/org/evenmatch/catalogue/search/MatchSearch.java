package org.evenmatch.catalogue.search;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** The pairs that the published job would find between new records and the published ones. */
public final class MatchSearch {

  /** The new records are held as read, as chosen, and as normalized in slices and whole. */
  private static final int COPIES_OF_RECORDS = 4;

  private static final int BYTES_PER_KEY = 160;

  /** All warnings share one header of the answer. */
  private static final int MOST_ON_HEADINGS = 2;

  private final PartnerSource partners;
  private final double minScore;
  private final WorkingMemory memory;
  private final List<String> names;
  private final NewRecordScorer scorer;
  private final List<Headings> headings = new ArrayList<>();
  private final SharedNumbers numbers = new SharedNumbers();
  private final Set<String> warnings = new LinkedHashSet<>();

  /** Checks and prepares the new records. */
  private MatchSearch(
      MatchTarget target, NewRecords records, double minScore, WorkingMemory memory) {
    partners = target.partners;
    this.minScore = minScore;
    this.memory = memory;
    names = records.names();
    JobSpec job = target.tools.job();
    Set<String> fields = target.rules.fields();
    List<RecordChunk> chunks = new ArrayList<>();
    for (NewRecords.InputFile file : records.files()) {
      Headings ofFile = new Headings(file, target.tools.loadedFields(), fields);
      ofFile.requireNoSlip();
      headings.add(ofFile);
      for (RecordChunk chunk : file.chunks()) {
        chunks.add(ofFile.areBrief() ? BriefRecords.complete(chunk) : chunk);
        numbers.add(chunk, ofFile.areBrief());
      }
    }
    scorer = new NewRecordScorer(target.tools, chunks, names, target.rules.sources());
    memory.add((long) BYTES_PER_KEY * scorer.blocks().size());

    BitSet able = scorer.canReach(minScore);
    requireOtherCause((first, end) -> able.get(first, end).isEmpty());
    if (scorer.undated() > 0) {
      warnings.add(job.undatedWarning(scorer.undated(), names.size()));
    }
    headings.stream()
        .flatMap(Headings::warnings)
        .distinct()
        .limit(MOST_ON_HEADINGS)
        .forEach(warnings::add);
    warnOf(
        IntStream.range(0, names.size()).filter(record -> !able.get(record)),
        "have too few values for any match");
  }

  /**
   * Writes the matches in the order of the new records, and the best of each first. Any refusal or
   * warning comes before the first byte. The stream stays open.
   *
   * @param minScore null for the job's threshold
   * @param warning hears at most one text
   */
  public static void write(
      MatchTarget target,
      NewRecords records,
      @Nullable Double minScore,
      TableFormat format,
      OutputStream out,
      Consumer<String> warning) {
    try (WorkingMemory memory = new WorkingMemory("matching so many records at once")) {
      memory.add(COPIES_OF_RECORDS * records.bytes());
      double least = Objects.requireNonNullElse(minScore, target.tools.job().threshold());
      MatchSearch search = new MatchSearch(target, records, least, memory);
      FoundMatches matches = search.matches();
      matches.findEntities(target.entities, target.holders);
      if (!search.warnings.isEmpty()) {
        warning.accept(String.join(" ", search.warnings));
      }
      matches.write(
          search.names, format.open(List.of("id", "match_id", "entity_id"), "score", out));
    }
  }

  private FoundMatches matches() {
    FoundMatches found = new FoundMatches(scorer, numbers, minScore, memory);
    if (!scorer.blocks().isEmpty()) {
      partners.find(scorer, numbers.watched(), minScore, memory, found);
    }
    BitSet matched = found.matched();
    BitSet sharingNumbers = found.onlySharingNumbers();
    requireOtherCause(
        (first, end) ->
            matched.get(first, end).isEmpty() && !sharingNumbers.get(first, end).isEmpty());
    warnOf(
        sharingNumbers.stream(),
        "have no match, but share a standard number with a record that a lower --min-score shows");
    return found;
  }

  /** Checks each file for whose range of records an empty answer would mislead. */
  private void requireOtherCause(BiPredicate<Integer, Integer> misleads) {
    int first = 0;
    for (Headings ofFile : headings) {
      if (misleads.test(first, first + ofFile.records())) {
        ofFile.requireOtherCause();
      }
      first += ofFile.records();
    }
  }

  private void warnOf(IntStream records, String what) {
    List<String> named = records.mapToObj(names::get).toList();
    if (!named.isEmpty()) {
      warnings.add(
          String.format(
              Locale.ROOT,
              "%,d of %,d records %s: %s.",
              named.size(),
              names.size(),
              what,
              Headings.list(named)));
    }
  }
}
