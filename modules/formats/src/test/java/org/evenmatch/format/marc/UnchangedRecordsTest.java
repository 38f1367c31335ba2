package org.evenmatch.format.marc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Failure;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.marc4j.marc.Record;

/**
 * Whatever is known, a file must give the rows, rejects and refusal that it gives when all is
 * parsed.
 */
class UnchangedRecordsTest {
  private static final ReadOptions OPTIONS = ReadOptions.DEFAULT.withSource("s");

  private record Stored(String id, String content) {}

  private final Map<String, Stored> stored = new HashMap<>();
  private final Map<Long, KnownRecords.Row> rows = new HashMap<>();
  private String fileName = "a.mrc";
  private int unparsed;
  private int undigested;
  @TempDir Path scratch;

  @Test
  void allButTheLastRecordOfAKnownFileGoUnparsed() throws IOException {
    byte[] file =
        MarcSamples.utf8(
            IntStream.range(0, 5000)
                .mapToObj(id -> MarcSamples.book("" + id, "245 10$aTitle " + id))
                .toArray(Record[]::new));
    assertThat(read(file, OPTIONS, true)).isEqualTo(read(file, OPTIONS, true)).hasSize(5001);
    assertThat(unparsed).isEqualTo(4999);
  }

  @Test
  void knownRecordsChangeNothingAroundThem() throws IOException {
    Random random = new Random(1);
    List<ReadOptions> options =
        List.of(
            OPTIONS,
            OPTIONS,
            OPTIONS,
            new ReadOptions(null, "999$c", "s", null, null, 0),
            new ReadOptions(null, null, "s", "latin1", null, 0));
    for (int round = 0; round < 1500; round++) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      for (int n = random.nextInt(40); n >= 0; n--) {
        out.writeBytes(frame(random));
      }
      byte[] file = out.toByteArray();
      ReadOptions chosen = options.get(random.nextInt(options.size()));
      assertThat(read(file, chosen, true))
          .as("round %d", round)
          .isEqualTo(read(file, chosen, false));
    }
    assertThat(unparsed).isGreaterThan(2000);
  }

  @ParameterizedTest
  @EnumSource
  void allButAFewRecordsOfAKnownTextGoUnparsed(RandomDumps kind) throws IOException {
    fileName = kind.fileName();
    byte[] file = kind.sound(20_000);
    assertThat(read(file, OPTIONS, true).equals(read(file, OPTIONS, true))).isTrue();
    assertThat(unparsed).isGreaterThanOrEqualTo(19_998);
    assertThat(undigested).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void knownRecordsChangeNothingInAText(RandomDumps kind) throws IOException {
    fileName = kind.fileName();
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      byte[] file = kind.random(random);
      assertThat(read(file, OPTIONS, true))
          .as("round %d", round)
          .isEqualTo(read(file, OPTIONS, false));
    }
    assertThat(unparsed).isGreaterThan(1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSONL"})
  void theFullParserGivesTheSameDigests(RandomDumps kind) throws IOException {
    fileName = kind.fileName();
    read(kind.sound(100), OPTIONS, true);
    String file = new String(kind.sound(100), StandardCharsets.ISO_8859_1);
    read(
        file.replaceFirst("\n", "\n\u00FF\n").getBytes(StandardCharsets.ISO_8859_1), OPTIONS, true);
    assertThat(stored).hasSize(100);
    assertThat(unparsed + undigested).isZero();
  }

  private static byte[] frame(Random random) {
    String id = random.nextInt(12) == 0 ? "NA" : "" + random.nextInt(3);
    String local = "999   $cx" + id;
    Record plain = MarcSamples.book(id, "245 10$aEmma", local);
    byte[] bytes = MarcSamples.utf8(plain);
    return switch (random.nextInt(30)) {
      case 0, 1 -> MarcSamples.utf8(MarcSamples.book(id, "949   $aAn item", local));
      case 2 -> MarcSamples.utf8(MarcSamples.book(id, "700 1 $aOther, Ann", local));
      case 3 -> {
        plain.getLeader().setRecordStatus('d');
        yield MarcSamples.utf8(plain);
      }
      case 4 -> {
        plain.getLeader().setTypeOfRecord(random.nextBoolean() ? 'x' : 'z');
        yield MarcSamples.utf8(plain);
      }
      case 5 -> Arrays.copyOf(bytes, bytes.length - (random.nextBoolean() ? 1 : 20));
      case 6 -> new byte[] {'\r', '\n'};
      case 7 -> {
        bytes[4]++;
        yield bytes;
      }
      case 8 -> encoded(id, "Les misâerables");
      case 9, 10, 11, 12, 13 -> encoded(id, "K²benhavn ±");
      case 14, 15, 16, 17 -> encoded(id, "Â 1990");
      default -> bytes;
    };
  }

  /** A record whose title has one byte for each character. */
  private static byte[] encoded(String id, String title) {
    String blank = "#".repeat(title.length());
    byte[] bytes = MarcSamples.utf8(MarcSamples.book(id, "245 10$a" + blank, "999   $cx" + id));
    return new String(bytes, StandardCharsets.ISO_8859_1)
        .replace(blank, title)
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  private List<String> read(byte[] file, ReadOptions options, boolean knowing) throws IOException {
    List<String> events = new ArrayList<>();
    RecordSink sink =
        new RecordSink() {
          @Override
          public void accept(RecordChunk chunk) {
            List<String> names = new ArrayList<>(chunk.fields().keySet());
            names.remove(KnownRecords.DIGESTS);
            IntStream.range(0, chunk.rows())
                .forEach(row -> events.add(names + resolve(chunk, row)));
          }

          @Override
          public void reject(RejectedRecord record) {
            events.add(record.toString());
          }

          @Override
          public void endedMarc(String lastId) {
            events.add("last " + lastId);
          }

          @Override
          public KnownRecords known() {
            return knowing ? new Known() : null;
          }
        };
    try {
      RecordFiles.read(fileName, new ByteArrayInputStream(file), options, scratch, sink);
    } catch (Failure refusal) {
      events.add(refusal.getMessage());
    }
    return events;
  }

  /** A row's values, which for an unparsed row are the stored ones. */
  private String resolve(RecordChunk chunk, int row) {
    Map<String, List<String>> fields = new TreeMap<>();
    chunk.fields().forEach((name, column) -> fields.put(name, column.texts(row)));
    fields.remove(KnownRecords.DIGESTS);
    fields.values().removeIf(List::isEmpty);
    String id = chunk.ids().text(row);
    String content =
        chunk.deletions().get(row) + " " + fields + Arrays.toString(chunk.originals().get(row));
    Column digests = chunk.field(KnownRecords.DIGESTS);
    if (digests.count(row) > 0) {
      int value = digests.rowStarts()[row];
      String key = key(digests.bytes(), digests.start(value));
      if (digests.length(value) > KnownRecords.DIGEST_BYTES) {
        unparsed++;
        return id + stored.get(key).content();
      }
      stored.put(key, new Stored(id, content));
      ByteReader halves = new ByteReader(HexFormat.of().parseHex(key));
      rows.put(
          halves.readLong(),
          new KnownRecords.Row(id.getBytes(StandardCharsets.UTF_8), halves.readLong()));
    } else {
      undigested++;
    }
    return id + content;
  }

  private final class Known implements KnownRecords {
    @Override
    public String idOf(byte[] digest) {
      return Optional.ofNullable(stored.get(key(digest, 0))).map(Stored::id).orElse(null);
    }

    @Override
    public RowFinder rowFinder() {
      return rows::get;
    }
  }

  private static String key(byte[] bytes, int start) {
    return HexFormat.of().formatHex(bytes, start, start + KnownRecords.DIGEST_BYTES);
  }
}
