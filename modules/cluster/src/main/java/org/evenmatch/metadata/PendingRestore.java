package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.jspecify.annotations.Nullable;

/** What has arrived of a restore that has begun and not finished. */
public final class PendingRestore {
  @JsonProperty private String id = "";

  @JsonProperty private int partCount;

  @JsonProperty private final TreeMap<Integer, byte[]> parts = new TreeMap<>();

  /** The files that have arrived. They also serve a later attempt, with any backup. */
  @JsonProperty private final TreeSet<String> arrived = new TreeSet<>();

  /** Those of them that this backup does not need. They may be deleted. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> abandoned = new TreeSet<>();

  /** Takes the place of any other restore. */
  public static void begin(ClusterState state, String id, int partCount) {
    BackupTable table = state.backups();

    requireEmpty(state);
    PendingRestore restore = Objects.requireNonNullElseGet(table.restoring, PendingRestore::new);
    if (!restore.id.equals(id)) {
      restore.parts.clear();
      restore.abandoned.clear();
    }
    restore.id = id;
    restore.partCount = partCount;
    table.restoring = restore;
  }

  public void addPart(int part, byte[] bytes) {
    parts.put(part, bytes);
  }

  /** Returns whether the file is new. */
  public boolean noteArrival(String file) {
    return arrived.add(file);
  }

  public void abandon(List<String> names, FileTable files) {
    abandoned.addAll(names);
    names.forEach(files::discard);
  }

  public boolean hasAbandoned(String file) {
    return abandoned.contains(file);
  }

  public Stream<String> arrivedFiles() {
    return arrived.stream();
  }

  /** Whether a restore has begun, and users have since put other data into the cluster. */
  public static boolean isOvertaken(ClusterState state) {
    return state.backups().restoring != null && content(state) != null;
  }

  public static void dropIfOvertaken(ClusterState state) {
    if (isOvertaken(state)) {
      Objects.requireNonNull(state.backups().restoring).arrived.forEach(state.files()::discard);
      state.backups().restoring = null;
    }
  }

  public ClusterState decode() {
    if (parts.size() != partCount) {
      throw Failure.badInput("the backup's state has not arrived whole; begin the restore again");
    }
    return new FrameParts(List.copyOf(parts.values())).decode(ClusterState.class);
  }

  public static boolean hasFinished(ClusterState state, String id) {
    return state.backups().restoring == null && id.equals(state.backups().restored);
  }

  public static PendingRestore current(ClusterState state, String id) {
    requireEmpty(state);
    PendingRestore restore = state.backups().restoring;
    if (restore == null || !restore.id.equals(id)) {
      throw Failure.notFound("there is no restore " + id + "; another may have taken its place");
    }
    return restore;
  }

  public static void requireEmpty(ClusterState state) {
    String content = content(state);
    if (content != null) {
      throw Failure.badInput(
          "this cluster is not empty: %s%s; restore into a new cluster"
              .formatted(
                  state.backups().restored == null ? "" : "a restore has finished here, and ",
                  content));
    }
  }

  /**
   * Why a cluster is not empty, or null. A dropped job counts, as nodes and users know results by
   * their jobs' ids. All else that users can keep needs a data set or a job.
   */
  private static @Nullable String content(ClusterState state) {
    List<String> datasets = state.datasets().names();
    if (!datasets.isEmpty()) {
      return "it has the data set " + datasets.getFirst();
    }
    return state.requests().hasHad(RequestKind.JOB)
            || state.runs().all().stream().anyMatch(run -> run.kind().equals(Compactions.JOB))
        ? "it has run jobs, whose ids the backup may use too"
        : null;
  }
}
