package org.evenmatch.service.load;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.dataset.write.FirstIds;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.BatchCommitter;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.RenamingChange;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.metadata.batch.ConfirmBundle;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.evenmatch.metadata.batch.CurrentBatchesOfEach;
import org.evenmatch.metadata.batch.RefuseBatch;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a staged batch would do, refuses what looks like a mistake, and confirms the rest.
 */
final class BatchConfirmer {
  /** A source may lose this many records, whatever share of it they are. */
  private static final int FREE_SHRINK = 10;

  private static final int UNKNOWN_IDS_NAMED = 5;
  private static final int LONGEST_NAMED_ID = 100;

  /** A batch that is not checked for shrinkage then does without its counts. */
  private static final int RECOUNTS = 1;

  private static final int CHECKED_RECOUNTS = 20;

  /** After so many, later changes wait. */
  private static final int PATIENT_RECOUNTS = 2;

  private static final int COUNTS_AT_ONCE = 4;
  private static final int REFUSALS_AT_ONCE = 32;

  private final Cluster cluster;
  private final Metadata metadata;
  private final BatchCounter counter;
  private final Renamer renamer;
  private final UnaryOperator<List<FileRef>> restore;
  private final DiskShare share;

  BatchConfirmer(
      Cluster cluster,
      BatchCounter counter,
      Renamer renamer,
      UnaryOperator<List<FileRef>> restore,
      DiskShare share) {
    this.cluster = cluster;
    metadata = cluster.metadata();
    this.counter = counter;
    this.renamer = renamer;
    this.restore = restore;
    this.share = share;
  }

  /**
   * Returns the receipt of the batch's key, or throws {@link Overtaken}. A refusal is final: the
   * log decides between attempts under one key, of which some may find the batch fit.
   *
   * @param ids those of a deletion, if they are known
   * @param atStart its source when its upload began; if that had no batches, the log is not asked
   *     again. Null if it has been overtaken before.
   */
  BatchReceipt confirm(
      StagedBatch staged,
      Caller caller,
      @Nullable FirstIds ids,
      CurrentBatches.@Nullable Answer atStart) {
    try (UploadTurn turn = new UploadTurn(cluster, staged)) {
      try {
        return countAndConfirm(staged, caller, ids, atStart, turn);
      } catch (Overtaken again) {
        if (atStart == null) {
          turn.keepFrom(again.position());
        }
        throw again;
      }
    } catch (Failure failure) {
      if (!Refusals.isRefusal(failure)) {
        throw failure;
      }
      return refuse(staged.upload(), failure).orElseThrow(() -> failure);
    }
  }

  /** Makes the refusal of an input final, unless another attempt has saved the same input. */
  BatchReceipt settle(
      Upload upload, BatchRequest.Refused refused, WatchedFiles files, boolean wantsRejects)
      throws IOException {
    if (files.isBroken()) {
      throw refused.failure;
    }
    BatchReceipt saved = refuse(upload, refused.failure).orElseThrow(() -> refused.failure);
    Fingerprint sent = refused.fingerprint;
    sent.addRest(files);
    BatchReceipt same = Fingerprint.check(saved, sent.value(), sent.digest());
    if (wantsRejects && same.rejected() > 0) {
      throw Failure.notNow(
          "batch %d is saved, but this node cannot list its rejects again: %s"
              .formatted(same.batch(), refused.failure.getMessage()));
    }
    return same;
  }

  /** Makes a refusal final, or returns the receipt of an attempt that has saved the batch. */
  Optional<BatchReceipt> refuse(Upload upload, Failure failure) {
    return Optional.ofNullable(metadata.submit(RefuseBatch.of(upload, failure)).receipt());
  }

