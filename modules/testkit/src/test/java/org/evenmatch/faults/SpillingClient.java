package org.evenmatch.faults;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.evenmatch.faults.Violation.Rule;

/**
 * Work that passes through temporary files, which the other clients' is too small to need. Its
 * records come in twins whose long texts are one edit apart, so a changed byte shows in the pairs.
 */
final class SpillingClient {
  private static final String WIDE = "spills-wide";
  private static final int WIDE_TWINS = 40_000;
  private static final int UPLOADED_TWINS = 2000;

  private final Commands commands;
  private final Http http;
  private final History history;
  private final Path scratch;
  private int uploads;

  SpillingClient(Commands commands, Http http, History history, Path scratch) {
    this.commands = commands;
    this.http = http;
    this.history = history;
    this.scratch = scratch;
  }

  void loadWide() throws IOException, InterruptedException {
    Path file = Files.write(scratch.resolve("wide.zip"), archive(WIDE_TWINS));
    Op load = commands.run(new Op(), List.of("load", WIDE, file.toString()), Commands.IGNORE);
    if (!load.ok()) {
      throw new IOException("the wide load fails: " + load);
    }
    Files.delete(file);
  }

  /** Runs a job whose partitions do not fit the heaps of the smallest nodes. */
  void matchWide() throws IOException {
    match(WIDE, WIDE_TWINS);
  }

  /** A node keeps an archive on its disk while it reads it. It may refuse, but only for now. */
  void upload(Machine node) throws IOException {
    String dataset = "spills-" + ++uploads;
    Op load = new Op();
    load.key = UUID.randomUUID().toString();
    String path = "/v1/datasets/" + dataset + "/batches?format=csv";
    if (http.post(load, node.address, path, archive(UPLOADED_TWINS)).ok()) {
      match(dataset, UPLOADED_TWINS);
    } else if (load.exit != 3) {
      history.add(new Violation(Rule.WRONG_EXIT, "a sound archive gives " + load));
    }
  }

  private void match(String dataset, int twins) throws IOException {
    // Each key sends the texts through the shuffle once more.
    String job =
        """
      dataset: %s
      blocking: [[a], [b], [c]]
      compare: [{field: text, levels: [{levenshtein: 1, weight: 1}], else: -1}]
      """
            .formatted(dataset);
    Path file = Files.writeString(scratch.resolve(dataset + ".yaml"), job);
    Op run = commands.print(new Op(), List.of("run", file.toString(), "--full"), 0);
    if (!run.ok()) {
      history.add(new Violation(Rule.JOB_FAILED, run.toString()));
      return;
    }
    Op read = commands.print(new Op(), List.of("pairs", run.answer.strip()), 0);
    List<String> pairs = read.answer.replace(".0", "").lines().skip(1).sorted().toList();
    List<String> expected =
        IntStream.range(0, twins).mapToObj("%1$06dx,%1$06dy,1"::formatted).toList();
    if (!pairs.equals(expected)) {
      history.add(new Violation(Rule.WRONG_PAIRS, read.request + " " + read.message));
    }
  }

  private byte[] archive(int twins) throws IOException {
    var random = new SplittableRandom(history.setup.seed());
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("twins.csv"));
      zip.write("id,a,b,c,text\n".getBytes(StandardCharsets.UTF_8));
      byte[] text = new byte[500];
      for (int twin = 0; twin < twins; twin++) {
        random.nextBytes(text);
        String rows =
            "%1$06dx,%1$d,%1$d,%1$d,%2$s\n%1$06dy,%1$d,%1$d,%1$d,%2$sz\n"
                .formatted(twin, HexFormat.of().formatHex(text));
        zip.write(rows.getBytes(StandardCharsets.UTF_8));
      }
    }
    return bytes.toByteArray();
  }
}
