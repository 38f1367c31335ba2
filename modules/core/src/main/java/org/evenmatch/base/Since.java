package org.evenmatch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's component, or a {@link Tagged} type, that older releases cannot read. While the
 * cluster is below this {@link FormatVersion}, {@link Wire} leaves such a component out, so that
 * its reader gets null, and refuses such a type.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.METHOD, ElementType.PARAMETER})
public @interface Since {
  int value();
}