  private BatchReceipt countAndConfirm(
      StagedBatch staged,
      Caller caller,
      @Nullable FirstIds ids,
      CurrentBatches.@Nullable Answer atStart,
      UploadTurn turn) {
    boolean checked = isChecked(staged);
    boolean needed = checked || staged.deletion() || staged.renamed() != null;
    // Stored versions that are out of date would undo a change.
    boolean exact = checked || BatchCounter.readsStoredRecords(staged);
    // Without a position of its client's, an overtaken batch passes only by its counts.
    int wanted = caller.implied() ? CHECKED_RECOUNTS : RECOUNTS;
    CurrentBatches query = BatchCounter.query(staged, needed);
    // A deletion may be refused for what it finds, so it needs a fresh look.
    CurrentBatches.Answer empty =
        atStart == null || atStart.batches() == null || staged.deletion() ? null : atStart;
    for (int recounts = empty == null ? 0 : -1; recounts <= CHECKED_RECOUNTS; recounts++) {
      if (recounts >= 0) {
        turn.await(recounts >= PATIENT_RECOUNTS);
      }
      BatchCounter.Count fit =
          counter.count(
              query,
              empty != null && recounts < 0 ? empty : metadata.query(query),
              staged,
              needed,
              true,
              ids == null ? _ -> {} : ids::mark);
      check(staged, fit);
      BatchCounter.Count count = counter.hold(query, staged, fit);
      if (count == null) {
        continue;
      }
      if (caller.library()) {
        share.check(
            staged.upload().dataset(),
            count.batch(),
            count.effect(),
            count.renamed() == null ? List.of() : count.renamed().steps());
      }
      RenamingChange renaming = renamer.change(staged, count.renamed());
      boolean completed = count.batch().rows() > staged.batch().rows() || renaming != null;
      boolean mustBeExact =
          exact || renaming != null || (count.effect() != null && recounts < wanted);
      List<String> unknown = ids == null ? List.of() : named(ids);
      ConfirmBatch.Answer answer =
          submit(
              Stream.concat(
                  count.batch().files().stream(),
                  renaming == null ? Stream.empty() : renaming.files()),
              live -> {
                Batch batch = count.batch().withFiles(live);
                return new ConfirmBatch(
                    staged.with(completed ? staged.batch() : batch, unknown),
                    caller.position(),
                    info(staged, count),
                    count.before().position(),
                    mustBeExact,
                    caller.implied(),
                    completed ? batch : null,
                    renaming == null ? null : renaming.withFiles(live));
              });
      if (answer.receipt() != null) {
        return answer.receipt();
      }
      if (answer.overtakenAt() != null) {
        if (ids != null && staged.firstIds() == null) {
          // The node that confirms it must name the ids that are unknown by then.
          return countAndConfirm(staged.withFirstIds(ids.ids()), caller, ids, null, turn);
        }
        throw new Overtaken(answer.overtakenAt(), staged.upload().id());
      }
    }
    throw Failure.notNow(
        Objects.requireNonNullElse(staged.batch().source(), staged.upload().dataset())
            + (checked
                ? " changes too fast to check what --replace removes"
                : " changes too fast to compare the batch with its stored records"));
  }

  /** Confirms what it can of a bundle. */
  BundleOutcome confirmBundle(
      Upload upload, Map<String, StagedBatch> bySource, @Nullable Long position) {
    List<StagedBatch> staged = List.copyOf(bySource.values());
    List<CurrentBatches> queries =
        staged.stream().map(each -> BatchCounter.query(each, isChecked(each))).toList();
    List<CurrentBatches.Answer> before =
        metadata.query(new CurrentBatchesOfEach(queries)).answers();
    List<Optional<ConfirmBatch>> counted =
        Parallel.map(
            IntStream.range(0, staged.size()).boxed().toList(),
            COUNTS_AT_ONCE,
            i -> counted(staged.get(i), queries.get(i), before.get(i), position));
    List<ConfirmBatch> bundle = counted.stream().flatMap(Optional::stream).toList();
    Map<String, BatchReceipt> receipts = new ConcurrentHashMap<>();
    Map<String, String> refusals = new ConcurrentHashMap<>();
    try {
      receipts.putAll(
          submit(
                  bundle.stream().flatMap(it -> it.staged().batch().files().stream()),
                  live -> new ConfirmBundle(upload, withFiles(bundle, live)))
              .receipts());
    } catch (Failure failure) {
      if (!Refusals.isRefusal(failure)) {
        throw failure;
      }
      // After any other refusal, each gets its final answer when it is loaded alone.
      if (Refusals.isFull(failure)) {
        Parallel.map(
            bundle.stream().filter(ConfirmBatch::grows).map(ConfirmBatch::staged).toList(),
            REFUSALS_AT_ONCE,
            each -> {
              String source = Objects.requireNonNull(each.batch().source());
              try {
                refuse(each.upload(), failure)
                    .ifPresentOrElse(
                        receipt -> receipts.put(source, receipt),
                        () -> refusals.put(source, failure.getMessage()));
              } catch (Failure earlier) {
                if (!Refusals.isRefusal(earlier)) {
                  throw earlier;
                }
                refusals.put(source, earlier.getMessage());
              }
              return source;
            });
      }
    }
    bySource.forEach(
        (source, each) ->
            receipts.computeIfPresent(
                source,
                (_, receipt) -> receipt.isOf(each.fingerprint(), each.digest()) ? receipt : null));
    return new BundleOutcome(receipts, refusals);
  }

  private Optional<ConfirmBatch> counted(
      StagedBatch staged,
      CurrentBatches query,
      CurrentBatches.Answer before,
      @Nullable Long position) {
    try {
      BatchCounter.Count count =
          counter.count(query, before, staged, isChecked(staged), false, _ -> {});
      check(staged, count);
      if (count.lacking() != null) {
        // Only an upload of its own can store the records that it holds.
        return Optional.empty();
      }
      return Optional.of(
          new ConfirmBatch(staged, position, info(staged, count), count.before().position(), true));
    } catch (Failure _) {
      // Loaded alone, it meets the same failure and reports it.
      return Optional.empty();
    }
  }

