package org.evenmatch.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.read.RecordFiles;
import org.marc4j.MarcJsonReader;
import org.marc4j.MarcPermissiveStreamReader;
import org.marc4j.MarcReader;
import org.marc4j.MarcXmlReader;

/**
 * Prints records per CPU second for reading each file given, and rows per CPU second for each
 * writer. Files are read from memory, so keep them below a few hundred megabytes.
 */
public final class FormatBenchmark {
  private static final int ROUNDS = 7;
  private static final int PAIRS = 4_000_000;
  private static final OperatingSystemMXBean PROCESS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private FormatBenchmark() {}

  public static void main(String[] files) throws Exception {
    for (String file : files) {
      byte[] bytes = Files.readAllBytes(Path.of(file));
      measure("read " + file, () -> read(file, bytes));
      if (Format.ofFile(file).isMarc() && !file.endsWith(".gz")) {
        measure("  marc4j's reader alone", () -> readWithMarc4j(Format.ofFile(file), bytes));
      }
    }
    if (files.length == 0) {
      for (TableFormat format : TableFormat.values()) {
        measure("write " + format.label(), () -> write(format));
      }
    }
  }

  private static long read(String file, byte[] bytes) throws IOException {
    AtomicLong records = new AtomicLong();
    Path temp = Path.of(System.getProperty("java.io.tmpdir"));
    RecordFiles.read(
        file,
        new ByteArrayInputStream(bytes),
        ReadOptions.DEFAULT.withSource("lib"),
        temp,
        chunk -> records.addAndGet(chunk.rows()));
    return records.get();
  }

  private static long readWithMarc4j(Format format, byte[] bytes) {
    InputStream in = new ByteArrayInputStream(bytes);
    MarcReader reader =
        switch (format) {
          case MARC -> new MarcPermissiveStreamReader(in, true, true);
          case MARCXML -> new MarcXmlReader(in);
          default -> new MarcJsonReader(new InputStreamReader(in, UTF_8));
        };
    long records = 0;
    for (; reader.hasNext(); reader.next()) {
      records++;
    }
    return records;
  }

  /** Pairs in the order of tiles of 1,000 by 1,000 records, with 300 different scores. */
  private static long write(TableFormat format) {
    SplittableRandom random = new SplittableRandom(1);
    byte[][] ids =
        Stream.generate(
                () ->
                    ("lib" + random.nextInt(4000) + ":" + random.nextInt(100_000_000))
                        .getBytes(UTF_8))
            .limit(PAIRS / 500)
            .toArray(byte[][]::new);
    RowWriter rows =
        format.open(List.of("id_l", "id_r"), "score", true, OutputStream.nullOutputStream());
    for (int pair = 0; pair < PAIRS; pair++) {
      byte[] left = ids[pair / 1000];
      byte[] right = ids[ids.length / 2 + pair / 1_000_000 * 1000 + pair % 1000];
      rows.text(left, 0, left.length);
      rows.text(right, 0, right.length);
      rows.number(random.nextInt(300) * 0.1 - 12);
      rows.endRow();
    }
    rows.finish();
    return PAIRS;
  }

  private static void measure(String name, Callable<Long> work) throws Exception {
    double[] rates = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = PROCESS.getProcessCpuTime();
      rates[round] = work.call() * 1e9 / (PROCESS.getProcessCpuTime() - start);
    }
    double first = rates[0];
    Arrays.sort(rates);
    System.out.printf(
        "%-44s median %,.0f a CPU second; first round %,.0f%n", name, rates[ROUNDS / 2], first);
  }
}
