package org.evenmatch.io;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.rename.RenamedSource;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.rename.RowNotes;
import org.evenmatch.dataset.rename.TextBuckets;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.marc.MarcOriginal;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;

/**
 * Finds the records that a dump has renumbered: a lacking record's id stands in the 035 of exactly
 * one new record.
 *
 * <p>Most 035s hold other systems' numbers, which may equal an id by chance. So a number that names
 * its owner counts only if that is the source or the lacking record's 003, or if the two records
 * have the same title. A new record that names several lacking ones continues the first.
 */
public final class FormerIds {
  private static final Pattern OWNED = Pattern.compile("\\(([^)]*+)\\)(.+)", Pattern.DOTALL);
  private static final String TITLE = "title";

  /**
   * A new record's claim to have had an id.
   *
   * @param rank among the record's claims
   * @param owner empty if the number names none
   */
  private record Claim(String oldId, String newId, int rank, String owner, String title) {
    static Claim of(List<String> texts) {
      return new Claim(
          texts.getFirst(),
          texts.get(1),
          Integer.parseInt(texts.get(2)),
          texts.get(3),
          texts.get(4));
    }

    List<String> texts() {
      return List.of(oldId, newId, Integer.toString(rank), owner, title);
    }
  }

  private final FileSource files;
  private final Batch dump;
  private final String source;

  private FormerIds(FileSource files, Batch dump) {
    this.files = files;
    this.dump = dump;
    source = Objects.requireNonNull(dump.source());
  }

  /**
   * The renaming that a dump implies. It reads only the new records, and those that they name.
   *
   * @param added the dump's rows whose ids are not live {@code before}
   */
  public static Renaming find(
      RenamedSource.Workspace workspace, Snapshot before, Batch dump, BitSet added) {
    FormerIds finder = new FormerIds(workspace.files(), dump);
    Renaming.Writer found = new Renaming.Writer(workspace.sink());
    try (RunSpool spool = new RunSpool(workspace.scratch())) {
      int count = Math.ceilDiv(added.cardinality(), RecordChunk.MAX_ROWS);
      TextBuckets byOld = new TextBuckets(spool, count);
      finder.readClaims(added, claim -> byOld.add(byOld.of(claim.oldId), claim.texts()));
      RowNotes lacking = new RowNotes(before, spool);
      for (int bucket = 0; bucket < byOld.count(); bucket++) {
        byOld.drain(bucket, claims -> finder.noteLacking(claims, before, lacking));
      }
      TextBuckets byNew = new TextBuckets(spool, count);
      lacking.drain(
          (_, segment, notes) ->
              finder
                  .soleClaims(segment, notes)
                  .forEach(claim -> byNew.add(byNew.of(claim.newId), claim.texts())));
      for (int bucket = 0; bucket < byNew.count(); bucket++) {
        Map<String, Claim> firsts = new HashMap<>();
        byNew.drain(
            bucket,
            rows ->
                rows.stream()
                    .map(Claim::of)
                    .forEach(claim -> firsts.merge(claim.newId, claim, FormerIds::first)));
        firsts.values().forEach(claim -> found.accept(claim.oldId, claim.newId));
      }
    }
    return found.finish(dump.source());
  }

  private void readClaims(BitSet added, Consumer<Claim> claims) {
    int[] starts = dump.segmentStarts();
    for (int i = 0; i < starts.length; i++) {
      Waits.checkInterrupt();
      Segment segment = dump.segments().get(i);
      BitSet rows = added.get(starts[i], starts[i] + segment.rows());
      if (!rows.isEmpty() && segment.originals() != null) {
        RecordChunk chunk = segment.read(files, Set.of(TITLE, FieldNames.ORIGINAL)::contains, rows);
        IntStream.range(0, chunk.rows()).forEach(row -> readClaims(chunk, row, claims));
      }
    }
  }

  private void readClaims(RecordChunk chunk, int row, Consumer<Claim> claims) {
    byte[] original = chunk.originals().get(row);
    if (original == null) {
      return;
    }
    List<WholeField.Subfield> numbers =
        MarcOriginal.read(original).fields().stream()
            .filter(field -> field.number() == 35)
            .flatMap(field -> field.subfields().stream())
            .sorted(Comparator.comparing(subfield -> subfield.code() != 'a'))
            .filter(subfield -> "az9".indexOf(subfield.code()) >= 0)
            .toList();
    String id = chunk.ids().text(row);
    String title = titleOf(chunk.field(TITLE), row);
    for (int rank = 0; rank < numbers.size(); rank++) {
      String number = Text.strip(numbers.get(rank).text());
      claims.accept(new Claim(source + ":" + number, id, rank, "", title));
      Matcher owned = OWNED.matcher(number);
      if (owned.matches()) {
        claims.accept(
            new Claim(
                source + ":" + Text.strip(owned.group(2)),
                id,
                rank,
                Text.strip(owned.group(1)),
                title));
      }
    }
  }

  private void noteLacking(List<List<String>> claims, Snapshot before, RowNotes lacking) {
    FileWork.Runner runner = FileWork.Runner.here(files);
    Map<String, RecordLookup.Place> live =
        RecordLookup.places(runner, before, claims.stream().map(List::getFirst).toList());
    live.keySet().retainAll(Set.copyOf(RecordLookup.lacking(runner, dump, live.keySet())));
    for (List<String> claim : claims) {
      RecordLookup.Place place = live.get(claim.getFirst());
      if (place != null) {
        lacking.add(place, claim);
      }
    }
  }

  /** The claims on a segment's records that are credible, and that no other record shares. */
  private Collection<Claim> soleClaims(Segment segment, RowNotes.Notes notes) {
    Column titles = segment.read(files, TITLE::equals).field(TITLE);
    Originals[] originals = {null};
    Map<Integer, Claim> sole = new HashMap<>();
    BitSet contested = new BitSet();
    notes.forEach(
        (texts, row) -> {
          Claim claim = Claim.of(texts);
          if (!claim.owner.isEmpty()
              && !claim.owner.equalsIgnoreCase(source)
              && (claim.title.isEmpty() || !claim.title.equals(titleOf(titles, row)))) {
            originals[0] =
                Objects.requireNonNullElseGet(
                    originals[0],
                    () -> segment.read(files, FieldNames.ORIGINAL::equals).originals());
            byte[] original = originals[0].get(row);
            if (original == null
                || !claim.owner.equalsIgnoreCase(
                    Text.strip(MarcOriginal.read(original).control("003")))) {
              return;
            }
          }
          if (!sole.getOrDefault(row, claim).newId.equals(claim.newId)) {
            contested.set(row);
          }
          sole.merge(row, claim, FormerIds::first);
        });
    sole.keySet().removeIf(contested::get);
    return sole.values();
  }

  private static Claim first(Claim one, Claim other) {
    return other.rank < one.rank ? other : one;
  }

  /**
   * 128 bits for the title's letters and digits, as a new system may punctuate otherwise. Empty
   * without any.
   */
  private static String titleOf(Column titles, int row) {
    int[] letters =
        String.join("", titles.texts(row))
            .codePoints()
            .filter(Character::isLetterOrDigit)
            .map(Character::toLowerCase)
            .toArray();
    byte[] utf8 = new String(letters, 0, letters.length).getBytes(StandardCharsets.UTF_8);
    return utf8.length == 0
        ? ""
        : HexFormat.of().formatHex(StrongHash.of(utf8, 0, utf8.length).toByteArray());
  }
}
