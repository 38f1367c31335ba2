package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.function.IOConsumer;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class EngineCatalogueTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;

  /** No field is made of a 999, so only the original shows it. */
  private static final String RECORD =
      """
      <record xmlns="http://www.loc.gov/MARC21/slim"><leader>00000nam a2200000 a 4500</leader>
      <controlfield tag="001">1</controlfield>
      <datafield tag="245" ind1="0" ind2="0"><subfield code="a">Emma</subfield></datafield>
      <datafield tag="999" ind1=" " ind2=" "><subfield code="a">SHELF</subfield></datafield>
      </record>
      """;

  @TempDir private Path folder;

  @Test
  void aRepeatedRevertIsRefused() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = publishTwice(engine);
      catalogue.revert();

      assertThatThrownBy(catalogue::revert).hasMessageContaining("has taken back 2 already");
      assertThat(catalogue.entityOf("b:1")).isEmpty();
      assertThatThrownBy(() -> catalogue.revert(2)).hasMessageContaining("not 2 but 3");
      assertThat(catalogue.revert(3)).isEqualTo(4);
      assertThat(catalogue.entityOf("b:1")).isPresent();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPublicationThatWaitedDuringARevertIsRefused() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = publishTwice(engine);
      JobResult bad = engine.run(JOB);

      Future<?> late = whileOneWaits(engine, () -> catalogue.publish(bad), catalogue::revert);

      assertThatThrownBy(late::get).hasMessageContaining("were reverted");
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void progressMayReadTheEntitiesThatAnotherThreadWaitsFor() throws Exception {
    try (Engine engine = open()) {
      load(engine, "a", "top");
      load(engine, "b", "top");
      JobResult last = engine.run(JOB);
      Runnable read = () -> assertThat(last.largestEntities(1, 3)).hasSize(1);

      whileOneWaits(engine, read, read).get();
    }
  }

  /** Acts in a job's progress callback, once another thread's call waits for that job. */
  private static Future<?> whileOneWaits(Engine engine, Runnable call, Runnable action) {
    FutureTask<?> outcome = new FutureTask<>(call, true);
    Thread other = Thread.ofPlatform().daemon().unstarted(outcome);
    engine.runFull(
        JOB,
        (_, _) -> {
          if (other.getState() == Thread.State.NEW) {
            other.start();
            while (other.isAlive() && !waitsForThisThread(other)) {
              Thread.onSpinWait();
            }
            action.run();
          }
        });
    return outcome;
  }

  private static boolean waitsForThisThread(Thread other) {
    ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(other.threadId());
    return info != null
        && info.getLockOwnerId() == Thread.currentThread().threadId()
        && info.getLockName().startsWith("org.evenmatch");
  }

  private EngineCatalogue publishTwice(Engine engine) throws IOException {
    for (String source : List.of("a", "b")) {
      load(engine, source, "top");
      engine.catalogue().publish(engine.run(JOB));
    }
    return engine.catalogue();
  }

  @Test
  void anIdOutlastsANewFirstRecordAndAChangedOriginalCountsAsAnEdit() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      load(engine, "b", "top");
      JobResult first = engine.run(JOB);
      assertThat(catalogue.publish(first)).isOne();
      String id = catalogue.entityOf("b:1").orElseThrow().id();

      load(engine, "a", "top");
      load(engine, "b", "bottom");
      assertThat(catalogue.publish(engine.run(JOB))).isEqualTo(2);
      assertThat(catalogue.entity(id))
          .contains(new EngineCatalogue.Entity(id, List.of("a:1", "b:1")));
      assertThat(catalogue.changeCounts(2))
          .isEqualTo(Map.of("a", new ChangeCounts(1, 0, 0, 0), "b", new ChangeCounts(0, 0, 1, 0)));
      assertThatThrownBy(() -> catalogue.publish(first)).hasMessageContaining("lacks a load");

      assertThat(catalogue.revert()).isEqualTo(3);
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      catalogue.writeChanges(2, null, TableFormat.CSV, out);
      catalogue.writePublished("b", TableFormat.CSV, out);
      assertThat(out.toString(StandardCharsets.UTF_8).lines())
          .containsExactly(
              "id,old_entity_id,new_entity_id", "a:1," + id + ",", "id,entity_id", "b:1," + id);
    }
  }

  @Test
  void mergesAndSearchesWhatIsPublishedAndNoLaterLoad() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      load(engine, "a", "top");
      load(engine, "b", "bottom");
      catalogue.publish(engine.run(JOB));
      String id = catalogue.entityOf("a:1").orElseThrow().id();
      load(engine, "c", "cellar");

      assertThat(
              text(
                  out ->
                      catalogue.writeMerged(
                          null, "b", List.of(), OutputFormat.named("marcxml"), out)))
          .contains(">" + id + "<", "\"003\">d<", "top", "bottom")
          .doesNotContain("cellar");
      assertThat(
              text(out ->
                      catalogue.find(List.of("title=EMMA"), null, "a:1", 9, TableFormat.CSV, out))
                  .lines()
                  .skip(1))
          .singleElement()
          .asString()
          .startsWith("b:1," + id);
      assertThat(
              text(
                  out ->
                      catalogue.match(
                          folder.resolve("record.xml"),
                          ReadOptions.DEFAULT,
                          null,
                          TableFormat.CSV,
                          out)))
          .matches("id,match_id,entity_id,score\n1,a:1," + id + ",5.*\n1,b:1," + id + ",5.*\n")
          .isEqualTo(
              text(
                  out ->
                      catalogue.match(
                          null,
                          List.of(Map.of("id", 1, "title", "Emma")),
                          null,
                          TableFormat.CSV,
                          out)));
    }
  }

  @Test
  void aSourceThatIsSplitOffGetsANewEntityAndLosesTheOld() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      load(engine, "a", "top");
      load(engine, "b", "top");
      catalogue.publish(engine.run(JOB));
      EngineCatalogue.Entity old = catalogue.entityOf("b:1").orElseThrow();
      engine.split(List.of("b:1"), old.members(), null, null);
      catalogue.publish(engine.run(JOB));

      assertThat(catalogue.publications())
          .extracting(EngineCatalogue.Publication::entities)
          .containsExactly(1L, 2L);
      assertThat(
              text(out -> catalogue.writeMerged(1L, "b", List.of(), TableFormat.JSONL, out))
                  .lines())
          .satisfiesExactly(
              row -> assertThat(row).contains(catalogue.entityOf("b:1").orElseThrow().id(), "b:1"),
              row -> assertThat(row).contains(old.id(), "deleted").doesNotContain("successor"));
    }
  }

  @Test
  void refusalsChangeNothing() throws IOException {
    try (Engine engine = open();
        Engine other = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      assertThatThrownBy(() -> catalogue.entityOf("a:1")).hasMessageContaining("no publication");
      load(engine, "a", "top");
      JobResult job = engine.run(JOB);
      assertThatThrownBy(() -> other.catalogue().publish(job)).hasMessageContaining("that ran");
      assertThat(catalogue.publish(job)).isOne();
      assertThatThrownBy(catalogue::revert).hasMessageContaining("the only one");
      assertThatThrownBy(
              () -> text(out -> catalogue.writeMerged(7L, null, List.of(), TableFormat.CSV, out)))
          .hasMessageContaining("no publication 7");
      assertThatThrownBy(() -> text(out -> catalogue.writeChanges(0, "z", TableFormat.CSV, out)))
          .hasMessageContaining("no source z");
      assertThat(catalogue.publish(job)).isOne();
    }
  }

  @Test
  void anotherFormOfMarcIsNoEdit() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      OutputFormat xml = OutputFormat.named("marcxml");
      load(engine, "a", "top");
      assertThat(catalogue.publish(engine.run(JOB))).isOne();
      String first = text(out -> catalogue.writeMerged(null, null, List.of(), xml, out));
      String binary = text(out -> engine.writeRecords("a", OutputFormat.named("marc"), out));
      engine.load(
          Files.writeString(folder.resolve("a.mrc"), binary), ReadOptions.DEFAULT.withSource("a"));
      assertThat(catalogue.changeCounts(catalogue.publish(engine.run(JOB)))).isEmpty();
      assertThat(text(out -> catalogue.writeMerged(1L, null, List.of(), xml, out)))
          .doesNotContain("<record>");
      assertThat(text(out -> catalogue.writeMerged(null, null, List.of(), xml, out)))
          .isEqualTo(first);
    }
  }

  @Test
  void changesHaveTheColumnsOfTheFullExport() throws IOException {
    try (Engine engine = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      for (String row :
          List.of(
              "{\"id\":1,\"title\":\"Annals\",\"issn\":[1,2],\"successor\":\"New\"}",
              "{\"id\":2,\"title\":\"Bulletin\",\"issn\":3}")) {
        engine.load(Files.writeString(folder.resolve("a.jsonl"), row), ReadOptions.DEFAULT);
        var _ = catalogue.publish(engine.run(JOB));
      }
      for (Long since : Arrays.asList(null, 1L, 2L)) {
        assertThat(text(out -> catalogue.writeMerged(since, null, List.of(), TableFormat.CSV, out)))
            .contains(",title,issn,_successor\n");
        // In Parquet's schema, the name of a list is followed by the group "list".
        assertThat(
                text(
                    out -> catalogue.writeMerged(since, null, List.of(), TableFormat.PARQUET, out)))
            .containsPattern("(?s)issn.{1,16}list");
      }
    }
  }

  private Engine open() throws IOException {
    return Engine.open(new Engine.Settings(2, EngineResources.LEAST_MEMORY, folder));
  }

  private static String text(IOConsumer<OutputStream> writer) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    writer.accept(out);
    return out.toString(StandardCharsets.UTF_8);
  }

  private void load(Engine engine, String source, String shelf) throws IOException {
    Path file = Files.writeString(folder.resolve("record.xml"), RECORD.replace("SHELF", shelf));
    engine.load(file, ReadOptions.DEFAULT.withSource(source));
  }
}
