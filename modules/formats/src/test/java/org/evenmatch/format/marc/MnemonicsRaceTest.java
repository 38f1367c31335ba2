package org.evenmatch.format.marc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.marc4j.Mrk8TranslationTable;

class MnemonicsRaceTest {
  /** Threads that race to fill the table see it half full, so it must be full before any reads. */
  @Test
  void theTableIsFullOnceTheReaderIsLoaded() throws IOException, ReflectiveOperationException {
    URL[] code = {place(Mnemonics.class), place(Mrk8TranslationTable.class)};
    try (URLClassLoader fresh = new URLClassLoader(code, ClassLoader.getPlatformClassLoader())) {
      Class.forName(Mnemonics.class.getName(), true, fresh);
      Field table =
          fresh.loadClass(Mrk8TranslationTable.class.getName()).getDeclaredField("mrk8Map");
      table.setAccessible(true);
      assertThat((Map<?, ?>) table.get(null)).isNotEmpty();
    }
  }

  private static URL place(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
