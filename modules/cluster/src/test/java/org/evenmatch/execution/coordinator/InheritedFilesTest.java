package org.evenmatch.execution.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that keep a list of another run's, and read neither it nor the file that it lists. */
class InheritedFilesTest {
  private static final String INHERITED = "inherited";

  record Listing(FileRef list, FileRef member) {}

  private record Heir(Listing of, boolean startsSmall) implements Flow {
    @Override
    public Commit run(FlowContext context) {
      return new Commit(INHERITED, List.of(of.list));
    }

    @Override
    public Optional<Flow> fallback(String why) {
      return Optional.of(_ -> new Commit(why, List.of()));
    }
  }

  private TestNodes nodes;
  private String parent;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new TestNodes(folder, 3, 0, 1L << 30);
    nodes.holdersAnswer = true;
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatNobodyHasNoticedLeadsToTheFallback(boolean small) {
    Listing listing = base("base");
    nodes.files.lose(listing.member.name());
    assertThat(inherit("next", new Heir(listing, small))).contains(listing.member.name());
  }

  @Test
  void aFileThatCannotBeReadNowIsWaitedFor() {
    Listing listing = base("base");
    AtomicInteger faults = new AtomicInteger(3);
    nodes.beforeRead =
        () -> {
          if (faults.getAndDecrement() > 0) {
            throw Failure.notNow("cannot read it now");
          }
        };
    assertThat(inherit("next", new Heir(listing, true))).isEqualTo(INHERITED);
    assertThat(faults).hasValueLessThan(0);
  }

  @Test
  void theFirstRoundOfAnOrderReadsWhatItInherits() {
    Listing listing = base("base");
    nodes.files.lose(listing.member.name());
    assertThat(inherit(round("1"), new Heir(listing, true))).contains(listing.member.name());
  }

  @Test
  void laterRoundsReadNothingForIt() {
    Listing listing = base(round("1"));
    long read = nodes.files.bytesRead();
    assertThat(inherit(round("2"), new Heir(listing, true))).isEqualTo(INHERITED);
    assertThat(nodes.files.bytesRead()).isEqualTo(read);
  }

  private static String round(String name) {
    return OwnJobs.key("data", 1, name);
  }

  private Listing base(String key) {
    RunInfo run =
        run(
            key,
            List.of(),
            context -> {
              FileRef member = context.sink().save(new byte[9], 9);
              FileRef list = context.sink().save(new byte[1], 1);
              return new Flow.Commit(
                  new Listing(list, member), List.of(), Map.of(list, List.of(member)));
            });
    parent = run.id();
    return Wire.decode(run.result(), Listing.class);
  }

  private String inherit(String key, Heir flow) {
    return Wire.decode(run(key, List.of(parent), flow).result(), String.class);
  }

  private RunInfo run(String key, List<String> inputs, Flow flow) {
    byte[] input = nodes.register(flow).getBytes(UTF_8);
    RunInfo run = nodes.await(nodes.runs.start(key, "test", "data", inputs, input).id());
    assertThat(run.state()).as(run.error()).isEqualTo(RunInfo.State.COMMITTED);
    return run;
  }
}
