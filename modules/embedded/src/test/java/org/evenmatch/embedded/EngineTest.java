package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.JavaProcess;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class EngineTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[k]]
      threshold: 1
      compare: [{field: v, levels: [{exact: true, weight: 5}], else: -5}]
      """;

  @TempDir private Path inputs;
  @TempDir private Path folder;
  private Engine engine;

  @BeforeEach
  void open() throws IOException {
    engine = Engine.open(new Engine.Settings(3, EngineResources.LEAST_MEMORY, folder));
  }

  @AfterEach
  void nothingIsLeft() throws IOException {
    engine.close();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aContinuationThatIsLoadedApartKeepsItsRecordsTitle() throws IOException {
    String start = "=LDR  00000nam a2200000 a 4500\n=001  1\n";
    Path whole = Files.writeString(inputs.resolve("1.mrk"), start + "=245  10$aEmma\n");
    Path rest = Files.writeString(inputs.resolve("2.mrk"), start + "=500  10$aNotes\n");
    engine.load(whole, ReadOptions.DEFAULT.withSource("s"));
    assertThatThrownBy(() -> engine.load(rest, ReadOptions.DEFAULT.withSource("s")))
        .hasMessageContaining("no 245");
    assertThatCode(() -> engine.load(rest, ReadOptions.DEFAULT.withSource("new")))
        .doesNotThrowAnyException();
  }

  @Test
  void aJobBuildsOnTheLatestOfItsFamily() throws IOException {
    engine.load(file("id,k,v\na,1,x\nb,1,y\nc,1,y\n"), ReadOptions.DEFAULT);
    JobResult first = engine.run(JOB);
    assertThat(engine.run(JOB.replace("[[k]]", "[[v]]")).report().parent()).isNull();
    JobResult tuned = engine.run(JOB.replace("weight: 5", "weight: 7"));
    assertThat(tuned.report().parent()).isEqualTo(first.report().job());
    assertThat(tuned.report().comparisons()).isZero();

    engine.load(file("id,k,v\nb,1,x\n"), ReadOptions.DEFAULT);
    JobResult next = engine.run(JOB);
    JobResult full = engine.runFull(JOB);
    assertThat(next.report().changedRecords()).isOne();
    assertThat(full.report().parent()).isNull();
    assertThat(pairs(next)).containsExactlyInAnyOrderElementsOf(pairs(full));
    assertThat(entities(next, 1)).isEqualTo(Map.of("a", "a", "b", "a", "c", "c"));
    assertThat(pairs(tuned)).containsExactlyInAnyOrder("a b -5.0", "a c -5.0", "b c 7.0");
  }

  @Test
  void recordsFollowTheRulesOfFilesAndAJobKeepsItsSnapshot() throws IOException {
    engine.load(file("id,k,v\na,1,x\nb,1,y\n"), ReadOptions.DEFAULT);
    JobResult before = engine.run(JOB);
    engine.add(null, List.of(Map.of("id", "b", "k", 1.0, "v", List.of("x", " "))));
    engine.add("s", List.of(Map.of("id", 7, "k", "1")));
    JobResult after = engine.run(JOB);

    assertThat(pairs(before)).containsExactly("a b -5.0");
    assertThat(entities(before, 1)).isEqualTo(Map.of("a", "a", "b", "b"));
    assertThat(pairs(after)).containsExactlyInAnyOrder("a b 5.0", "a s:7 0.0", "b s:7 0.0");
    assertThat(entities(after, 1)).isEqualTo(Map.of("a", "a", "b", "a", "s:7", "s:7"));
    assertThat(entities(after, 0)).isEqualTo(Map.of("a", "a", "b", "a", "s:7", "a"));
    assertThat(after.countPairs(after.threshold())).isOne();
    assertThat(after.report().pairs()).isEqualTo(3);
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    after.writePairs(1, TableFormat.CSV, table);
    assertThat(table.toString(StandardCharsets.UTF_8).lines())
        .containsExactly("id_l,id_r,score", "a,b,5.0");
  }

  @Test
  void overridesHoldInLaterJobsOnly() throws IOException {
    engine.load(file("id,k,v\na,1,x\nb,1,x\nc,1,x\nd,2,y\n"), ReadOptions.DEFAULT);
    JobResult before = engine.run(JOB);
    engine.split(List.of("c"), List.of("a", "b", "c"), "ann", null);
    engine.together("c", "d", null, null);
    assertThatThrownBy(() -> engine.together("d", "a", null, null))
        .hasMessageContaining("--split c from a b (ann");
    assertThatThrownBy(() -> engine.apart("a", "e", null, null))
        .hasMessageContaining("no live record e");
    JobResult after = engine.run(JOB);
    engine.forget("b", "c");

    assertThat(entities(before, 1)).isEqualTo(Map.of("a", "a", "b", "a", "c", "a", "d", "d"));
    assertThat(entities(after, 1)).isEqualTo(Map.of("a", "a", "b", "a", "c", "c", "d", "c"));
    assertThat(engine.overrides()).singleElement().matches(Decision::joins);
  }

  @Test
  void togetherTakesCopiesAlongThatAMoveLeavesBehind() throws IOException {
    engine.load(file("id,k,v\na,1,x\nb,1,x\nc,2,y\n"), ReadOptions.DEFAULT);
    String ruled = JOB + "entities: {apart_below: 0}\n";

    engine.move("b", "c", null, null);
    assertThat(entities(engine.run(ruled), 1)).isEqualTo(Map.of("a", "a", "b", "b", "c", "b"));
    engine.together("b", "c", null, null);
    assertThat(entities(engine.run(ruled), 1)).isEqualTo(Map.of("a", "a", "b", "a", "c", "a"));
  }

  @Test
  void badInputChangesNothing() throws IOException {
    Path faulty = file("id,k,v\na,1,x\n,1,x\n");
    assertThatThrownBy(() -> engine.load(faulty, ReadOptions.DEFAULT))
        .hasMessageContaining("line 3");
    assertThatThrownBy(() -> engine.add(null, List.of(Map.of("id", 1), Map.of("k", 1))))
        .hasMessageContaining("line 2");
    assertThatThrownBy(() -> engine.load(inputs.resolve("none.csv"), ReadOptions.DEFAULT))
        .hasMessageContaining("no such file");
    assertThat(storedFiles()).isEmpty();

    Engine.Loaded loaded = engine.loadReadable(faulty, ReadOptions.DEFAULT);

    assertThat(loaded.rejects()).extracting(Reject::position).containsExactly("line 3");
    assertThatThrownBy(() -> engine.run(JOB.replace("[[k]]", "[[unknown]]")))
        .hasMessageContaining("unknown");
    assertThat(engine.run(JOB).report().records()).isOne();
  }

  @Test
  void aLargeFileIsReadInPiecesAndItsJobSpills() throws IOException {
    int records = 100_000;
    Path large = inputs.resolve("large.csv");
    try (BufferedWriter out = Files.newBufferedWriter(large)) {
      out.write("id,k,v\n");
      for (int i = 0; i < records; i++) {
        out.write("r%06d,%d,%s\n".formatted(i, i / 4, (i / 2 + "-").repeat(40)));
      }
    }
    assertThat(engine.load(large, ReadOptions.DEFAULT).records()).isEqualTo(records);
    List<Path> spills = new ArrayList<>();

    JobResult result = engine.run(JOB, (_, _) -> noteSpills(spills));

    assertThat(spills).isNotEmpty();
    assertThat(result.report().pairs()).isEqualTo(records / 4 * 6L);
    Map<String, String> entities = entities(result, 1);
    assertThat(entities).hasSize(records);
    entities.forEach(
        (id, entity) ->
            assertThat(Integer.parseInt(entity.substring(1)))
                .isEqualTo(Integer.parseInt(id.substring(1)) / 2 * 2));
  }

  @Test
  void progressMayAskTheEngine() throws IOException {
    // The least memory allows only one thread.
    engine.close();
    engine = Engine.open(new Engine.Settings(4, 200 << 20, folder));
    engine.add(
        null,
        IntStream.range(0, 5_000).mapToObj(i -> Map.of("id", i, "k", i / 2, "v", 1)).toList());
    Thread caller = Thread.currentThread();

    engine.run(
        JOB,
        (_, _) -> {
          // Any other thread would wait for the engine for ever.
          assertThat(Thread.currentThread()).isSameAs(caller);
          assertThat(engine.overrides()).isEmpty();
        });
  }

  @Test
  void anInterruptedJobLeavesTheEngineUsable() throws IOException {
    engine.load(file("id,k,v\na,1,x\nb,1,x\n"), ReadOptions.DEFAULT);
    List<Path> loaded = storedFiles();
    Thread caller = Thread.currentThread();

    assertThatThrownBy(() -> engine.run(JOB, (_, _) -> caller.interrupt()))
        .isInstanceOf(Failure.class);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(storedFiles()).isEqualTo(loaded);
    assertThat(pairs(engine.run(JOB))).containsExactly("a b 5.0");
  }

  @Test
  void aDamagedFileOrAClosedEngineGivesNoAnswer() throws IOException {
    engine.load(file("id,k,v\na,1,x\nb,1,x\n"), ReadOptions.DEFAULT);
    JobResult result = engine.run(JOB);
    for (Path file : storedFiles()) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 1] ^= 1;
      Files.write(file, bytes);
    }

    assertThatThrownBy(() -> pairs(result)).hasMessageContaining("is damaged");
    engine.close();
    assertThatThrownBy(() -> pairs(result)).hasMessage("the engine is closed");
  }

  private Path file(String csv) throws IOException {
    return Files.writeString(inputs.resolve("records.csv"), csv);
  }

  private List<Path> storedFiles() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> Files.isRegularFile(file) && !file.endsWith("lock"))
          .sorted()
          .toList();
    }
  }

  private synchronized void noteSpills(List<Path> spills) {
    Path partitions = folder.toFile().listFiles()[0].toPath().resolve("partitions");
    Stream.of(partitions.toFile().list()).map(Path::of).forEach(spills::add);
  }

  private static List<String> pairs(JobResult result) {
    List<String> pairs = new ArrayList<>();
    result.forEachPair(
        Double.NEGATIVE_INFINITY,
        (left, right, score) -> pairs.add(left + " " + right + " " + score));
    return pairs;
  }

  private static Map<String, String> entities(JobResult result, double minScore) {
    Map<String, String> entities = new HashMap<>();
    result.forEachEntity(minScore, entities::put);
    return entities;
  }

  @Test
  void addRefusesWhatJsonLinesCannotHold() {
    Map<String, Object> cycle = new HashMap<>();
    cycle.put("id", List.of(cycle));
    Map<String, Object> nameless = new HashMap<>(Map.of("id", 1));
    nameless.put(null, 1);
    for (Map<String, Object> record :
        List.of(Map.<String, Object>of("id", "Yo\uD83D"), cycle, nameless)) {
      assertThatThrownBy(() -> engine.add(null, List.of(record))).isInstanceOf(Failure.class);
    }
  }

  @Test
  void aProgramThatIsStoppedLeavesNoRecords(@TempDir Path its) throws Exception {
    Process stopped = holding(its);
    Process killed = holding(its);
    Engine.Settings settings = new Engine.Settings(1, EngineResources.LEAST_MEMORY, its);
    Engine.open(settings).close();
    assertThat(its.toFile().list()).as("the folders of running programs").hasSize(2);

    stopped.toHandle().destroy();
    assertThat(stopped.inputReader(StandardCharsets.UTF_8).lines())
        .as("what its own hook printed")
        .contains("read {1=1}");
    stopped.waitFor();
    assertThat(its.toFile().list()).hasSize(1);
    killed.destroyForcibly().waitFor();
    Engine.open(settings).close();
    assertThat(its).isEmptyDirectory();
  }

  private static Process holding(Path folder) throws IOException {
    Process program = JavaProcess.start(Holder.class, folder.toString());
    assertThat(program.inputReader(StandardCharsets.UTF_8).lines().anyMatch("open"::equals))
        .isTrue();
    return program;
  }

  /** Keeps an engine open until its input ends. */
  static final class Holder {
    private Holder() {}

    public static void main(String[] args) throws IOException {
      try (Engine engine =
          Engine.open(new Engine.Settings(1, EngineResources.LEAST_MEMORY, Path.of(args[0])))) {
        engine.add(null, List.of(Map.of("id", 1, "k", 1, "v", 1)));
        JobResult result = engine.run(JOB);
        Runnable finish =
            () -> {
              LockSupport.parkNanos(300_000_000);
              System.out.println("read " + entities(result, 1));
            };
        Runtime.getRuntime().addShutdownHook(new Thread(finish));
        System.out.println("open");
        System.in.transferTo(System.out);
      }
    }
  }

  @Test
  void aLongTextInAnotherScriptHasTheLimitOfAFile() throws IOException {
    assertThat(engine.add(null, List.of(Map.of("id", 1, "k", "я".repeat(800_000)))).records())
        .isOne();
  }

  @Test
  void aFloatThatHasLostDigitsIsNoId() throws IOException {
    assertThat(engine.add(null, List.of(Map.of("id", 7f))).records()).isOne();
    assertThatThrownBy(() -> engine.add(null, List.of(Map.of("id", 1.2345679e8f))))
        .hasMessageContaining("lost digits");
    assertThatThrownBy(() -> engine.add(null, List.of(Map.of("ID", 1.2345679e8f))))
        .hasMessageContaining("lost digits");
  }

  @Test
  void notANumberIsAMissingValue() throws IOException {
    engine.add(
        null, List.of(Map.of("id", 1, "k", Double.NaN, "v", 1), Map.of("id", 2, "k", Float.NaN)));
    assertThat(pairs(engine.run(JOB))).isEmpty();
  }

  @Test
  void whatAnEarlierProcessOfTheSameIdLeftIsDeleted(@TempDir Path its) throws IOException {
    Path left = its.resolve("evenmatch-engine-" + ProcessHandle.current().pid() + "-1-2");
    Files.createFile(Files.createDirectory(left).resolve("lock"));
    Engine.open(new Engine.Settings(1, EngineResources.LEAST_MEMORY, its)).close();
    assertThat(its).isEmptyDirectory();
  }

  @Test
  void aDateFromJdbcIsItsDay() throws IOException {
    Object day = java.sql.Date.valueOf("2004-01-01");
    engine.add(
        null, List.of(Map.of("id", 1, "k", day, "v", 1), Map.of("id", 2, "k", "2004-01-01")));
    assertThat(pairs(engine.run(JOB))).hasSize(1);
  }

  @Test
  void aTimestampFromJdbcKeepsItsMicroseconds() throws IOException {
    List<Map<String, ?>> rows = new ArrayList<>();
    for (String time : List.of("2004-01-01 00:00:00.000001", "2004-01-01 00:00:00.000002")) {
      rows.add(Map.of("id", rows.size(), "k", java.sql.Timestamp.valueOf(time), "v", 1));
    }
    engine.add(null, rows);
    assertThat(pairs(engine.run(JOB))).isEmpty();
  }

  @Test
  void soDoesOneOf1500ItsDay() throws IOException {
    LocalDateTime noon = LocalDateTime.of(1500, 6, 1, 12, 0, 0, 1000);
    String text = noon.atZone(ZoneId.systemDefault()).toInstant().toString();
    engine.add(
        null,
        List.of(
            Map.of("id", 1, "k", java.sql.Timestamp.valueOf(noon), "v", 1),
            Map.of("id", 2, "k", text)));
    assertThat(pairs(engine.run(JOB))).hasSize(1);
  }

  @Test
  void aConstantIsStoredInLowerCase() throws IOException {
    engine.add(
        null, List.of(Map.of("id", 1, "k", TableFormat.CSV, "v", 1), Map.of("id", 2, "k", "csv")));
    assertThat(pairs(engine.run(JOB))).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-20, 1", "1, 1100"})
  void withoutComparisonsEveryPairOfALargeComponentScoresThePrior(int apartBelow, int entities)
      throws IOException {
    engine.add(
        null,
        IntStream.range(0, 1100)
            .mapToObj(i -> Map.of("id", i, "a", i / 2, "b", (i + 1) / 2))
            .toList());
    JobResult result =
        engine.run(
            "{dataset: d, blocking: [[a], [b]], entities: {apart_below: " + apartBelow + "}}");
    assertThat(Set.copyOf(entities(result, 0).values())).hasSize(entities);
  }
}