  /** Checks and counts a load on top of some batches. Null if those could not be read. */
  BatchCommitter.@Nullable Counted countSmall(
      SmallLoad load, long began, CurrentBatches.Answer before) {
    StagedBatch staged = load.staged();
    FirstIds ids = FirstIds.of(Objects.requireNonNullElse(staged.firstIds(), List.of()));
    BatchCounter.Count count =
        counter.count(
            BatchCounter.query(staged, true), before, staged, staged.deletion(), false, ids::mark);
    if (!count.before().equals(before)) {
      return null;
    }
    check(staged, count);
    if (load.library()) {
      share.check(load.dataset(), count.batch(), count.effect(), List.of());
    }
    return new BatchCommitter.Counted(
        staged.withFirstIds(null).with(staged.batch(), named(ids)), info(staged, count), began);
  }

  /** Whether a dump must learn what it lacks. Damage counts under any limit. */
  private static boolean isChecked(StagedBatch staged) {
    return staged.batch().replaces()
        && (staged.maxShrink() < 100 || staged.damage() != null || staged.unread() != null);
  }

  private static BatchInfo info(StagedBatch staged, BatchCounter.Count count) {
    BatchEffect effect = count.effect();
    if (effect != null && staged.batch().replaces()) {
      // The stored versions of its rejects are in the batch, but replace nothing.
      long held = count.batch().hold() == null ? 0 : count.batch().hold().records();
      long kept = count.batch().rows() - staged.batch().rows() - held;
      effect =
          new BatchEffect(
              effect.added(), effect.replaced() - kept, effect.removed(), effect.unknown());
    }
    return new BatchInfo(
        System.currentTimeMillis(), staged.files(), effect, count.live(), null, count.held());
  }

  private void check(StagedBatch staged, BatchCounter.Count count) {
    String dataset = staged.upload().dataset();
    String source = staged.batch().source();
    if (count.refusal() != null) {
      throw Failure.badInput(count.refusal());
    }
    boolean apart = Boolean.FALSE.equals(staged.prefixedIds());
    if (apart && !staged.deletion()) {
      counter.checkPrefixes(dataset, count.batch(), count.before());
    }
    BatchEffect effect = count.effect();
    if (effect == null) {
      return;
    }
    if (staged.deletion() && !count.before().datasetExists()) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
    // A batch without a source may have loaded ids that start with this one's name.
    if (staged.deletion() && !count.before().sourceExists() && (apart || effect.removed() == 0)) {
      throw Failure.notFound(
          "%s has no source named %s; 'evenmatch datasets %s' lists its sources"
              .formatted(dataset, source, dataset));
    }
    long live = effect.replaced() + effect.removed();
    BigDecimal allowed = BigDecimal.valueOf(staged.maxShrink()).multiply(BigDecimal.valueOf(live));
    int kept = count.batch().rows() - staged.batch().rows();
    long lacking = effect.removed() + kept;
    if (staged.batch().replaces()
        && lacking > FREE_SHRINK
        && BigDecimal.valueOf(100 * lacking).compareTo(allowed) > 0) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "--replace would remove%s %,d of the %,d records of %s, which is over %s%%; nothing was changed."
                  + " If the files are whole, repeat with --max-shrink %d",
              kept > 0 ? ", or fail to renew," : "",
              lacking,
              live,
              source,
              BigDecimal.valueOf(staged.maxShrink()).stripTrailingZeros().toPlainString(),
              Math.ceilDiv(100 * lacking, live)));
    }
  }

  private static List<String> named(FirstIds ids) {
    return ids.takeMarked(UNKNOWN_IDS_NAMED).stream()
        .map(id -> NameRules.shorten(id, LONGEST_NAMED_ID))
        .toList();
  }

  private static List<ConfirmBatch> withFiles(
      List<ConfirmBatch> bundle, UnaryOperator<FileRef> live) {
    return bundle.stream()
        .map(
            it ->
                new ConfirmBatch(
                    it.staged().with(it.staged().batch().withFiles(live), List.of()),
                    it.position(),
                    it.info(),
                    it.countedAt(),
                    it.exact()))
        .toList();
  }

  /** Makes sure before each try that every copy is on a live node, and names those nodes. */
  private <R> R submit(
      Stream<FileRef> files, Function<UnaryOperator<FileRef>, Command<R>> command) {
    List<FileRef> all = files.distinct().toList();
    Supplier<Command<R>> confirmed =
        () -> {
          Map<String, FileRef> live =
              restore.apply(all).stream().collect(Collectors.toMap(FileRef::name, file -> file));
          return command.apply(file -> live.getOrDefault(file.name(), file));
        };
    return metadata.submit(confirmed.get(), confirmed);
  }
}
