package org.evenmatch.dataset;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A data set at one moment: its batches, in the order in which they were confirmed. */
public record Snapshot(List<Batch> batches) {
  /** The fields that any batch has, in the order of first appearance. */
  public Set<String> fields() {
    Set<String> fields = new LinkedHashSet<>();
    Set<List<String>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    batches.stream().map(Batch::fields).filter(seen::add).forEach(fields::addAll);
    return fields;
  }

  /** The sources that its batches name, in the order of first appearance. */
  public Set<String> sources() {
    Set<String> sources = LinkedHashSet.newLinkedHashSet(batches.size());
    batches.stream().map(Batch::source).filter(Objects::nonNull).forEach(sources::add);
    return sources;
  }

  /** The batches that are of a source, or have ids of it. */
  public Snapshot ofSource(String source) {
    IdRange ids = IdRange.ofSource(source);
    return new Snapshot(
        batches.stream()
            .filter(batch -> batch.affects(ids) || source.equals(batch.source()))
            .toList());
  }

  /** The sources that have MARC records, by the version of the reader that made those. */
  public Map<Integer, Set<String>> marcSources() {
    Map<Integer, Set<String>> byReader = new TreeMap<>();
    for (Batch batch : batches) {
      if (batch.hasMarc()) {
        byReader
            .computeIfAbsent(batch.marcReader(), _ -> new LinkedHashSet<>())
            .add(Objects.requireNonNull(batch.source()));
      }
    }
    return byReader;
  }

  /** The uncompressed size of the ids and these fields, replaced rows included. */
  public long rawBytes(Set<String> fields) {
    long bytes = 0;
    for (Batch batch : batches) {
      bytes += batch.idBytes();
      for (Map.Entry<String, Long> field : batch.fieldBytes().entrySet()) {
        bytes += fields.contains(field.getKey()) ? field.getValue() : 0;
      }
    }
    return bytes;
  }

  /** An upper bound on the live records: it counts those that later batches replace or delete. */
  public long rows() {
    return batches.stream().mapToLong(batch -> batch.rows() - batch.displaced()).sum();
  }
}
