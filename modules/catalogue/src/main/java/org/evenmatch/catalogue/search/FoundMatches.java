package org.evenmatch.catalogue.search;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.record.RecordChunk;

/** Collects the matches of one {@link MatchSearch}, and writes them. */
final class FoundMatches implements PartnerSource.Listener {
  private static final int MOST_MATCHES = 250_000;
  private static final int BYTES_PER_MATCH = 80;
  private static final int BYTES_PER_PARTNER = 192;
  private static final int LOOK_UPS_AT_ONCE = 1024;

  /** A published record, kept once for all its matches. */
  private static final class Partner {
    final String id;
    String entity = "";

    Partner(String id) {
      this.id = id;
    }
  }

  private record Match(int record, Partner partner, double score) {}

  private final NewRecordScorer scorer;
  private final SharedNumbers numbers;
  private final double minScore;
  private final WorkingMemory memory;
  private final Map<String, Partner> partners = new HashMap<>();

  /** A pair may be found in several blocks. */
  private final Set<Match> matches = new HashSet<>();

  private final BitSet matched = new BitSet();
  private final BitSet sharingNumbers = new BitSet();

  FoundMatches(
      NewRecordScorer scorer, SharedNumbers numbers, double minScore, WorkingMemory memory) {
    this.scorer = scorer;
    this.numbers = numbers;
    this.minScore = minScore;
    this.memory = memory;
  }

  @Override
  public void records(RecordChunk published) {
    SharedNumbers.Pairs numbered = numbers.with(published);
    scorer.score(
        published,
        (record, row, score) -> {
          if (score >= minScore) {
            match(record, published.ids().text(row), score);
          } else if (!sharingNumbers.get(record) && numbered.share(record, row)) {
            sharingNumbers.set(record);
          }
        });
  }

  @Override
  public void match(int record, String id, double score) {
    if (scorer.allowsPair(record, id)
        && matches.add(new Match(record, partners.computeIfAbsent(id, this::partner), score))) {
      if (matches.size() > MOST_MATCHES) {
        throw NewRecords.tooMuch(MOST_MATCHES, "pairs that reach the lowest score");
      }
      memory.add(BYTES_PER_MATCH);
      matched.set(record);
    }
  }

  private Partner partner(String id) {
    memory.add(BYTES_PER_PARTNER + id.length());
    return new Partner(id);
  }

  /** The new records that have a match. */
  BitSet matched() {
    return matched;
  }

  /** The rows of a table that have none, but share a number with a record that scores too low. */
  BitSet onlySharingNumbers() {
    sharingNumbers.andNot(matched);
    return sharingNumbers;
  }

  void findEntities(PublishedEntities entities, FileWork.Runner holders) {
    partners.values().stream()
        .gather(Gatherers.windowFixed(LOOK_UPS_AT_ONCE))
        .forEach(
            some -> {
              Map<String, LastingId> found =
                  entities.entitiesOf(holders, some.stream().map(it -> it.id).toList());
              some.forEach(it -> it.entity = PublishedRecords.required(it.id, found.get(it.id)));
            });
  }

  /** Writes them in the order of the new records, and the best of each first. */
  void write(List<String> names, RowWriter rows) {
    Comparator<Match> order =
        Comparator.comparingInt(Match::record)
            .thenComparingDouble(match -> -match.score())
            .thenComparing(match -> match.partner().id);
    for (Match match : matches.stream().sorted(order).toList()) {
      rows.text(names.get(match.record()));
      rows.text(match.partner().id);
      rows.text(match.partner().entity);
      rows.number(match.score());
      rows.endRow();
    }
    rows.finish();
  }
}
