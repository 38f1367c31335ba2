package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.match.StoredResult;
import org.evenmatch.match.layer.LayeredHistory;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.run.CountCompactions;
import org.evenmatch.record.Column;
import org.evenmatch.result.Gone;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PackedIds;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.PairScans;
import org.evenmatch.result.ResultFile;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Look-ups and checks of a result that has layers. */
class LayeredReadersTest {
  private static final int RECORDS = 200;

  private final MemoryFiles files = new MemoryFiles();
  private final FileWork.Runner runner = FileWork.Runner.here(files);
  @TempDir private Path scratch;

  @ParameterizedTest
  @EnumSource
  void recordsHaveAFullJobsPairsAndAnOutdatedMaskIsAFault(LayeredHistory.Model model) {
    LayeredHistory history = new LayeredHistory(files, scratch, 5, RECORDS, model);
    Random random = new Random(5);
    for (int night = 0; night < 3; night++) {
      Gone outdated = history.layered().gone();
      history.night(40);
      Manifest layered = history.layered();
      for (int count : new int[] {1, 1, 1, 30}) {
        List<String> ids = random.ints(count, 0, RECORDS).mapToObj(i -> "r" + i).toList();
        assertThat(pairs(open(history, layered), ids))
            .isEqualTo(pairs(open(history, history.full()), ids));
      }
      assertThat(faults(history, layered)).isEmpty();
      assertThat(faults(history, with(layered, outdated)))
          .anyMatch(fault -> fault.contains("histogram"));
    }
    history.reweigh(model);
    history.night(0);
    assertThat(faults(history, history.layered())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void recordsHaveAFullJobsPairsAfterTilesAreJoined(int smallBytes) {
    LayeredHistory.Model model = LayeredHistory.Model.WHOLE_WEIGHTS;
    LayeredHistory history = new LayeredHistory(files, scratch, 7, RECORDS, model);
    history.follow(smallBytes);
    for (int night = 1; night <= 24; night++) {
      if (night == 22) {
        assertThat(history.layered().layers())
            .flatMap(Manifest.Index::splits)
            .anyMatch(split -> split.runs().isEmpty() && split.tiles().length > 0);
        history.reweigh(model);
      }
      history.night(4);
      if (night == 21 || night == 24) {
        CommittedJob layered = open(history, history.layered());
        CommittedJob full = open(history, history.full());
        for (int record = 0; record < RECORDS; record += 3) {
          List<String> id = List.of("r" + record);
          assertThat(pairs(layered, id)).isEqualTo(pairs(full, id));
        }
        assertThat(faults(history, history.layered())).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFilteredReadOfAnyJobEqualsThatFilterOverAllPairs(int seed) {
    int records = 3 * RECORDS;
    LayeredHistory history =
        new LayeredHistory(files, scratch, seed, records, LayeredHistory.Model.NARROW);
    Random random = new Random(seed);
    IncrementalFlow.Parent parent = null;
    for (int night = 0; night < 3; night++) {
      MatchFlow full = new MatchFlow(history.job(), history.snapshot());
      Flow flow =
          parent == null
              ? full
              : new IncrementalFlow(full, parent, new IncrementalFlow.Limits(1, 9, 9));
      MatchResult result =
          (MatchResult) new LocalFlows(8 * seed, files).run(flow).commit().result();
      assertThat(result.origin().parent()).isEqualTo(parent == null ? null : "job");
      CommittedJob job =
          open(history, Manifest.read(files, result.manifest(), JobFile.parse(history.job())));
      List<String> all = allPairs(job, job.manifest());
      for (int count : new int[] {2, 20, 60}) {
        // Unknown ids spread the others over several groups.
        int spread = count == 60 ? 100 : 1;
        List<String> ids =
            random.ints((long) count * spread, 0, records * spread).mapToObj(i -> "r" + i).toList();
        double least = random.nextBoolean() ? Double.NEGATIVE_INFINITY : random.nextInt(-6, 3);
        assertThat(pairs(job, ids, least)).isEqualTo(filtered(all, Set.copyOf(ids), least));
      }
      parent = new IncrementalFlow.Parent("job", history.job(), result, history.snapshot());
      history.night(records / 4);
    }
  }

  @Test
  void verifyVouchesOnlyForTheCountsAndItsSample() {
    String yaml = "{dataset: d, blocking: [[v]]}";
    List<Row> rows = IntStream.range(0, 200).mapToObj(i -> new Row("r" + i, "k" + i / 2)).toList();
    Snapshot snapshot =
        new Snapshot(List.of(TestSnapshots.batch(files, scratch, "s", false, rows, 200)));
    MatchResult result =
        (MatchResult) new LocalFlows(1, files).run(new MatchFlow(yaml, snapshot)).commit().result();
    StoredResult stored = StoredResult.open(files, yaml, result);
    Manifest sound = stored.manifest();
    List<Manifest.Part> parts = new ArrayList<>(sound.parts());
    parts.set(0, withFirstPairTwice(sound.source(0)));
    Manifest doubled =
        new Manifest(
            sound.revisions(),
            parts,
            sound.layers(),
            sound.mask(),
            sound.outcomes(),
            sound.scores());
    CommittedJob job = open(stored, snapshot);
    assertThat(Verifier.verify(job, sound, List.of(), runner, runner).faults()).isEmpty();
    assertThat(Set.copyOf(allPairs(job, doubled))).hasSize(99).isSubsetOf(allPairs(job, sound));

    Verifier.Verdict verdict = Verifier.verify(job, doubled, List.of(), runner, runner);
    assertThat(verdict.pairs()).isEqualTo(100);
    assertThat(verdict.rescoredPairs()).isBetween(1, 99);
    assertThat(verdict.faults()).isEmpty();
  }

  /** A file of blocks of two, whose second block has the members of the first. */
  private Manifest.Part withFirstPairTwice(MaskedFile part) {
    ResultFile.Section section = ResultFile.read(files, part).sections().getFirst();
    Column ids = section.ids();
    int[] order = IntStream.range(0, ids.rows()).map(row -> row < 4 ? row % 2 : row).toArray();
    byte[] stored = files.read(part.file());
    ByteWriter out = new ByteWriter();
    out.writeByte(stored[0]);
    out.writeSized(section.packedIds(), 0, section.packedIds().length);
    int pages = out.size();
    out.truncate(1);
    byte[] packed = PackedIds.pack(ids.select(order, 0, order.length));
    out.writeSized(packed, 0, packed.length);
    out.write(stored, pages, stored.length - pages);
    return new Manifest.Part(files.save(out), part.pairs());
  }

  private List<String> allPairs(CommittedJob job, Manifest manifest) {
    List<String> all = new ArrayList<>();
    reader(job)
        .accept(
            PairScans.ofAll(manifest.sources(), Double.NEGATIVE_INFINITY),
            batch -> RandomCatalog.describe(batch, all));
    return all;
  }

  private static List<String> filtered(List<String> pairs, Set<String> ids, double least) {
    return pairs.stream()
        .filter(
            pair -> {
              String[] cells = pair.split(" ", -1);
              return (ids.contains(cells[0]) || ids.contains(cells[1]))
                  && Double.parseDouble(cells[2]) >= least;
            })
        .sorted()
        .toList();
  }

  private BiConsumer<Iterable<PairScan>, Consumer<PairBatch>> reader(CommittedJob job) {
    return (scans, found) ->
        PairScans.read(scans, 2, scan -> scan.run(files, job::outcomes), job.outcomes(), found);
  }

  private static Manifest with(Manifest old, Gone gone) {
    return new Manifest(
        old.revisions(),
        old.parts(),
        old.layers(),
        old.mask(),
        old.outcomes(),
        old.scores(),
        gone,
        null);
  }

  private List<String> faults(LayeredHistory history, Manifest manifest) {
    return Verifier.verify(open(history, manifest), manifest, List.of(), runner, runner).faults();
  }

  private List<String> pairs(CommittedJob job, List<String> ids) {
    return pairs(job, ids, Double.NEGATIVE_INFINITY);
  }

  private List<String> pairs(CommittedJob job, List<String> ids, double minScore) {
    List<String> pairs = new ArrayList<>();
    StoredPairs.read(
        job, runner, ids, minScore, reader(job), batch -> RandomCatalog.describe(batch, pairs));
    Collections.sort(pairs);
    return pairs;
  }

  private static CommittedJob open(LayeredHistory history, Manifest manifest) {
    String yaml = history.job();
    return open(
        new StoredResult(
            yaml, JobFile.parse(yaml), history.outcomes(), history.fullResult(), manifest, null, 0),
        history.snapshot());
  }

  private static CommittedJob open(StoredResult result, Snapshot snapshot) {
    Metadata leader =
        new Metadata() {
          @Override
          public <R> R submit(Command<R> command) {
            throw new AssertionError("reading changes nothing");
          }

          @Override
          public <R> R query(Query<R> query) {
            return query.answerType().cast(query instanceof CountCompactions ? 0L : snapshot);
          }
        };
    return new CommittedJob("job", result, new JobSnapshot(leader, "job"));
  }
}
