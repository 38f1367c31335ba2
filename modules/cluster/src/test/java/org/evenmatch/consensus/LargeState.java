package org.evenmatch.consensus;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.StoredOriginals;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.run.RefuseStart;
import org.evenmatch.store.Copysets;

/**
 * A seeded state in the shape of a published catalogue. A third of its files are the segments of
 * uneven sources. The rest belong to a job, and a later job keeps them through lists.
 */
public final class LargeState {
  public static final String PIN = "job-2";

  private static final int MEAN_FILE_BYTES = 3_300_000;
  private static final int LISTED = 5_000;

  public final List<Peer> peers = new ArrayList<>();

  /** The names of the lists that the later job keeps. */
  public final List<String> kept = new ArrayList<>();

  private final Random random = new Random(1);
  private final ClusterState state;
  private final Copysets copysets;

  /** Fills an empty state that tolerates two losses. */
  public LargeState(ClusterState state, int nodes, int files) {
    this.state = state;
    for (int node = 0; node < nodes; node++) {
      Member member = new Member(id(), "node" + node, "node" + node + ":7400", "", 2, 5L << 30);
      new AdmitMember(member).apply(state);
      new ChangeCopies(member.id(), 0, "boot", List.of(), List.of(), List.of()).apply(state);
      peers.add(new Peer(member, "boot", true, node < 5, false, 1L << 40));
    }
    copysets = new Copysets(List.of()).updated(peers);
    int sources = Math.max(1, files / 100);
    double weights = IntStream.rangeClosed(1, sources).mapToDouble(rank -> 1.0 / rank).sum();
    for (int source = 1; source <= sources; source++) {
      load("source" + source, (int) Math.ceil(files / 3.0 / weights / source));
      load("source" + source, 1);
    }
    commitJobs(files - state.files().locations().count());
    for (int answer = 0; answer < files / 8; answer++) {
      new RefuseStart(id(), 0, id().repeat(12), Failure.Kind.BAD_INPUT).apply(state);
    }
  }

  private void load(String source, int count) {
    Upload upload = new Upload(UploadIds.of(state.datasets().sequence(), id()), "d", id(), "node");
    state.datasets().begin(upload, false, state.files());
    List<Segment> segments =
        save(upload.id(), count).stream()
            .map(
                file ->
                    new Segment(
                        file, 8000, 900, null, new StoredOriginals(8000, 99, 99_999, 59_999)))
            .toList();
    Map<String, Long> fields = new LinkedHashMap<>();
    random.ints(120, 0, 400).forEach(tag -> fields.put(tag + "a", random.nextLong(1 << 20)));
    Batch batch = new Batch(source, false, segments, List.of(), null, 0, fields, count, 0, 0);
    new CommitBatch(upload, batch, 0, 0, null).apply(state);
  }

  private void commitJobs(int count) {
    String first = state.files().openRun("job", 1);
    List<String> names = save(first, count).stream().map(FileRef::name).toList();
    for (int from = 0; from < count; from += LISTED) {
      String list = names.get(from);
      state.files().list(Map.of(list, names.subList(from + 1, Math.min(count, from + LISTED))));
      kept.add(list);
    }
    state.files().close(first, names);
    state.files().close(state.files().openRun("job", 2), kept);
    state.files().release(first);
    state.datasets().pin("d", PIN);
  }

  private List<FileRef> save(String owner, int count) {
    List<FileRef> files = new ArrayList<>();
    for (int file = 0; file < count; file++) {
      String start = copysets.start(random.nextInt(1 << 20));
      int ring = random.nextInt(1 << 20);
      List<String> holders = new ArrayList<>();
      while (holders.size() < 3) {
        holders.add(copysets.next(start, ring, holders, _ -> true).orElseThrow());
      }
      files.add(new FileRef(owner + "." + id(), random.nextInt(2 * MEAN_FILE_BYTES), holders));
    }
    state.files().adopt(owner, files);
    return files;
  }

  private String id() {
    return HexFormat.of().toHexDigits(random.nextLong());
  }
}
