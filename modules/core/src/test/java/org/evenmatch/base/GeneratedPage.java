package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A reference page of the manual, which a test makes from the code. */
public final class GeneratedPage {
  private static final String RENEW = "mvn test -Dtest='*ReferenceTest' -Devenmatch.renew=true";

  private GeneratedPage() {}

  /** Fails if the page differs from this text, unless the caller has asked to renew it. */
  public static void check(String name, String source, CharSequence text) throws IOException {
    Path page = Path.of("docs", "reference", name);
    String expected = "<!-- generated from %s by: %s -->\n%s".formatted(source, RENEW, text);
    if (Boolean.getBoolean("evenmatch.renew")) {
      Files.writeString(page, expected);
    }
    assertThat(page).as("%s is stale. Renew it with: %s", page, RENEW).hasContent(expected);
  }

  /** One line of a Markdown table. */
  public static String row(String... cells) {
    StringBuilder line = new StringBuilder("|");
    for (String cell : cells) {
      line.append(' ').append(cell.strip().replace("\n", " ").replace("|", "\\|")).append(" |");
    }
    return line.append('\n').toString();
  }
}
