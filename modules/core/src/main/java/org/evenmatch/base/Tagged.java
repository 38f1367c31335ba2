package org.evenmatch.base;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import tools.jackson.databind.annotation.JsonTypeIdResolver;

/**
 * Marks an interface whose implementations are stored or sent under explicit tags, so that their
 * classes can be renamed. A type without a tag cannot be encoded, and an unknown tag is an error.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@JacksonAnnotationsInside
@JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, property = "@c")
@JsonTypeIdResolver(TypeTags.class)
public @interface Tagged {
  /** Names the resources {@code META-INF/evenmatch/NAME.properties}, of lines {@code tag=class}. */
  String value();
}
