package org.evenmatch.service;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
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
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;
import org.evenmatch.metadata.run.HoldReferences;
import org.evenmatch.metadata.run.StartLeased;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.security.Role;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Fixes a data set's snapshot for a reader of its records.
 *
 * <p>An <em>export</em> is a run that lists the live records. Its reader holds it from the start,
 * and both the run and its snapshot stay exactly as long as that hold.
 */
public final class RecordExports {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "export";

  /** The kind of the exports of merged records. */
  public static final String MERGED = "merged";

  /** The kind of the runs that make an archived edition again, for a search. */
  public static final String REWIND = "rewind";

  /** The kind of the runs that count each source's duplicates and missing fields. */
  public static final String SURVEY = "survey";

  /** The kind of the holds on publications. */
  public static final String READ = "read";

  private static final Duration WAIT = Duration.ofSeconds(20);

  /** Before format 8, {@code held} was null. */
  record Request(@Nullable String source, @Nullable Boolean held, String format) {}

  /**
   * Who begins an export.
   *
   * @param name under which it holds the export, or null
   * @param source that of its credential, if its role has one
   */
  public record Reader(@Nullable String name, Role role, @Nullable String source) {}

  /**
   * Exports of like size. Each role may store so many at once, and one source a quarter of those.
   */
  public enum Group {
    RECORDS(KIND, 64),
    ALL_MERGED(MERGED, 8),
    SOME_MERGED(MERGED, 64),
    REWOUND(REWIND, 16),
    SURVEYS(SURVEY, 16),
    PUBLISHED(READ, 1_024);

    private final String kind;
    private final int most;

    Group(String kind, int most) {
      this.kind = kind;
      this.most = most;
    }

    List<StartLeased.Limit> limits(Reader reader) {
      String ofRole = "%s%s %s ".formatted(RunTable.LEASED, name(), reader.role().name());
      StartLeased.Limit all = new StartLeased.Limit(ofRole, most);
      return reader.source() == null
          ? List.of(all)
          : List.of(all, new StartLeased.Limit(ofRole + reader.source() + ":", most / 4));
    }
  }

  private final Metadata metadata;
  private final RunClient runs;
  private final ReadLeases leases;
  private final FileSource files;

  public RecordExports(Metadata metadata, RunClient runs, ReadLeases leases, FileSource files) {
    this.metadata = metadata;
    this.runs = runs;
    this.leases = leases;
    this.files = files;
  }

  public static Flow flow(RunInfo run, Snapshot snapshot) {
    Request request = Wire.decode(run.input(), Request.class);
    return RecordExport.flow(
        snapshot,
        request.source(),
        Boolean.TRUE.equals(request.held()),
        OutputFormat.named(request.format()));
  }

  /** Waits for a new export, which the reader then holds. */
  public RunInfo begin(
      String dataset, @Nullable String source, boolean held, OutputFormat format, Reader reader) {
    NameRules.checkBatch(dataset, source);
    byte[] input = Wire.encode(new Request(source, held, format.label()));
    return begin(Group.RECORDS, dataset, input, List.of(), reader);
  }

  /** The same for any group. If the wait is interrupted, the run goes at once. */
  public RunInfo begin(
      Group group, String dataset, byte[] input, List<String> references, Reader reader) {
    RunInfo run = metadata.submit(start(group, dataset, input, references, reader));
    String id = run.id();
    try (ReadLeases.Renewal _ = leases.renew(id, reader.name())) {
      while (!run.state().ended()) {
        run = runs.await(id, WAIT);
      }
      runs.drop(id);
      return run;
    } catch (Failure failure) {
      leases.releaseSoon(id, reader.name());
      throw failure.kind() == Failure.Kind.NOT_FOUND
          ? Failure.notNow(id + " lapsed before it was read")
          : failure;
    }
  }

  /**
   * Keeps the files of some references, and a value, for as long as the reader holds the answer.
   */
  public RunInfo hold(String dataset, byte[] input, List<String> references, Reader reader) {
    return metadata.submit(
        new HoldReferences(start(Group.PUBLISHED, dataset, input, references, reader)));
  }

  private static StartLeased start(
      Group group, String dataset, byte[] input, List<String> references, Reader reader) {
    List<StartLeased.Limit> limits = group.limits(reader);
    StartRun start =
        new StartRun(
            limits.getLast().keyPrefix() + UUID.randomUUID(),
            group.kind,
            dataset,
            false,
            input,
            InstantSource.system().millis());
    return new StartLeased(start, references, ReadLeases.checked(reader.name()), limits);
  }

  public RecordExport open(RunInfo run) {
    return new RecordExport(
        files,
        Wire.decode(CommittedJobs.result(run), LiveRecords.class),
        OutputFormat.named(Wire.decode(run.input(), Request.class).format()));
  }
}
