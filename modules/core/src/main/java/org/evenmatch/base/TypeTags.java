package org.evenmatch.base;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.jsontype.impl.TypeIdResolverBase;

/** Translates between the implementations of a {@link Tagged} interface and their tags. */
final class TypeTags extends TypeIdResolverBase {
  private static final long serialVersionUID = 1;

  private record Table(String name, Map<String, String> classes, Map<String, String> tags) {}

  private static final ClassValue<Table> TABLES =
      new ClassValue<>() {
        @Override
        protected Table computeValue(Class<?> type) {
          return type.isAnnotationPresent(Tagged.class)
              ? read(type.getAnnotation(Tagged.class).value())
              : get(taggedInterfaces(type).findFirst().orElseThrow());
        }
      };

  private Class<?> base = Object.class;

  @Override
  public void init(JavaType baseType) {
    base = baseType.getRawClass();
  }

  /** The names of the classes of a tagged interface, by their tags. */
  static Map<String, String> classes(Class<?> tagged) {
    return TABLES.get(tagged).classes();
  }

  @Override
  public String idFromValue(DatabindContext context, Object value) {
    return idFromValueAndType(context, value, value.getClass());
  }

  @Override
  public String idFromValueAndType(DatabindContext context, @Nullable Object value, Class<?> type) {
    return tagOf(base, type);
  }

  @Override
  public JavaType typeFromId(DatabindContext context, String tag) {
    return context.constructType(classOf(base, tag));
  }

  static String tagOf(Class<?> tagged, Class<?> type) {
    Since since = type.getAnnotation(Since.class);
    if (since != null && since.value() > FormatVersion.current()) {
      throw Failure.badInput(
          "this needs the cluster at version %d; run `evenmatch cluster upgrade` first"
              .formatted(since.value()));
    }
    Table table = TABLES.get(tagged);
    String tag = table.tags().get(type.getName());
    if (tag == null) {
      throw new IllegalStateException(type.getName() + " has no tag in " + table.name());
    }
    return tag;
  }

  static Class<?> classOf(Class<?> tagged, String tag) {
    Table table = TABLES.get(tagged);
    String name = table.classes().get(tag);
    if (name == null) {
      throw new IllegalStateException("the tag " + tag + " is not in " + table.name());
    }
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(table.name() + " names the missing class " + name, e);
    }
  }

  @Override
  public JsonTypeInfo.Id getMechanism() {
    return JsonTypeInfo.Id.CUSTOM;
  }

  private static Stream<Class<?>> taggedInterfaces(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .flatMap(i -> i.isAnnotationPresent(Tagged.class) ? Stream.of(i) : taggedInterfaces(i));
  }

  private static Table read(String list) {
    String name = "META-INF/evenmatch/" + list + ".properties";
    Properties lines = new Properties();
    try {
      for (URL url : Collections.list(TypeTags.class.getClassLoader().getResources(name))) {
        try (InputStream in = url.openStream()) {
          lines.load(in);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Table table = new Table(name, new HashMap<>(), new HashMap<>());
    for (String tag : lines.stringPropertyNames()) {
      table.classes().put(tag, lines.getProperty(tag));
      table.tags().put(lines.getProperty(tag), tag);
    }
    return table;
  }
}
