package org.evenmatch.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = {
      "List a data set's publications, or what one of them changed for each source.",
      "Edited records have other content than before, and moved ones another entity id."
    },
    footer = "%nExamples:%n  evenmatch publications catalog%n  evenmatch publications catalog 2")
final class PublicationsCommand implements Runnable {
  private static final List<String> COUNTS = List.of("added", "removed", "edited", "moved");
  private static final int SOURCES_ANNOUNCED = 50;

  @Parameters(index = "0", paramLabel = "DATASET")
  private String dataset;

  @Parameters(index = "1", arity = "0..1", paramLabel = "N")
  private @Nullable String number;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "List only the latest so many. Default: all.")
  private @Nullable Integer limit;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  /** The number of a data set's latest publication, or zero. */
  static long latest(Client client, String dataset) {
    JsonNode all =
        client
            .json(ApiCall.get("datasets", dataset, "publications").with("limit", 1))
            .path("publications");
    return all.path(all.size() - 1).path("publication").asLong(0);
  }

  /** Prints a new publication's number as data, and what it changed as messages. */
  static void announce(JsonNode publication) {
    String number = publication.path("publication").asString();
    Display.note(
        "Publication %s has %s in %s %s: %s."
            .formatted(
                number,
                Display.count(publication.path("records"), "record"),
                Display.count(publication.path("entities")),
                publication.path("entities").asLong() == 1 ? "entity" : "entities",
                inWords(publication)));
    JsonNode sources = publication.path("sources");
    sources
        .valueStream()
        .sorted(
            Comparator.comparingLong(
                source -> -COUNTS.stream().mapToLong(name -> source.path(name).asLong()).sum()))
        .limit(SOURCES_ANNOUNCED)
        .forEach(source -> Display.note("  " + name(source) + ": " + inWords(source)));
    if (sources.size() > SOURCES_ANNOUNCED) {
      Display.note(
          "  `evenmatch publications DATASET %s` lists all %s."
              .formatted(number, Display.count(sources.size(), "source")));
    }
    Display.line(number);
  }

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JsonNode answer =
          client.json(
              number == null
                  ? ApiCall.get("datasets", dataset, "publications").with("limit", limit)
                  : ApiCall.get("datasets", dataset, "publications", number));
      if (json) {
        Display.json(answer);
      } else if (number == null) {
        table(
            List.of(">PUBLICATION", "TIME", "JOB", ">REVERTS", ">RECORDS", ">ENTITIES"),
            answer.path("publications"),
            PublicationsCommand::cells);
      } else {
        table(List.of("SOURCE"), answer.path("sources"), source -> Stream.of(name(source)));
      }
    }
  }

  private static Stream<String> cells(JsonNode publication) {
    return Stream.of(
        publication.path("publication").asString(),
        publication.path("time").asString().replaceFirst("\\.[0-9]+", ""),
        publication.path("job").asString(),
        publication.path("reverts").asString(""),
        Display.count(publication.path("records")),
        Display.count(publication.path("entities")));
  }

  /** Prints some columns, and then the counts. */
  private static void table(
      List<String> header, JsonNode rows, Function<JsonNode, Stream<String>> cells) {
    Display.table(
        Stream.concat(
                header.stream(), COUNTS.stream().map(name -> ">" + name.toUpperCase(Locale.ROOT)))
            .toList(),
        rows.valueStream()
            .map(
                row ->
                    Stream.concat(
                            cells.apply(row),
                            COUNTS.stream().map(name -> Display.count(row.path(name))))
                        .toList())
            .toList());
  }

  private static String name(JsonNode source) {
    return source.hasNonNull("source") ? source.path("source").asString() : "(no source)";
  }

  private static String inWords(JsonNode counts) {
    return COUNTS.stream()
        .map(name -> Display.count(counts.path(name)) + " " + name)
        .collect(Collectors.joining(", "));
  }
}
