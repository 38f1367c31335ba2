package org.evenmatch.embedded;

import org.evenmatch.base.Failure;

/** The JDK's module for vectors, which the scorers need. */
final class VectorModule {
  private static final String NAME = "jdk.incubator.vector";

  private VectorModule() {}

  /**
   * Makes sure of it. Naming an incubating module at the start prints a warning and turns off most
   * of the JVM's start-up cache. So the launcher exports the JDK's own way of adding one later.
   */
  static void require() {
    if (ModuleLayer.boot().findModule(NAME).isPresent()) {
      return;
    }
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, NAME);
    } catch (ReflectiveOperationException e) {
      throw new Failure(
          Failure.Kind.BAD_INPUT, "Evenmatch needs the JVM option --add-modules=" + NAME, e);
    }
  }
}
