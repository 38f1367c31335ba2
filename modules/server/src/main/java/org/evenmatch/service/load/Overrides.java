package org.evenmatch.service.load;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.InputLimits;
import org.evenmatch.io.OverrideTables;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.OverrideRoom;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.batch.ChangeOverrides;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.UnlessOvertaken;
import org.jspecify.annotations.Nullable;

/** Makes, forgets and lists the overrides of data sets. Each change is applied once for its key. */
public final class Overrides {
  /** An override of more sources counts as a change of the whole data set. */
  private static final int MOST_SOURCES = 16;

  /** What a request asks for. */
  public enum Action {
    TOGETHER,
    MOVE,
    APART,
    SPLIT,
    FORGET
  }

  /**
   * A request, as the API takes it.
   *
   * @param publication the one in which the caller saw the records, which must not have changed
   *     since
   * @param replaces if not null, the times of the only decisions that it may replace or forget. A
   *     split must list the newest decision among the members of its entity too.
   */
  public record Request(
      Action action,
      List<String> ids,
      @Nullable String by,
      @Nullable String reason,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long publication,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Instant> replaces) {
    public Request {
      replaces = replaces == null ? null : List.copyOf(replaces);
    }

    public Request(Action action, List<String> ids, @Nullable String by, @Nullable String reason) {
      this(action, ids, by, reason, null, null);
    }
  }

  /** {@code removed} counts the decisions that the change replaced or forgot. */
  public record Receipt(String dataset, int removed) {}

  /** Of a table's {@code rows}, {@code added} did not stand yet, and replaced {@code removed}. */
  public record TableReceipt(String dataset, int rows, int added, int removed) {}

  /**
   * Reads the latest publication, and refuses if the entity has changed since the one {@code seen}.
   */
  public interface Published {
    List<String> membersWith(String dataset, @Nullable Long seen, String recordId, int most);
  }

  private final Published published;
  private final Cluster cluster;
  private final Metadata metadata;
  private final FileSource files;

  public Overrides(Cluster cluster, FileSource files, Published published) {
    this.cluster = cluster;
    this.published = published;
    metadata = cluster.metadata();
    this.files = files;
  }

  /** The decisions that stand, oldest first. */
  public List<Decision> list(String dataset) {
    return List.of(metadata.query(new ListOverrides(dataset, null, null)));
  }

  /** Applies a request, or refuses it and changes nothing. */
  public Receipt change(String dataset, Caller caller, Request request) {
    NameRules.checkBatch(dataset, null);
    List<String> ids = request.ids();
    if (request.action() == Action.SPLIT ? ids.isEmpty() : ids.size() != 2) {
      throw Failure.badInput("an override needs two records, and --split at least one");
    }
    ids.forEach(Overrides::requireShort);
    Decision decision = null;
    String refusal = null;
    if (request.action() != Action.FORGET) {
      Decision.Kind kind = Decision.Kind.valueOf(request.action().name());
      Decision.Note note =
          Decision.Note.of(kind, System.currentTimeMillis(), request.by(), request.reason());
      try {
        decision = decide(dataset, request, note);
      } catch (Failure failure) {
        // The log decides between attempts under one key, of which some may find the records.
        if (!Refusals.isRefusal(failure)) {
          throw failure;
        }
        refusal = Refusals.reason(failure);
      }
    }

    ChangeOverrides change =
        new ChangeOverrides(
            dataset,
            caller.key(),
            caller.fingerprint().with(Wire.encode(request)),
            decision,
            request.action() == Action.FORGET ? ids : List.of(),
            refusal,
            request.replaces == null
                ? null
                : request.replaces.stream().map(Instant::toEpochMilli).toList(),
            request.action() == Action.FORGET,
            request.action() == Action.SPLIT,
            null);
    return new Receipt(
        dataset,
        submit(caller, change, decision == null ? ids.stream() : decision.ids()).orThrow());
  }

