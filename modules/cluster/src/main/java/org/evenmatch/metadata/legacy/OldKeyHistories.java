package org.evenmatch.metadata.legacy;

import static com.fasterxml.jackson.annotation.JsonProperty.Access.WRITE_ONLY;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.Map;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ForgottenKeys;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.RequestTable;
import org.evenmatch.metadata.RequestedRun;
import org.evenmatch.metadata.RunTable;
import org.evenmatch.metadata.UndoAnswer;
import org.jspecify.annotations.Nullable;

/**
 * What snapshots before format 6 hold in place of a {@link RequestTable}. Two tables inherit these
 * fields, which are read and never written.
 */
public final class OldKeyHistories {
  private OldKeyHistories() {}

  private static final class History<T> {
    @JsonProperty private final LinkedHashMap<String, T> answers = new LinkedHashMap<>();
    @JsonProperty private final ForgottenKeys forgotten = new ForgottenKeys();

    void moveTo(RequestTable table, RequestKind<T> kind) {
      table.adopt(kind, answers, forgotten);
      answers.clear();
    }
  }

  public abstract static class OfDatasets {
    @JsonProperty(access = WRITE_ONLY)
    private final LinkedHashMap<String, BatchReceipt> receipts = new LinkedHashMap<>();

    @JsonProperty(access = WRITE_ONLY)
    private final ForgottenKeys forgottenReceipts = new ForgottenKeys();

    @JsonProperty(access = WRITE_ONLY)
    private final History<String> refusals = new History<>();

    @JsonProperty(access = WRITE_ONLY)
    private final History<Boolean> drops = new History<>();

    @JsonProperty(access = WRITE_ONLY)
    private final History<UndoAnswer> undos = new History<>();
  }

  public abstract static class OfRuns {
    /** A job's id, and after its drop in format 5 also a space and its file's checksum. */
    @JsonProperty(access = WRITE_ONLY)
    private final History<String> lastingKeys = new History<>();

    @JsonProperty(access = WRITE_ONLY)
    private final History<String> refusals = new History<>();
  }

  /** Empties the old fields into a new table. */
  public static RequestTable migrate(OfDatasets datasets, RunTable runs) {
    RequestTable table = new RequestTable();
    table.adopt(RequestKind.BATCH, datasets.receipts, datasets.forgottenReceipts);
    datasets.receipts.clear();
    datasets.refusals.moveTo(table, RequestKind.REFUSED_BATCH);
    datasets.drops.moveTo(table, RequestKind.DROP);
    datasets.undos.moveTo(table, RequestKind.UNDO);

    OfRuns old = runs;
    old.refusals.moveTo(table, RequestKind.REFUSED_JOB);
    Map<String, RequestedRun> jobs = new LinkedHashMap<>();
    old.lastingKeys.answers.forEach((key, kept) -> jobs.put(key, job(kept, runs)));
    table.adopt(RequestKind.JOB, jobs, old.lastingKeys.forgotten);
    old.lastingKeys.answers.clear();
    return table;
  }

  private static RequestedRun job(String kept, RunTable runs) {
    String[] parts = kept.split(" ", 2);
    @Nullable Long checksum = parts.length == 2 ? Long.valueOf(parts[1]) : null;
    return runs.find(kept)
        .map(run -> RequestedRun.of(run.info()))
        .orElseGet(() -> new RequestedRun(parts[0], checksum));
  }
}
