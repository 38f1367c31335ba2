package org.evenmatch.execution.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.runtime.ShuffleFlow;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs that keep a file whose copies the scrubber has struck off, though they are still there. */
class StruckCopiesTest {
  private final ShuffleFlow shuffle = ShuffleFlow.of(4, 100, (_, _) -> {});
  private TestNodes nodes;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new TestNodes(folder, 3, 0, 1L << 30);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void anInheritedFileLeadsToTheFallback() {
    String parent = committed(nodes.submit(shuffle)).id();
    FileRef inherited = strike(kept(parent).getFirst());
    String key =
        nodes.register(
            new Flow() {
              @Override
              public Commit run(FlowContext context) {
                return new Commit("inherited", List.of(inherited));
              }

              @Override
              public Optional<Flow> fallback(String why) {
                return Optional.of(_ -> new Commit(why, List.of()));
              }
            });

    RunInfo child =
        committed(nodes.runs.start(key, "test", "data", List.of(parent), key.getBytes(UTF_8)).id());

    assertThat(Wire.decode(child.result(), String.class)).contains(inherited.name());
  }

  @Test
  void aRunsOwnFileIsMadeAgain() {
    AtomicReference<FileRef> struck = new AtomicReference<>();
    String id =
        nodes.submit(
            context -> {
              Flow.Commit commit = shuffle.run(context);
              if (struck.get() == null) {
                struck.set(
                    strike(
                        kept("test-1").stream()
                            .filter(commit.keep()::contains)
                            .findFirst()
                            .orElseThrow()));
              }
              return commit;
            });

    assertThat(Wire.decode(committed(id).result(), Long.class)).isEqualTo(shuffle.expected());
    assertThat(kept(id)).map(FileRef::name).doesNotContain(struck.get().name());
  }

  private FileRef strike(FileRef file) {
    for (String node : file.holders()) {
      long turn = nodes.cluster.read(state -> state.files().locations().ledger(node).turn());
      nodes.cluster.submit(
          new ChangeCopies(node, turn, null, List.of(), List.of(file.name()), List.of()));
    }
    return file;
  }

  private List<FileRef> kept(String run) {
    return nodes.cluster.read(state -> state.files().filesOf(run));
  }

  private RunInfo committed(String id) {
    RunInfo run = nodes.await(id);
    assertThat(run.state()).as(run.error()).isEqualTo(RunInfo.State.COMMITTED);
    return run;
  }
}
