package org.evenmatch.catalogue.index;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.WordQuery;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexStagesTest {
  private final MemoryFiles files = new MemoryFiles();
  private long unindexed;

  @Test
  void wordsOfAnEarlierSpellingRuleNothingOutAndAreNotKept(@TempDir Path scratch) {
    Batch batch =
        TestSnapshots.batch(
            files, scratch, "s", false, List.of(new TestSnapshots.Row("s:1", "Tromsø")), 10);
    Segment segment = batch.segments().getFirst();
    byte[] noTerms = PostingsFile.encode(new LongArrayList());
    PostingsFile postings = new PostingsFile(files.save(noTerms, noTerms.length), 1);
    String asRelease7 = "words 1.1 " + RowReader.nameOf(segment);
    List<FileRef> earlier =
        new SearchIndex(List.of(new SearchIndex.Piece(postings, List.of(asRelease7), null)))
            .saveWith(List.of(), files)
            .files();
    assertThat(mayHave(earlier, segment, "tromso")).isTrue();

    Snapshot snapshot = new Snapshot(List.of(batch));
    Flow next =
        flow ->
            new Flow.Commit(
                "",
                IndexStages.after(
                        flow,
                        snapshot,
                        new IndexStages.Earlier(snapshot, earlier, null, null),
                        null)
                    .finish()
                    .files());
    List<FileRef> later = new LocalFlows(1, files).run(next).commit().keep();

    assertThat(later).doesNotContainAnyElementsOf(earlier);
    assertThat(mayHave(later, segment, "tromso")).isTrue();
    assertThat(mayHave(later, segment, "oslo")).isFalse();
  }

  @Test
  void aRoundLeavesItsWordsToAnUpdateThatALaterRoundAdopts(@TempDir Path scratch) {
    Snapshot none = new Snapshot(List.of());
    List<FileRef> first = run(flow -> IndexStages.update(flow, none, List.of())).files();
    List<TestSnapshots.Row> rows =
        IntStream.range(0, 100)
            .mapToObj(at -> new TestSnapshots.Row("s:" + at, "word" + at))
            .toList();
    Snapshot snapshot =
        new Snapshot(
            rows.stream()
                .map(row -> TestSnapshots.batch(files, scratch, "s", false, List.of(row), 1))
                .toList());
    Segment segment = snapshot.batches().getFirst().segments().getFirst();

    long stored = files.bytesStored();
    BuiltIndex left =
        run(
            flow ->
                IndexStages.after(
                    flow, snapshot, new IndexStages.Earlier(none, first, 0L, null), 100L));
    long covered = unindexed;
    assertThat(left.files()).isEqualTo(first);
    assertThat(files.bytesStored()).isEqualTo(stored);
    assertThat(IndexStages.isDue(covered, 100)).isTrue();
    assertThat(mayHave(left.files(), segment, "oslo")).isTrue();

    BuiltIndex made = run(flow -> IndexStages.update(flow, snapshot, first));
    IndexUpdate update = new IndexUpdate(first.getFirst(), covered, made.files(), made.shared());
    BuiltIndex adopted =
        run(
            flow ->
                IndexStages.after(
                    flow,
                    snapshot,
                    new IndexStages.Earlier(snapshot, first, covered + 7, update),
                    0L));
    assertThat(unindexed).isEqualTo(7);
    assertThat(mayHave(adopted.files(), segment, "word0")).isTrue();
    assertThat(mayHave(adopted.files(), segment, "oslo")).isFalse();

    // It was made of another index than this edition has.
    List<FileRef> other = run(flow -> IndexStages.update(flow, none, List.of())).files();
    assertThat(
            run(flow ->
                    IndexStages.after(
                        flow,
                        snapshot,
                        new IndexStages.Earlier(snapshot, other, covered, update),
                        0L))
                .files())
        .isEqualTo(other);
  }

  @Test
  void anEditionNamesShelvesInPlaceOfTheirFilesWhileMostAreNeeded() {
    List<SearchIndex.Piece> pieces =
        IntStream.range(0, 640)
            .mapToObj(
                at ->
                    new SearchIndex.Piece(
                        new PostingsFile(new FileRef("p" + at, 1, List.of()), 1),
                        List.of(
                            SearchIndex.unitOf(
                                new Segment(new FileRef("s" + at, 1, List.of()), 1, 1))),
                        null))
            .toList();
    BuiltIndex whole = new SearchIndex(List.of()).saveWith(pieces, files);
    SearchIndex read = SearchIndex.read(files, whole.files());
    assertThat(whole.files()).hasSize(11);
    assertThat(whole.lists().values().stream().flatMap(List::stream))
        .containsExactlyElementsOf(read.files())
        .hasSize(640);

    BuiltIndex later = new SearchIndex(read.pieces().subList(60, 640)).saveWith(List.of(), files);
    assertThat(later.shared())
        .containsAll(read.files().subList(60, 64))
        .containsAll(whole.files().subList(2, 11))
        .hasSize(13);
    assertThat(later.lists()).isEmpty();
  }

  private BuiltIndex run(Function<FlowContext, IndexStages> start) {
    List<BuiltIndex> result = new ArrayList<>();
    Flow flow =
        context -> {
          IndexStages stages = start.apply(context);
          unindexed = stages.unindexed();
          BuiltIndex built = stages.finish();
          List<FileRef> own =
              built.files().stream().filter(file -> !built.shared().contains(file)).toList();
          result.add(built);
          return new Flow.Commit("", own, built.lists());
        };
    var _ = new LocalFlows(1, files).run(flow);
    return result.getLast();
  }

  private boolean mayHave(List<FileRef> index, Segment segment, String word) {
    return SearchIndex.read(files, index)
        .segmentsWithAll(
            WordTerms.clausesOf("v", WordQuery.of("v", word)), FileWork.Runner.here(files))
        .test(segment);
  }
}
