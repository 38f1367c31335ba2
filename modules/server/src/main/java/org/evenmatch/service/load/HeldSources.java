package org.evenmatch.service.load;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.ReusableRows;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.batch.HeldBatches;
import org.evenmatch.store.ReplicaReport;
import org.jspecify.annotations.Nullable;

/**
 * Opens the rows that the dumps of one upload may reuse. A dump is how a user repairs a source, so
 * it reuses only files whose holders have just verified every byte of their copies.
 */
final class HeldSources {
  private final Metadata metadata;
  private final Datasets.Storage storage;
  private final Path scratch;
  private final ChunkSlots slots;
  private final String upload;

  /** By name, whether a file is sound. The sources of a bundle share packs. */
  private final Map<String, Boolean> verdicts = new HashMap<>();

  private HeldBatches.@Nullable Answer latest;

  HeldSources(
      Metadata metadata, Datasets.Storage storage, Path scratch, ChunkSlots slots, String upload) {
    this.metadata = metadata;
    this.storage = storage;
    this.scratch = scratch;
    this.slots = slots;
    this.upload = upload;
  }

  /**
   * The files that have a good copy and no bad one. Confirming a batch replaces copies that are out
   * of reach.
   */
  static List<FileRef> sound(ReplicaReport report) {
    Set<String> faulty =
        report.faults().stream()
            .filter(fault -> fault.problem() != ReplicaReport.Problem.UNREACHABLE)
            .map(ReplicaReport.Fault::file)
            .collect(Collectors.toSet());
    return report.files().stream()
        .filter(file -> !file.holders().isEmpty() && !faulty.contains(file.name()))
        .toList();
  }

  /**
   * Null if the request is no dump, or its source has nothing to reuse.
   *
   * @param following how many more sources the upload may bring
   */
  @Nullable ReusableRows open(BatchRequest request, int following) {
    String source = request.options().source();
    if (source == null || request.replacement() == null) {
      return null;
    }
    if (latest == null || !latest.covers(source)) {
      latest = metadata.query(new HeldBatches(upload, source, following));
    }
    List<Batch> batches =
        latest.held().batches().stream().filter(batch -> source.equals(batch.source())).toList();
    List<FileRef> unchecked = new ArrayList<>();
    for (Batch batch : batches) {
      for (FileRef file : batch.files()) {
        if (verdicts.putIfAbsent(file.name(), false) == null) {
          unchecked.add(file);
        }
      }
    }
    if (!unchecked.isEmpty()) {
      storage.sound().apply(unchecked).forEach(file -> verdicts.put(file.name(), true));
    }
    return ReusableRows.of(
        batches,
        file -> verdicts.getOrDefault(file.name(), false),
        storage.files(),
        scratch,
        slots);
  }
}
