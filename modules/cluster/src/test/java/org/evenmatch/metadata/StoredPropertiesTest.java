package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Jackson writes what a method such as {@code isDue()} gives, and then refuses the snapshot. */
final class StoredPropertiesTest {
  private final Set<Class<?>> stored = new HashSet<>();

  @Test
  void noPartOfTheStateHasAGetterThatCannotBeReadBack() {
    visit(ClusterState.class);

    assertThat(stored).contains(StandingOrder.Mismatch.class, RunInfo.class);
    assertThat(stored.stream().flatMap(type -> Stream.of(type.getMethods())))
        .filteredOn(StoredPropertiesTest::isWrittenUnasked)
        .isEmpty();
  }

  private static boolean isWrittenUnasked(Method method) {
    return method.getName().matches("(is|get)[A-Z].*")
        && method.getParameterCount() == 0
        && !Modifier.isStatic(method.getModifiers())
        && method.getDeclaringClass().getName().startsWith("org.evenmatch.")
        && !method.isAnnotationPresent(JsonIgnore.class)
        && !method.isAnnotationPresent(JsonProperty.class)
        && !isIgnoredByItsClass(method);
  }

  private static boolean isIgnoredByItsClass(Method method) {
    String property = method.getName().replaceFirst("is|get", "");
    return Stream.ofNullable(method.getDeclaringClass().getAnnotation(JsonIgnoreProperties.class))
        .flatMap(ignored -> Stream.of(ignored.value()))
        .anyMatch(property::equalsIgnoreCase);
  }

  private void visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      visit(generic.getRawType());
      Stream.of(generic.getActualTypeArguments()).forEach(this::visit);
    } else if (type instanceof Class<?> array && array.isArray()) {
      visit(array.getComponentType());
    } else if (type instanceof Class<?> own
        && own.getName().startsWith("org.evenmatch.")
        && !own.isEnum()
        && stored.add(own)) {
      for (Field field : own.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !Modifier.isTransient(field.getModifiers())
            && !field.isAnnotationPresent(JsonIgnore.class)) {
          visit(field.getGenericType());
        }
      }
    }
  }
}
