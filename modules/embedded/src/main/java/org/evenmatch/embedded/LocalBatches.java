package org.evenmatch.embedded;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.rename.RenamedSource;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.BinaryIds;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.embedded.Engine.Input;
import org.evenmatch.embedded.Engine.Loaded;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.format.input.WatchedFile;
import org.evenmatch.format.parquet.ParquetFooter;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.io.LoadSink;
import org.evenmatch.io.RejectList;
import org.evenmatch.io.RenamingTables;
import org.evenmatch.io.RoundedIds;
import org.evenmatch.io.StoredTitles;
import org.evenmatch.runtime.LocalFiles;

/** An engine's batches, and the loads that add to them. Its callers take turns. */
final class LocalBatches {
  /** A load that has been read, and is not yet part of the data set. */
  private record Draft(Batch batch, boolean prefixedIds, Loaded counts) {}

  /** A load's place: how many share the heap with it, and the data set that it will follow. */
  private record Turn(LocalFiles.Owner files, int atOnce, Supplier<Snapshot> before) {}

  private final EngineResources workspace;
  private final int loadsAtOnce;
  private final List<Batch> batches = new ArrayList<>();

  /** By the place of the batch that made each. */
  private final NavigableMap<Integer, Renaming> renamings = new ConcurrentSkipListMap<>();

  LocalBatches(EngineResources workspace, int loadsAtOnce) {
    this.workspace = workspace;
    this.loadsAtOnce = loadsAtOnce;
  }

  Snapshot snapshot() {
    return new Snapshot(List.copyOf(batches));
  }

  /** The renamings that a snapshot has had, and an earlier one has not. Any thread may ask. */
  List<Renaming> renamings(Snapshot earlier, Snapshot later) {
    int end = later.batches().size();
    return List.copyOf(renamings.subMap(Math.min(end, earlier.batches().size()), end).values());
  }

  /**
   * Renames records by a table, and then loads.
   *
   * @param overrides checks that the decisions can follow, and returns what makes them do so
   */
  Loaded load(Input input, Path table, Function<List<Renaming>, Runnable> overrides)
      throws IOException {
    InputFolders.requireReadable(table);
    try (LocalFiles.Owner files = workspace.files().newOwner();
        InputStream in = new WatchedFile(table).open()) {
      Draft draft = read(new Turn(files, 1, this::snapshot), input);
      RenamedSource renamed =
          new RenamedSource(
              new RenamedSource.Workspace(
                  workspace.files(), files, workspace.scratch(), workspace.slots()),
              snapshot(),
              draft.batch(),
              (_, _) -> false,
              null);
      renamed.rename(RenamingTables.read(table.toString(), in, input.options().source(), files));
      Runnable follow = overrides.apply(renamed.steps());
      List<FileRef> tables =
          renamed.steps().stream().flatMap(step -> step.files().stream()).toList();
      Loaded loaded =
          keep(
              new Draft(renamed.completedLoad(), draft.prefixedIds(), draft.counts()),
              files,
              tables);
      renamed.steps().forEach(step -> renamings.put(batches.size() - 1, step));
      follow.run();
      return loaded;
    } finally {
      workspace.noteNewFiles();
    }
  }

  Loaded load(Input input) throws IOException {
    return load(input.options(), input.skipUnreadable(), sink -> readFiles(input, sink));
  }

  Loaded load(ReadOptions options, boolean skipUnreadable, IOConsumer<LoadSink> records)
      throws IOException {
    try (LocalFiles.Owner files = workspace.files().newOwner()) {
      Turn turn = new Turn(files, 1, this::snapshot);
      return keep(read(turn, options, skipUnreadable, records), files, List.of());
    } finally {
      workspace.noteNewFiles();
    }
  }

