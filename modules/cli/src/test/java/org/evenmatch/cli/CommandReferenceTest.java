package org.evenmatch.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import org.evenmatch.base.GeneratedPage;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CommandReferenceTest {
  @Test
  void thePageHasEveryCommandsHelp() throws IOException {
    CommandLine main = new CommandLine(Main.class);
    Main.COMMANDS.forEach(main::addSubcommand);
    StringBuilder page =
        new StringBuilder(
            """
            # Commands

            This is what `evenmatch COMMAND --help` prints. [Clients](../clients.md#the-command-line) \
            explains exit codes, connection files and retries.

            | command | purpose |
            | --- | --- |
            """);
    main.getSubcommands()
        .forEach(
            (name, command) ->
                page.append(
                    GeneratedPage.row(
                        "[`" + name + "`](#" + name + ")",
                        command.getCommandSpec().usageMessage().description()[0])));
    addSections(main, "", page);
    GeneratedPage.check("commands.md", "the commands' annotations", page);
  }

  private static void addSections(CommandLine parent, String prefix, StringBuilder page) {
    parent
        .getSubcommands()
        .forEach(
            (name, command) -> {
              page.append(prefix.isEmpty() ? "\n## " : "\n### ").append(prefix).append(name);
              page.append("\n\n```text\n").append(help(command)).append("\n```\n");
              addSections(command, prefix + name + " ", page);
            });
  }

  private static String help(CommandLine command) {
    return command
        .getUsageMessage(CommandLine.Help.Ansi.OFF)
        .lines()
        .filter(line -> !line.startsWith("  -h, --help") && !line.startsWith("  -V, --version"))
        .map(String::stripTrailing)
        .collect(joining("\n"));
  }
}
