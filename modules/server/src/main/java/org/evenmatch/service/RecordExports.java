package org.evenmatch.service;

import java.time.Duration;
import java.util.UUID;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.export.LiveRecords;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.io.RecordExport;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Fixes a data set's snapshot for a reader of its records.
 *
 * <p>An <em>export</em> is a run that lists the live records. It is dropped as soon as its reader
 * holds it, so the snapshot stays exactly as long as that hold.
 */
public final class RecordExports {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "export";

  /** The kind of the exports of merged records. */
  public static final String MERGED = "merged";

  private static final Duration WAIT = Duration.ofSeconds(20);

  record Request(@Nullable String source, String format) {}

  private final RunClient runs;
  private final ReadLeases leases;
  private final FileSource files;

  public RecordExports(RunClient runs, ReadLeases leases, FileSource files) {
    this.runs = runs;
    this.leases = leases;
    this.files = files;
  }

  public static Flow flow(RunInfo run, Snapshot snapshot) {
    Request request = Wire.decode(run.input(), Request.class);
    return RecordExport.flow(snapshot, request.source(), OutputFormat.named(request.format()));
  }

  /** Waits for a new export, which the reader then holds. */
  public RunInfo begin(
      String dataset, @Nullable String source, OutputFormat format, @Nullable String reader) {
    NameRules.checkBatch(dataset, source);
    return hold(
        runs.start(
            KIND + " " + UUID.randomUUID(),
            KIND,
            dataset,
            Wire.encode(new Request(source, format.label()))),
        reader);
  }

  /** Waits for an export that has started, and leaves it to the reader's hold. */
  public RunInfo hold(RunInfo started, @Nullable String reader) {
    RunInfo run = started;
    try {
      while (!run.state().ended()) {
        run = runs.await(run.id(), WAIT);
      }
      leases.hold(run.id(), reader, false);
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.NOT_FOUND
          ? Failure.notNow(run.id() + " lapsed before it was read")
          : failure;
    }
    runs.drop(run.id());
    return run;
  }

  public RecordExport open(RunInfo run) {
    return new RecordExport(
        files,
        Wire.decode(CommittedJobs.result(run), LiveRecords.class),
        OutputFormat.named(Wire.decode(run.input(), Request.class).format()));
  }
}