  /** Adds the rows of a table in one log entry. Their records need not be live. */
  public TableReceipt addAll(String dataset, Caller caller, Datasets.File table)
      throws IOException {
    NameRules.checkBatch(dataset, null);
    List<Decision> rows = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    MessageDigest digest = StrongHash.newDigest();
    OverrideTables.read(
        table.name(),
        table.bytes(),
        true,
        row -> {
          row.ids().forEach(Overrides::requireShort);
          // What no node could keep must not fill this one.
          OverrideRoom.require(
              bytes.addAndGet(OverrideRoom.bytes(row)), Runtime.getRuntime().maxMemory());
          digest.update(Wire.encode(row));
          rows.add(row);
        });
    long fingerprint = caller.fingerprint().with(digest.digest());
    ChangeOverrides change =
        new ChangeOverrides(
            dataset, caller.key(), fingerprint, null, List.of(), null, null, null, null, rows);
    ChangeOverrides.Answer answer = submit(caller, change, rows.stream().flatMap(Decision::ids));
    int removed = answer.orThrow();
    return new TableReceipt(dataset, rows.size(), Objects.requireNonNull(answer.added()), removed);
  }

  /** It takes turns with the loads of its sources, so that neither can keep the other out. */
  private ChangeOverrides.Answer submit(Caller caller, ChangeOverrides change, Stream<String> ids) {
    List<String> sources =
        ids.map(id -> id.substring(0, Math.max(0, id.indexOf(':'))))
            .distinct()
            .limit(MOST_SOURCES + 1L)
            .toList();
    List<String> named =
        sources.size() > MOST_SOURCES || sources.contains("") ? List.of() : sources;
    List<UploadTurn> turns =
        UnlessOvertaken.eachOf(named).stream()
            .map(source -> ChangeTurns.Change.ofOverride(change.dataset(), source, change.key()))
            .map(each -> new UploadTurn(cluster, each))
            .toList();
    try {
      turns.forEach(UploadTurn::giveWay);
      return caller.submit(metadata, change.dataset(), ChangeOverrides.SOURCE, change, named);
    } catch (Overtaken later) {
      turns.forEach(turn -> turn.keepFrom(later.position()));
      throw later;
    } finally {
      turns.forEach(UploadTurn::close);
    }
  }

  private static void requireShort(String id) {
    if (id.getBytes(StandardCharsets.UTF_8).length > InputLimits.ID_BYTES) {
      throw Failure.badInput(
          "no record has an id of over %,d bytes".formatted(InputLimits.ID_BYTES));
    }
  }

  private Decision decide(String dataset, Request request, Decision.Note note) {
    List<String> ids = request.ids();
    if (note.kind() == Decision.Kind.SPLIT) {
      Decision split =
          Decision.split(
              ids,
              published.membersWith(
                  dataset, request.publication(), ids.getFirst(), Decision.MAX_RECORDS + 1),
              note);
      requireLive(dataset, ids);
      return split;
    }
    if (request.publication() != null) {
      ids.forEach(id -> published.membersWith(dataset, request.publication(), id, 0));
    }
    requireLive(dataset, ids);
    return Decision.of(ids.getFirst(), ids.getLast(), note);
  }

  /** Asks for each source apart, as a range across sources has the batches of all in between. */
  private void requireLive(String dataset, List<String> ids) {
    ids.stream()
        .collect(
            Collectors.groupingBy(
                id -> id.substring(0, id.indexOf(':') + 1),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .forEach(some -> requireLiveInRange(dataset, some));
  }

  private void requireLiveInRange(String dataset, List<String> ids) {
    Set<String> live = liveIds(metadata, files, dataset, ids);
    for (String id : ids) {
      if (!live.contains(id)) {
        throw Failure.badInput(dataset + " has no live record " + id);
      }
    }
  }

  /** Which of one or more ids are live now. It reads the batches of their whole range. */
  private static Set<String> liveIds(
      Metadata metadata, FileSource files, String dataset, List<String> ids) {
    IdRange range =
        ids.stream()
            .map(id -> IdRange.of(id.getBytes(StandardCharsets.UTF_8)))
            .reduce(IdRange::span)
            .orElseThrow();
    CurrentBatches query = new CurrentBatches(dataset, null, range, Integer.MAX_VALUE);
    CurrentBatches.Answer before = metadata.query(query);
    try {
      return RecordLookup.liveIds(
          FileWork.Runner.here(files), Objects.requireNonNull(before.batches()), ids);
    } catch (Failure failure) {
      CurrentBatches.Answer now = metadata.query(query);
      // Nothing pins the batches, so a file may have gone with its batch.
      throw BatchCounter.fileNames(now).equals(BatchCounter.fileNames(before))
          ? failure
          : Failure.notNow("the data set changed while it was read");
    }
  }
}
