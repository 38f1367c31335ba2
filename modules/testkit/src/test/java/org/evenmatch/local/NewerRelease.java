package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.evenmatch.base.FormatVersion;

/**
 * A build of the next release, as CONTRIBUTING.md would have it made: with one more field in a
 * packed message and in every log entry, one more command, and one more format of stored files.
 */
final class NewerRelease {
  static final String NAME = "99.0.0";
  static final int VERSION = FormatVersion.NEWEST + 1;

  /** What a node of this release logs once its new command has been applied. */
  static final String APPLIED = "the newer command was applied";

  private static final String COMMAND =
      """
      package org.evenmatch.metadata;

      import org.evenmatch.base.*;

      @Since(%d)
      public record NewerCommand() implements Command<Boolean> {
        public Boolean apply(ClusterState state) {
          return true;
        }

        public Class<Boolean> answerType() {
          return Boolean.class;
        }

        public static void keepSubmitting(Metadata metadata) {
          while (true) {
            try {
              metadata.submit(new NewerCommand());
              System.err.println("%s");
              return;
            } catch (Failure refused) {
              java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
            }
          }
        }
      }
      """
          .formatted(VERSION, APPLIED);

  private final Path folder;
  private final List<String> sources = new ArrayList<>();

  private NewerRelease(Path folder) {
    this.folder = folder;
  }

  /** For {@code bin/fault-test --upgrade}. */
  static void main(String[] folder) throws IOException {
    build(Path.of(folder[0]));
  }

  /** Compiles the changed classes into a folder, which goes before this release's class path. */
  static void build(Path folder) throws IOException {
    NewerRelease build = new NewerRelease(folder);
    build.change("core", "base/FormatVersion", "return \\d+;", "return " + VERSION + ";");
    build.addField("membership/HeartbeatRequest", "HeartbeatRequest");
    build.addField("consensus/LockedState", "Entry");
    build.change(
        "cluster",
        "store/FileFormat",
        "putInt\\(MAGIC\\)\\.putInt\\(VERSION\\)",
        "putInt(MAGIC).putInt(org.evenmatch.base.FormatVersion.current() < %d ? VERSION : VERSION + 1)"
            .formatted(VERSION),
        "header.getInt\\(4\\) == VERSION",
        "(header.getInt(4) == VERSION || header.getInt(4) == VERSION + 1)");
    build.change(
        "server",
        "node/NodeProcess",
        "cluster.serve\\(\\);",
        "$0 Thread.startVirtualThread(() -> org.evenmatch.metadata.NewerCommand.keepSubmitting(cluster.metadata()));");
    build.sources.add(build.write("NewerCommand.java", COMMAND));
    build.write(
        "META-INF/evenmatch/commands.properties", "newer=org.evenmatch.metadata.NewerCommand");
    build.write("org/evenmatch/metadata/release.txt", NAME);
    Stream<String> options =
        Stream.of(
            "-proc:none", "-d", folder.toString(), "-cp", System.getProperty("java.class.path"));
    String[] arguments = Stream.concat(options, build.sources.stream()).toArray(String[]::new);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  /** The record's old constructor stays, and fills the new field. */
  private void addField(String file, String record) throws IOException {
    String header = "record " + record + "\\(([^)]*)\\)([^{]*)\\{";
    Matcher found = Pattern.compile(header).matcher(source("cluster", file));
    assertThat(found.find()).as(record).isTrue();
    String names =
        Stream.of(found.group(1).replaceAll("<[^>]*>+", "").split(","))
            .map(component -> component.replaceAll("(?s).*\\s", ""))
            .collect(Collectors.joining(", "));
    change(
        "cluster",
        file,
        header,
        "record %1$s(@org.evenmatch.base.Since(%2$d) String newer, $1) $2 { public %1$s($1) { this(\"newer\", %3$s); }"
            .replace("%1$s", record)
            .replace("%2$d", "" + VERSION)
            .replace("%3$s", names));
  }

  /** Takes pairs of a pattern and its replacement. */
  private void change(String module, String file, String... edits) throws IOException {
    String text = source(module, file);
    for (int i = 0; i < edits.length; i += 2) {
      assertThat(text).containsPattern(edits[i]);
      text = text.replaceFirst(edits[i], edits[i + 1]);
    }
    sources.add(write(file + ".java", text));
  }

  private static String source(String module, String file) throws IOException {
    return Files.readString(
        Path.of("modules", module, "src/main/java/org/evenmatch", file + ".java"));
  }

  private String write(String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text).toString();
  }
}
