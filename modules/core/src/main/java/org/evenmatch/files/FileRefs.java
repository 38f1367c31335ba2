package org.evenmatch.files;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that values refer to. A file that no owner keeps is deleted, so the files to keep
 * are never listed by hand.
 */
public final class FileRefs {
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return fieldsOf(type);
        }
      };

  private final Map<String, FileRef> found = new LinkedHashMap<>();

  private FileRefs() {}

  /**
   * Each {@link FileRef} in the values' fields, collections, maps and arrays, once and in the order
   * of its first mention. The values must have no cycles. No file is read.
   */
  public static List<FileRef> in(@Nullable Object... values) {
    FileRefs walk = new FileRefs();
    walk.visit(values);
    return List.copyOf(walk.found.values());
  }

  /** The size of one copy of the files that {@link #in} finds. */
  public static long bytesIn(@Nullable Object... values) {
    return in(values).stream().mapToLong(FileRef::size).sum();
  }

  private void visit(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case FileRef file -> found.putIfAbsent(file.name(), file);
      case Iterable<?> all -> all.forEach(this::visit);
      case Object[] all -> visit(Arrays.asList(all));
      case Optional<?> one -> one.ifPresent(this::visit);
      case Map<?, ?> map -> {
        visit(map.keySet());
        visit(map.values());
      }
      default -> FIELDS.get(value.getClass()).forEach(field -> visit(read(field, value)));
    }
  }

  private static @Nullable Object read(Field field, Object value) {
    try {
      return field.get(value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A class that cannot be opened, such as a supplier of the JDK's, fails here. */
  private static List<Field> fieldsOf(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> at = type; at != null && !isPlain(at); at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !isPlain(field.getType())) {
          field.setAccessible(true);
          fields.add(field);
        }
      }
    }
    return List.copyOf(fields);
  }

  private static boolean isPlain(Class<?> type) {
    return type.isArray()
        ? isPlain(type.getComponentType())
        : type.isPrimitive()
            || type == String.class
            || type == Boolean.class
            || Enum.class.isAssignableFrom(type)
            || Number.class.isAssignableFrom(type);
  }
}
