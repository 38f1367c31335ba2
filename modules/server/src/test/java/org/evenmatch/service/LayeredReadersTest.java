package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.match.StoredResult;
import org.evenmatch.match.layer.LayeredHistory;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.run.CountCompactions;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Mask;
import org.evenmatch.result.PairScans;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
      Mask outdated = history.layered().mask();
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

  private static Manifest with(Manifest old, Mask mask) {
    return new Manifest(
        old.revisions(), old.parts(), old.layers(), mask, old.outcomes(), old.scores());
  }

  private List<String> faults(LayeredHistory history, Manifest manifest) {
    return Verifier.verify(open(history, manifest), manifest, List.of(), runner, runner).faults();
  }

  private List<String> pairs(CommittedJob job, List<String> ids) {
    List<String> pairs = new ArrayList<>();
    StoredPairs.read(
        job,
        runner,
        ids,
        Double.NEGATIVE_INFINITY,
        (scans, found) ->
            PairScans.read(scans, 2, scan -> scan.run(files, job::outcomes), job.outcomes(), found),
        batch -> RandomCatalog.describe(batch, pairs));
    Collections.sort(pairs);
    return pairs;
  }

  private static CommittedJob open(LayeredHistory history, Manifest manifest) {
    String yaml = history.job();
    Metadata leader =
        new Metadata() {
          @Override
          public <R> R submit(Command<R> command) {
            throw new AssertionError("reading changes nothing");
          }

          @Override
          public <R> R query(Query<R> query) {
            return query
                .answerType()
                .cast(query instanceof CountCompactions ? 0L : history.snapshot());
          }
        };
    return new CommittedJob(
        "job",
        new StoredResult(
            yaml, JobFile.parse(yaml), history.outcomes(), history.fullResult(), manifest, null, 0),
        new JobSnapshot(leader, "job"));
  }
}
