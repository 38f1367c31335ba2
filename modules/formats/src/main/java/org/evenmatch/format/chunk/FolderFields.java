package org.evenmatch.format.chunk;

import java.util.LinkedHashMap;
import java.util.Map;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file's records the {@link HivePartitions} of its path. A folder supplies only the fields
 * that the file lacks, so either all records take a folder's value or none does.
 */
final class FolderFields {
  /** A value is read when a record first needs it, as the file may state its type or have it. */
  private static final class Partition {
    final String text;
    HivePartitions.Type type;
    @Nullable String value;

    Partition(String text, HivePartitions.Type type) {
      this.text = text;
      this.type = type;
    }
  }

  private final ChunkBuilder records;
  private final Map<Field, Partition> supplied = new LinkedHashMap<>();

  /** Whether the values have gone into earlier records. */
  private boolean used;

  FolderFields(ChunkBuilder records, ReaderState state) {
    this.records = records;
    used = state.count() > 0;
  }

  void addAll(String path, HivePartitions.Type type) {
    try {
      HivePartitions.of(path).forEach((name, text) -> add(records.register(name), text, type));
    } catch (BadRecord e) {
      throw records.unreadable("its path", e.reason());
    }
  }

  private void add(Field field, String text, HivePartitions.Type type) {
    if (!field.isNamed()) {
      supplied.putIfAbsent(
          field, new Partition(text, field.equals(records.id()) ? HivePartitions.Type.TEXT : type));
    }
  }

  void type(String name, HivePartitions.Type type) {
    supplied.forEach(
        (field, partition) -> {
          if (field.name().equals(name) && !field.equals(records.id())) {
            partition.type = type;
          }
        });
  }

  /** Notes that the file has this field itself. */
  void withdraw(Field field) {
    if (supplied.remove(field) != null && used) {
      throw records.unreadable(
          "its path",
          "a folder's name gave earlier records the field '%s', which a later one has itself; load the file from inside that folder"
              .formatted(field.name()));
    }
  }

  int size() {
    return supplied.size();
  }

  /** Adds the values to the staged record. */
  void stage() {
    if (!supplied.isEmpty()) {
      used = true;
      supplied.forEach((field, partition) -> records.add(field, valueOf(partition)));
    }
  }

  private String valueOf(Partition partition) {
    try {
      if (partition.value == null) {
        partition.value = partition.type.value(partition.text);
      }
      return partition.value;
    } catch (BadRecord e) {
      throw records.unreadable("its path", e.reason());
    }
  }
}