  void loadAll(List<Input> inputs, BiConsumer<Input, Loaded> done) throws IOException {
    int atOnce = Math.min(loadsAtOnce, inputs.size());
    if (atOnce <= 1
        || !inputs.stream()
            .flatMap(input -> input.paths().stream())
            .allMatch(LocalBatches::canBeReadEarly)) {
      for (Input input : inputs) {
        done.accept(input, load(input));
      }
      return;
    }
    List<LocalFiles.Owner> owners = inputs.stream().map(_ -> workspace.files().newOwner()).toList();
    // Loads start in order, so one that waits for earlier ones never keeps them from a thread.
    try (ExecutorService threads =
        Executors.newFixedThreadPool(atOnce, Thread.ofPlatform().name("load-", 0).factory())) {
      try {
        Snapshot start = snapshot();
        List<Future<Draft>> drafts = new CopyOnWriteArrayList<>();
        for (Input input : inputs) {
          int place = drafts.size();
          Turn turn =
              new Turn(owners.get(place), atOnce, () -> after(start, drafts.stream().limit(place)));
          drafts.add(threads.submit(() -> Uncheck.get(() -> read(turn, input))));
        }
        for (int i = 0; i < inputs.size(); i++) {
          done.accept(inputs.get(i), keep(Waits.result(drafts.get(i)), owners.get(i), List.of()));
        }
      } finally {
        threads.shutdownNow();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      owners.forEach(LocalFiles.Owner::close);
      workspace.noteNewFiles();
    }
  }

  /** No interrupt ends the wait for a pipe's writer. */
  private static boolean canBeReadEarly(Path path) {
    return Files.isRegularFile(path) || Files.isDirectory(path);
  }

  private static Snapshot after(Snapshot start, Stream<Future<Draft>> loads) {
    List<Batch> all = new ArrayList<>(start.batches());
    loads.forEach(load -> all.add(Waits.result(load).batch()));
    return new Snapshot(all);
  }

  private Draft read(Turn turn, Input input) throws IOException {
    return read(turn, input.options(), input.skipUnreadable(), sink -> readFiles(input, sink));
  }

  private Draft read(
      Turn turn, ReadOptions options, boolean skipUnreadable, IOConsumer<LoadSink> records)
      throws IOException {
    NameRules.checkSource(options.source());
    List<Reject> rejects = new ArrayList<>();
    try (BatchWriter writer =
            new BatchWriter(turn.files(), workspace.scratch(), workspace.slots());
        LocalPieceReaders readers =
            new LocalPieceReaders(workspace, turn.files(), writer::append, turn.atOnce());
        LoadSink sink =
            new LoadSink(
                writer,
                readers,
                skipUnreadable ? reject -> RejectList.add(reject, rejects) : null,
                null,
                id -> StoredTitles.has(workspace.files(), turn.before().get(), id),
                workspace.budget(),
                workspace.scratch())) {
      records.accept(sink);
      Batch batch = writer.finish(options.source(), false).withBinaryIds(sink.binaryIds());
      sink.checkOrder(writer, options);
      List<String> suspects = RoundedIds.suspects(sink.doubtedIds());
      String rounded =
          suspects.isEmpty()
              ? null
              : RoundedIds.refusal(
                  suspects, options.source(), workspace.files(), turn.before().get());
      List<String> doubled = writer.doubledIds(options.source());
      String refusal =
          rounded == null && !options.prefixedIds() && !doubled.isEmpty()
              ? SourcePrefixes.refusalOfExport(workspace.files(), doubled, turn.before().get())
              : rounded;
      if (refusal != null) {
        throw Failure.badInput(refusal);
      }
      var lossy = sink.lossyOriginals();
      return new Draft(
          batch,
          options.prefixedIds(),
          new Loaded(
              batch.rows(),
              batch.displaced(),
              batch.deletions(),
              List.copyOf(rejects),
              lossy == null ? 0 : lossy.records(),
              lossy == null ? null : lossy.first()));
    }
  }

  private Loaded keep(Draft draft, LocalFiles.Owner files, List<FileRef> more) {
    Batch batch = draft.batch();
    String source = batch.source();
    if (!draft.prefixedIds() && source == null) {
      SourcePrefixes.checkIds(
          workspace.files(), batch, SourcePrefixes.within(batch.ids(), batches.stream()));
    } else if (!draft.prefixedIds() && source != null) {
      SourcePrefixes.checkName(workspace.files(), source, batches);
    }
    List<Integer> binary = BinaryIds.lengths(batches.stream(), source);
    String refusal =
        draft.prefixedIds()
            ? null
            : BinaryIds.refusal(workspace.files(), batch, binary, this::snapshot);
    if (refusal != null) {
      throw Failure.badInput(refusal);
    }
    files.keep(Stream.concat(batch.files().stream(), more.stream()).toList());
    batches.add(batch);
    return draft.counts();
  }

  private void readFiles(Input input, LoadSink load) throws IOException {
    RecordSink sink = input.numberRows() ? new NumberedRows(load, input.options().source()) : load;
    List<Path> files = new ArrayList<>();
    for (Path path : input.paths()) {
      files.addAll(InputFolders.files(path));
    }
    for (Path file : files) {
      InputFolders.requireReadable(file);
      try (InputStream in = new WatchedFile(file).open()) {
        byte[] footer = Files.isRegularFile(file) ? ParquetFooter.of(file) : new byte[0];
        RecordFiles.read(file.toString(), in, footer, input.options(), workspace.scratch(), sink);
      }
    }
  }
}
