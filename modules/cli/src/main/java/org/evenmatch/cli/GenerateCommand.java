package org.evenmatch.cli;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.generate.Kind;
import org.evenmatch.generate.Night;
import org.evenmatch.generate.Oracle;
import org.evenmatch.generate.PartWriter;
import org.evenmatch.generate.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

@Command(
    description = {
      "Make the Meridian night, a made-up library catalogue with a known number of pairs.",
      "Prints its totals and the files written as JSON. Without --out it only counts."
    },
    sortOptions = false,
    footer =
        """
        %nExamples:
          evenmatch generate --scale 0.0002 --out night
          evenmatch generate --scale 1 --parts 1000 --part 17 --out night
          evenmatch generate --marc --scale 0.001 --night 1 --changes 0.01 --out night
          evenmatch generate --marc --scale 0.001 --print lib0002 > lib0002.mrc
          evenmatch generate --scale 1 --sample 1000 > ids.txt
          evenmatch generate --scale 1 --pairs-of ids.txt > expected.csv""")
final class GenerateCommand implements Callable<Integer> {
  @Option(
      names = "--scale",
      paramLabel = "S",
      description = "From 0.000001 to 1, which is 900 million records.")
  private @Nullable Double scale;

  @Option(
      names = "--giant",
      paramLabel = "N",
      description = "Instead of a scale: one block of N records.")
  private @Nullable Long giant;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Of that block: repetitive (the default), distinct, or with --marc series.")
  private @Nullable Kind kind;

  @Option(names = "--marc", description = "Make whole MARC records, for the preset marc21.")
  private boolean marc;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  private long seed = 1;

  @Option(
      names = "--changes",
      paramLabel = "SHARE",
      description =
          "The night after this share of its records has changed. Only the changed ones are written, to DIR/changes.")
  private @Nullable Double changes;

  @Option(
      names = "--night",
      paramLabel = "N",
      description =
          "With --changes: N nights after the first, each of which adds, changes or deletes that share. Writes to DIR/nightN.")
  private @Nullable Integer nights;

  @Option(names = "--dumps", description = "With --night: write whole sources, not their changes.")
  private boolean dumps;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Write DIR/job.yaml and DIR/records/SOURCE-partK.jsonl or .mrc.")
  private @Nullable Path out;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Cut the night into N equal parts. Default: 1.")
  private int parts = 1;

  @Option(
      names = "--part",
      paramLabel = "K",
      description = "Write only part K, from 0 to N-1. Default: all, in parallel.")
  private @Nullable Integer part;

  @Option(names = "--gzip", description = "Compress the records.")
  private boolean gzip;

  @Option(names = "--truth", description = "Also write each record's true entity, to DIR/truth.")
  private boolean truth;

