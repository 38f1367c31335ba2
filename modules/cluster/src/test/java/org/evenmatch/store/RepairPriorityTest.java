package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.bytes;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Slowness;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.StandingOrder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader's healing, step by step. The clock stands still, and orders run when they are let. */
class RepairPriorityTest {
  private static final Duration ONE_CALL = Duration.ofSeconds(1);

  private final Orders orders = new Orders();
  private final AwaitedFiles awaited = new AwaitedFiles();
  private final Map<String, Duration> absent = new HashMap<>();
  @TempDir private Path root;
  private StoreFixture fixture;
  private Leadership leadership;
  private ReplicationMonitor monitor;
  private long now;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 15, false);
    fixture.auditAll();
    Cluster leader = fixture.view("n0");
    var term = new CompletableFuture<Leadership>();
    leader.whileLeading("test", term::complete);
    leadership = term.join();
    monitor =
        new ReplicationMonitor(
            leader,
            new StoreNodes(leader),
            fixture.network.node("caller"),
            Set::of,
            () -> absent,
            awaited);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void oneLostCopyWaitsForItsNodeButALastCopyDoesNot() {
    FileRef file = storeOn("n1", "n2", "n3");
    fixture.kill("n1");
    assertThat(step()).isEmpty();

    fixture.kill("n2");
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(2);
  }

  @Test
  void holdersThatHaveJustRestartedGetTimeToCompareTheirDisks() {
    storeOn("n1", "n2", "n3");
    fixture.start("n1");
    fixture.start("n2");
    assertThat(step()).isEmpty();

    pass(ReplicationMonitor.GRACE);
    assertThat(step()).hasSize(1);
  }

  @Test
  void aLastCopyOvertakesTheOrdersThatAreOutEvenItsOwn() {
    List<FileRef> files = IntStream.range(0, 40).mapToObj(_ -> storeOn("n1", "n2", "n3")).toList();
    loseForGood("n1");
    assertThat(step()).as("routine orders, which never run").isNotEmpty();

    fixture.kill("n2");
    step().forEach(Runnable::run);
    assertThat(files).allMatch(file -> fixture.goodCopies(file).size() == 2);
  }

  @Test
  void aLastCopyDoesNotQueueBehindAnUrgentOrderThatHangs() {
    List<FileRef> files = IntStream.range(0, 40).mapToObj(_ -> storeOn("n1", "n2", "n3")).toList();
    FileRef first = storeOn("n4", "n5", "n3");
    List.of("n4", "n5").forEach(fixture::kill);
    assertThat(step()).as("an order that never runs").hasSize(1);

    List.of("n1", "n2").forEach(fixture::kill);
    step().forEach(Runnable::run);
    assertThat(files).allMatch(file -> fixture.goodCopies(file).size() == 2);
    assertThat(fixture.goodCopies(first)).hasSize(1);
  }

  @Test
  void aLastCopyDoesNotRestAfterAFailure() {
    FileRef file = storeOn("n1", "n2", "n3");
    loseForGood("n1");
    failAll(step());
    assertThat(step()).as("a routine file rests").isEmpty();

    fixture.kill("n2");
    failAll(step());
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(2);
  }

  @Test
  void aLastCopyGoesToANodeThatRestsIfThereIsNoOther() {
    FileRef file = storeOn("n1", "n2", "n3");
    IntStream.range(1, 15).filter(n -> n != 3).forEach(n -> fixture.kill("n" + n));
    failAll(step());
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).containsExactly("n0", "n3");
  }

  @Test
  void aLastCopyThatNoNodeCanFetchDoesNotKeepTheOthersWaiting() {
    FileRef hopeless = storeOn("n1", "n2", "n3");
    FileRef other = storeOn("n1", "n3", "n4");
    loseForGood("n1");
    fixture.kill("n2");
    for (int i = 0; i <= ReplicationMonitor.URGENT_RETRIES; i++) {
      failAll(step());
    }
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(hopeless)).hasSize(1);
    assertThat(fixture.goodCopies(other)).hasSize(3);
  }

  @Test
  void theHolderOfALastCopySendsNothingElseMeanwhile() {
    FileRef last = storeOn("n1", "n2", "n3");
    FileRef other = storeOn("n1", "n3", "n4");
    loseForGood("n1");
    fixture.kill("n2");
    List<Runnable> urgent = step();
    assertThat(step()).isEmpty();
    urgent.forEach(Runnable::run);
    assertThat(List.of(last, other)).allMatch(file -> fixture.goodCopies(file).size() == 2);

    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(other)).hasSize(3);
  }

  @Test
  void mostNodesShareTheRepairOfALoadThatOneNodeTook() {
    for (int i = 0; i < 300; i++) {
      fixture.adopt(fixture.store("n1").spreadingSink("job").save(bytes(9), 9));
    }
    loseForGood("n1");
    assertThat(step()).hasSizeGreaterThan(7);
  }

  @Test
  void aFollowedDataSetGivesADeadNodeNoGrace() {
    FileRef file = storeOn("n1", "n2", "n3");
    follow();
    fixture.start("n1");
    assertThat(step()).as("a node that is comparing its disk").isEmpty();

    fixture.kill("n1");
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(3);
  }

  @Test
  void aFollowedDataSetHasASilentNodeHealedBeforeItCountsAsDown() {
    FileRef file = storeOn("n1", "n2", "n3");
    fallSilent("n1");
    assertThat(step()).as("nothing is followed").isEmpty();

    follow();
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(4).contains("n1");
    assertThat(step()).as("the new copy is no spare while the silence lasts").isEmpty();

    absent.clear();
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(3);
  }

  @Test
  void neitherSlownessNorOneMissedCallIsSilence() {
    storeOn("n1", "n2", "n3");
    follow();
    fixture.cluster.setSlow("n1", Slowness.ANSWERS);
    fixture.cluster.setSlow("n2", Slowness.SYNCS);
    List.of("n2", "n3").forEach(node -> absent.put(node, ONE_CALL));

    assertThat(step()).isEmpty();
  }

  @Test
  void aNodeThatKeepsMissingTheRollIsHealedWithoutTheDetector() {
    FileRef file = storeOn("n1", "n2", "n3");
    follow();
    absent.put("n1", ONE_CALL.multipliedBy(2));

    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(4);
  }

  @Test
  void aLateOrderIsRepeatedWithAnotherTargetAndSource() {
    FileRef file = storeOn("n1", "n2", "n3");
    follow();
    fixture.kill("n1");
    List<Runnable> late = step();
    assertThat(step()).isEmpty();

    pass(Duration.ofSeconds(2));
    fixture.calls.clear();
    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(3);

    late.forEach(Runnable::run);
    assertThat(fixture.goodCopies(file)).hasSize(4);
    assertThat(
            fixture.calls.stream()
                .filter(it -> it.endsWith("store.read"))
                .map(it -> it.split(" ", -1)[1]))
        .containsExactlyInAnyOrder("n2", "n3");
  }

  @Test
  void theLastOrderOfManyIsRepeatedSoon() {
    List<FileRef> files = IntStream.range(0, 40).mapToObj(_ -> storeOn("n1", "n2", "n3")).toList();
    follow();
    fixture.kill("n1");
    List<Runnable> sent = step();
    pass(Duration.ofMillis(100));
    sent.stream().skip(1).forEach(Runnable::run);
    assertThat(step()).isEmpty();

    pass(Duration.ofMillis(400));
    step().forEach(Runnable::run);
    assertThat(files).allMatch(file -> fixture.goodCopies(file).size() == 3);
  }

  @Test
  void manySilentNodesWaitForTheDetector() {
    storeOn("n1", "n2", "n3");
    follow();
    List.of("n1", "n4", "n5").forEach(this::fallSilent);

    assertThat(step()).isEmpty();
  }

  @Test
  void theFilesThatACommitWaitsForComeFirst() {
    FileRef other = storeOn("n1", "n2", "n3");
    FileRef wanted = storeOn("n1", "n4", "n5");
    List<FileRef> asLarge = List.of(new FileRef(wanted.name(), 1 << 30, wanted.holders()));
    fixture.kill("n1");
    awaited.servedBy(
        () -> {
          var left =
              CompletableFuture.supplyAsync(
                  () ->
                      awaited.await(
                          () -> fixture.goodCopies(wanted).size() < 3 ? asLarge : List.of(),
                          _ -> false),
                  Thread::startVirtualThread);
          StoreFixture.eventually("the request", awaited::hasNews);

          List<Runnable> sent = step();
          assertThat(awaited.take()).as("the commit still waits").hasSize(1);
          sent.forEach(Runnable::run);
          step();

          assertThat(left.join()).isEmpty();
        });
    assertThat(fixture.goodCopies(other)).hasSize(2);
  }

  @Test
  void whatRoundsKeepComesBeforeAUsersJobAlthoughNoCommitAsksYet() {
    FileRef kept = storeOn("n1", "n2", "n3");
    String job =
        fixture.cluster.read(
            state -> {
              CompactionFixture loads = new CompactionFixture(root, state, new MemoryFiles());
              loads.load("a", false, List.of());
              return loads.startJob();
            });
    FileRef other = fixture.adopt(fixture.store("n1").sink(job).save(bytes(9), 9));
    follow();
    fixture.kill("n1");

    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(kept)).hasSize(3);
    assertThat(fixture.goodCopies(other)).hasSize(2);

    step().forEach(Runnable::run);
    assertThat(fixture.goodCopies(other)).hasSize(3);
  }

  private void follow() {
    fixture.cluster.read(
        state -> {
          state.orders().place("d", new StandingOrder.Rules(1, "", 0, 0, false, null));
          return true;
        });
  }

  private void fallSilent(String node) {
    fixture.cluster.setSlow(node, Slowness.ANSWERS);
    absent.put(node, ONE_CALL);
  }

  private FileRef storeOn(String... holders) {
    FileRef saved = fixture.save("n0", bytes(9));
    List.of(holders).forEach(node -> fixture.store(node).replicas().fetch(List.of(saved), false));
    saved.holders().stream()
        .filter(node -> !List.of(holders).contains(node))
        .forEach(node -> assertThat(fixture.path(node, saved).toFile().delete()).isTrue());
    return fixture.adopt(saved.heldBy(List.of(holders)));
  }

  private void loseForGood(String node) {
    fixture.kill(node);
    assertThat(step()).isEmpty();
    pass(ReplicationMonitor.GRACE);
  }

  private void pass(Duration time) {
    now += time.toNanos();
  }

  /** The new orders of one step. */
  private List<Runnable> step() {
    monitor.step(leadership, orders, now);
    return orders.shutdownNow();
  }

  private void failAll(List<Runnable> sent) {
    assertThat(sent).isNotEmpty();
    fixture.peers().forEach(peer -> fixture.full.add(peer.member().id()));
    sent.forEach(Runnable::run);
    fixture.full.clear();
  }

  /** Keeps what it is given until {@link #shutdownNow} hands it out. */
  private static final class Orders extends AbstractExecutorService {
    private final List<Runnable> waiting = new ArrayList<>();

    @Override
    public void execute(Runnable order) {
      waiting.add(order);
    }

    @Override
    public List<Runnable> shutdownNow() {
      List<Runnable> taken = List.copyOf(waiting);
      waiting.clear();
      return taken;
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
