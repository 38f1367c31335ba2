package org.evenmatch.service.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.BatchCommitter.Counted;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmGroup;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.service.load.LoadQueue.Ticket;
import org.evenmatch.service.load.SmallLoad.Outcome;
import org.jspecify.annotations.Nullable;

/** Saves a group of small loads with one file and one log entry. One thread uses it. */
final class GroupCommitter implements AutoCloseable {
  /** After so long, the rest of a source's loads are left for the next group. */
  private static final Duration COUNTING = Duration.ofMillis(100);

  /** A source whose indexes take longer to read holds the others up no longer. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** A source's loads that are not overtaken, in order, and the source before them. */
  private record Lane(List<Ticket> tickets, GroupCounter.Source before) {}

  private final Leadership leadership;
  private final String node;
  private final Datasets.Storage storage;
  private final GroupCounter counter;
  private final OwnUploads active;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** The owner of the next group's file. */
  private @Nullable Upload open;

  /** Whether a group has come since the last pause, so that more are likely. */
  private boolean busy;

  GroupCommitter(
      Leadership leadership,
      String node,
      Datasets.Storage storage,
      GroupCounter counter,
      OwnUploads active) {
    this.leadership = leadership;
    this.node = node;
    this.storage = storage;
    this.counter = counter;
    this.active = active;
  }

  /** Gives no outcome to the loads that must be counted again. */
  void commit(List<Ticket> group, Map<Ticket, Outcome> outcomes) {
    Map<String, Lane> lanes = new LinkedHashMap<>();
    List<Ticket> overtaken = new ArrayList<>();
    long countedAt =
        leadership.read(
            state -> {
              group.forEach(ticket -> place(ticket, state, lanes, overtaken, outcomes));
              return state.datasets().sequence();
            });
    long position =
        lanes.isEmpty() ? countedAt : save(List.copyOf(lanes.values()), countedAt, outcomes);
    overtaken.forEach(ticket -> outcomes.put(ticket, Outcome.overtakenAt(position)));
  }

  private static void place(
      Ticket ticket,
      ClusterState state,
      Map<String, Lane> lanes,
      List<Ticket> overtaken,
      Map<Ticket, Outcome> outcomes) {
    SmallLoad load = ticket.load;
    StagedBatch staged = load.staged();
    DatasetTable table = state.datasets();
    if (!ConfirmGroup.mayBeAdded(state, staged)) {
      outcomes.put(
          ticket,
          BatchKeys.receipt(state, staged.upload())
              .filter(receipt -> receipt.isOf(staged.fingerprint(), staged.digest()))
              .map(Outcome::saved)
              .orElse(Outcome.ALONE));
      return;
    }
    Lane lane = lanes.get(ticket.lane());
    Long position = load.position();
    // One without a position may still undo nothing, which its counts will show.
    if (position != null
        && !load.implied()
        && (table.overtaken(load.dataset(), load.source(), position)
            || (lane != null && lane.tickets().getLast().began >= position))) {
      overtaken.add(ticket);
    } else {
      lanes
          .computeIfAbsent(
              ticket.lane(), _ -> new Lane(new ArrayList<>(), GroupCounter.Source.of(state, load)))
          .tickets()
          .add(ticket);
    }
  }

  /** Returns the position afterwards. */
  private long save(List<Lane> lanes, long countedAt, Map<Ticket, Outcome> outcomes) {
    long start = System.nanoTime();
    IdentityHashMap<Lane, Future<List<@Nullable Counted>>> counts = new IdentityHashMap<>();
    ByteWriter pack = new ByteWriter();
    Map<Ticket, Integer> offsets = new HashMap<>();
    for (Lane lane : lanes) {
      List<GroupCounter.Arrival> loads = new ArrayList<>();
      for (Ticket ticket : lane.tickets()) {
        loads.add(new GroupCounter.Arrival(ticket.load, ticket.began));
        offsets.put(ticket, pack.size());
        pack.write(ticket.load.pack());
      }
      counts.put(
          lane,
          threads.submit(
              () -> counter.count(lane.before(), loads, () -> Threads.passed(COUNTING, start))));
    }
    Upload upload = open != null ? open : begin(countedAt);
    open = busy ? next(countedAt) : null;
    busy = true;
    try {
      FileRef file = store(upload, pack);
      if (file == null) {
        offsets.keySet().forEach(ticket -> outcomes.put(ticket, Outcome.ALONE));
        release(upload);
        rest();
        return countedAt;
      }
      Map<Ticket, Counted> counted = new LinkedHashMap<>();
      for (Lane lane : lanes) {
        Future<List<@Nullable Counted>> count = Objects.requireNonNull(counts.get(lane));
        if (!Threads.await(count, PATIENCE.minus(Threads.since(start)))) {
          continue;
        }
        List<@Nullable Counted> loads = Waits.result(count);
        for (int i = 0; i < loads.size(); i++) {
          Ticket ticket = lane.tickets().get(i);
          Counted load = loads.get(i);
          if (load == null) {
            outcomes.put(ticket, Outcome.ALONE);
          } else {
            int offset = Objects.requireNonNull(offsets.get(ticket));
            counted.put(ticket, load.storedAs(ticket.load.storedIn(file, offset)));
          }
        }
      }
      return confirm(
          new ConfirmGroup(upload, countedAt, List.copyOf(counted.values()), open),
          List.copyOf(counted.keySet()),
          outcomes);
    } catch (RuntimeException e) {
      release(upload);
      rest();
      throw e;
    } finally {
      active.remove(upload.id());
    }
  }

  /** Null if the store refuses it. Each load then meets that refusal by itself. */
  private @Nullable FileRef store(Upload upload, ByteWriter pack) {
    try {
      return pack.size() == 0
          ? new FileRef("", 0, List.of())
          : storage.sink(upload.id()).save(pack);
    } catch (Failure _) {
      Waits.checkInterrupt();
      return null;
    }
  }

  private long confirm(ConfirmGroup command, List<Ticket> tickets, Map<Ticket, Outcome> outcomes) {
    ConfirmGroup.Answer answer = Waits.result(leadership.propose(command));
    for (Ticket ticket : tickets) {
      BatchReceipt receipt = answer.receipts().get(ticket.load.id());
      if (receipt != null) {
        counter.remember(ticket.load);
        outcomes.put(ticket, Outcome.saved(receipt));
      }
    }
    return answer.position();
  }

  private Upload begin(long position) {
    Upload upload = next(position);
    try {
      if (Waits.result(leadership.propose(new BeginUpload(upload, null, false))).closed()) {
        throw Failure.notNow("the group's upload is too old");
      }
      return upload;
    } catch (Failure failure) {
      active.remove(upload.id());
      throw failure;
    }
  }

  private Upload next(long position) {
    String id = UploadIds.of(position, Ids.next());
    active.add(id);
    return new Upload(id, "", "group " + id, node);
  }

  /** Closes the upload that waits for a next group, so that the cluster counts as idle. */
  void rest() {
    busy = false;
    if (open != null) {
      release(open);
      open = null;
    }
  }

  /** If this fails, the {@link UploadCleaner} closes it. */
  private void release(Upload upload) {
    active.remove(upload.id());
    var _ = leadership.propose(new ReleaseBatches(List.of(upload.id())));
  }

  @Override
  public void close() {
    rest();
    threads.shutdownNow();
  }
}