  @Option(
      names = "--dataset",
      paramLabel = "NAME",
      description = "The data set that the job file names. Default: night.")
  private String dataset = "night";

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "Only print N record ids, members of the giant blocks among them.")
  private @Nullable Integer sample;

  @Option(
      names = "--pairs-of",
      paramLabel = "FILE",
      description = "Only print, as CSV, all pairs of the ids in FILE, found by brute force.")
  private @Nullable Path pairsOf;

  @Option(
      names = "--job",
      paramLabel = "FILE",
      description = "With --marc and --pairs-of: score by this job file, not by the preset.")
  private @Nullable Path job;

  @Option(names = "--sources", description = "Only print the sources of the night or of --part.")
  private boolean listSources;

  @Option(
      names = "--print",
      paramLabel = "SOURCE",
      description = "Only print that source's records, or those in --part, to pipe into load.")
  private @Nullable String printed;

  private record Summary(
      long records,
      long pairs,
      int sources,
      @JsonProperty("largest_block") long largestBlock,
      List<Written> files) {}

  private record Written(String source, String path, long records) {}

  @Override
  public Integer call() throws IOException {
    checkOptions();
    Night night = night();
    if (sample != null) {
      System.out.println(String.join("\n", new Oracle(night).sample(sample)));
    } else if (pairsOf != null) {
      printPairs(night, pairsOf);
    } else if (listSources) {
      writerOfOnePart(night).sources(part == null ? 0 : part).forEach(System.out::println);
    } else if (printed != null) {
      writerOfOnePart(night)
          .print(
              part == null ? 0 : part,
              printed,
              onlyChanges(),
              gzip,
              new FileOutputStream(FileDescriptor.out));
    } else {
      List<Written> files = out == null ? List.of() : write(night, out);
      Summary summary =
          new Summary(
              night.records(),
              night.pairs(),
              night.sourceCount(),
              night.bigBlocks().stream().mapToLong(Night.Block::records).max().orElseThrow(),
              files);
      System.out.println(JsonMapper.shared().writeValueAsString(summary));
    }
    return 0;
  }

  private void checkOptions() {
    if (Stream.of(out, sample, pairsOf, printed).filter(Objects::nonNull).count()
        > (listSources ? 0 : 1)) {
      throw Failure.badInput("give only one of --out, --sample, --pairs-of, --sources and --print");
    }
    require(kind == null || giant != null, "--kind needs --giant");
    require(nights == null || changes != null, "--night needs --changes");
    require(!dumps || nights != null, "--dumps needs --night");
    require(job == null || (marc && pairsOf != null), "--job needs --marc and --pairs-of");
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw Failure.badInput(message);
    }
  }

  private Night night() {
    Profile profile = marc ? Profile.MARC : Profile.FIVE_FIELDS;
    Night first;
    if (scale != null && giant == null) {
      first = Night.atScale(profile, scale, seed);
    } else if (giant != null && scale == null) {
      first = Night.oneBlock(profile, kind == null ? Kind.REPETITIVE : kind, giant, seed);
    } else {
      throw Failure.badInput("give either --scale or --giant");
    }
    if (changes == null) {
      return first;
    }
    return nights == null ? first.afterChanges(changes) : first.afterNights(nights, changes);
  }

  private boolean onlyChanges() {
    return changes != null && !dumps;
  }

  private PartWriter writer(Night night) {
    PartWriter writer = new PartWriter(night, parts);
    require(
        part == null || (part >= 0 && part < parts),
        "--part must be from 0 to " + (parts - 1) + ", one less than --parts");
    return writer;
  }

  /** Without {@code --part}, that one part is the whole night. */
  private PartWriter writerOfOnePart(Night night) {
    return part == null ? new PartWriter(night, 1) : writer(night);
  }

  private List<Written> write(Night night, Path root) throws IOException {
    PartWriter writer = writer(night);
    String jobFile = night.ownJobFile(dataset);
    claim(
        root,
        "%s%s%s seed %d in %d parts%s"
            .formatted(
                marc ? "MARC " : "",
                kind == null ? "" : kind.name().toLowerCase(Locale.ROOT) + " ",
                giant == null ? "scale " + scale : "giant " + giant,
                seed,
                parts,
                gzip ? " gzip" : ""));
    Path folder = nights == null ? root : root.resolve("night" + nights);
    if (changes != null) {
      claim(nights == null ? root.resolve("changes") : folder, "changes " + changes);
    }
    Files.writeString(root.resolve("job.yaml"), jobFile);
    return (part == null ? IntStream.range(0, parts) : IntStream.of(part))
        .parallel()
        .mapToObj(each -> writePart(writer, each, folder))
        .flatMap(List::stream)
        .map(file -> new Written(file.source(), file.path().toString(), file.records()))
        .toList();
  }

  /** Keeps the files of different nights out of one folder, where they would be loaded together. */
  private static void claim(Path folder, String options) throws IOException {
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw Failure.badInput(folder + " is not a folder");
    }
    Path stamp = Files.createDirectories(folder).resolve(".generated");
    String earlier = Files.exists(stamp) ? Files.readString(stamp) : "";
    if (earlier.isEmpty()) {
      Files.writeString(stamp, options);
    } else if (!earlier.equals(options)) {
      throw Failure.badInput(
          folder + " holds files made with " + earlier + "; delete it or choose another folder");
    }
  }

  private List<PartWriter.SourceFile> writePart(PartWriter writer, int each, Path folder) {
    try {
      if (truth) {
        writer.writeTruth(each, folder.resolve("truth"));
      }
      if (!onlyChanges()) {
        return writer.writeRecords(each, folder.resolve("records"), gzip);
      }
      if (nights != null && !marc) {
        writer.writeDeletedIds(each, folder.resolve("deleted"));
      }
      return writer.writeChanges(each, folder.resolve("changes"), gzip);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void printPairs(Night night, Path idFile) throws IOException {
    List<String> ids = new ArrayList<>();
    try (InputStream in = Files.newInputStream(idFile)) {
      RecordFiles.readIds(
          idFile.toString(),
          in,
          ReadOptions.DEFAULT,
          chunk -> IntStream.range(0, chunk.rows()).mapToObj(chunk.ids()::text).forEach(ids::add));
    }
    RowWriter rows =
        TableFormat.CSV.open(
            List.of("id_l", "id_r"), "score", new BufferedOutputStream(System.out));
    (job == null ? new Oracle(night) : new Oracle(night, DedupeCommand.readJobFile(job)))
        .pairsOf(
            ids,
            pair -> {
              rows.text(pair.left());
              rows.text(pair.right());
              rows.number(pair.score());
              rows.endRow();
            });
    rows.finish();
  }
}
