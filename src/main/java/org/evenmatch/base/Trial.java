package org.evenmatch.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Settings under trial, read anew each time from the file that a system property names. */
public final class Trial {
  private Trial() {}

  public static int get(String name, int usual) {
    String file = System.getProperty("evenmatch.trial");
    if (file == null) {
      return usual;
    }
    Properties settings = new Properties();
    try (var in = Files.newInputStream(Path.of(file))) {
      settings.load(in);
    } catch (IOException e) {
      return usual;
    }
    return Integer.parseInt(settings.getProperty(name, Integer.toString(usual)));
  }
}
