package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.format.parquet.ParquetFooter;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** A file that is read in pieces gives the same rows, rejects and failure as in sequence. */
class PiecesTest {
  private static final int ROUNDS = 150;
  private static final byte[] NO_FOOTER = new byte[0];

  @TempDir Path temp;
  private final Random random = new Random(1);
  private int piecesKept;

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t"})
  void tables(String d) throws IOException {
    String[] odd = {
      "id,a,b",
      "ID,b,a",
      "\uFEFFid,a,b",
      "\uFEFF7,x,y",
      "\uFEFF\"7,8\",x,y",
      "\u001A\"7\n8\",x,y",
      "\u001A\u001A",
      "",
      ",,",
      "NA,x,y",
      "none,x,y",
      "NULL,x,y",
      "1,short",
      "2,\"two\nlines\",y",
      "3,\"a\n4,b,c\n5,d\",e",
      "6,5\" disk,y",
      "7,\"\",\"say \"\"hi\"\"\n\"",
      "8,\"open,y",
      "9,\"" + "long\n".repeat(300) + "\",y",
      "10,a\rb,c"
    };
    for (int round = 0; round < ROUNDS; round++) {
      boolean title = random.nextInt(5) == 0;
      String text = (title ? "Title\n" : "") + "id,a,b\n" + lines("%d,é,\"x, y\"", odd);
      byte[] bytes =
          (random.nextInt(9) == 0 ? "\uFEFF" + text : text)
              .replace(",", d)
              .getBytes(pick(UTF_8, UTF_8, UTF_8, UTF_8, UTF_16, ISO_8859_1));
      compare(
          "k=v/a.csv",
          bytes,
          NO_FOOTER,
          "format",
          pick("csv", "csv", "tsv", "plain-tsv", "spark-csv", "quoted-csv"),
          "encoding",
          pick(null, null, "latin1"),
          "skip_rows",
          title ? "1" : "0");
    }
    assertThat(piecesKept).isGreaterThan(ROUNDS);
  }

  @Test
  void quotesAreJudgedAlikeInEveryPiece() throws IOException {
    String[] odd = {
      "1,\"a, 1\n2,b, 2\n3,c\", 3", "1,\"a, 1\n2,b\n3\", 3", "1,a,\"1\n\n2,b\"", "4,\"a,b\",c"
    };
    for (int round = 0; round < ROUNDS; round++) {
      compare("a.csv", ("id,a,b\n" + lines("%d,é,\"x\"", odd)).getBytes(UTF_8), NO_FOOTER);
    }
    assertThat(piecesKept).isGreaterThan(ROUNDS);
  }

  @Test
  void aFieldThatAFolderAndSomeRecordsHave() throws IOException {
    String lacking = "{\"id\":1}\n".repeat(900);
    String having = "{\"id\":2,\"k\":3}\n".repeat(900);
    compare("k=v/a.jsonl", (lacking + having).getBytes(UTF_8), NO_FOOTER);
    compare("k=v/a.jsonl", (having + lacking).getBytes(UTF_8), NO_FOOTER);
    assertThat(piecesKept).isPositive();
  }

  @Test
  void jsonLines() throws IOException {
    String[] odd = {
      "",
      "  ",
      "{\"id\":\"NA\"}",
      "{\"id\":1,\"A\":2}",
      "{\"id\":1,\"A\":2,\"a\":3}",
      "{\"id\":2,\"new\":null}",
      "{",
      "[{\"id\":3}]",
      "{\"id\":4,\"o\":{\"p\":\"\\n\"}}",
      "{\"id\":5,\"a\":\"" + "x".repeat(1500) + "\"}"
    };
    for (int round = 0; round < ROUNDS; round++) {
      String usual = random.nextInt(20) == 0 ? "{\"id\":0,\"f%d\":1}" : "{\"id\":%d,\"a\":\"é\"}";
      compare("a.jsonl", lines(usual, odd).getBytes(UTF_8), NO_FOOTER);
    }
    compare("a.json", "{\n\"id\":1\n}\n".repeat(900).getBytes(UTF_8), NO_FOOTER);
    assertThat(piecesKept).isGreaterThan(ROUNDS);
  }

  @Test
  void aJsonLineThatIsSplitAtAPiecesEnd() throws IOException {
    String text = "{\"id\":1}\n{\"a\":\"x\ny\",\"id\":2}\n".repeat(900);
    compare("a.jsonl", text.getBytes(UTF_8), NO_FOOTER);
  }

  @Test
  void binaryMarc() throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      int oddity = pick(2, 10, 100);
      for (int i = 0, id = 0; i < 100; i++) {
        id += random.nextInt(3) == 0 ? 0 : 1;
        file.write(
            random.nextInt(oddity) > 0
                ? MarcSamples.utf8(book("" + id, "245 10$aTitle " + i))
                : oddMarc("" + id));
      }
      byte[] bytes = Arrays.copyOf(file.toByteArray(), file.size() - pick(0, 0, 0, 9));
      compare("a.mrc", bytes, NO_FOOTER, "source", "s");
    }
    assertThat(piecesKept).isGreaterThan(ROUNDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages-v1.parquet", "pages-v2.parquet"})
  void parquet(String name) throws IOException {
    byte[] whole;
    try (InputStream in = getClass().getResourceAsStream(name)) {
      whole = in.readAllBytes();
    }
    for (int round = 0; round < 40; round++) {
      byte[] file = whole.clone();
      file[random.nextInt(file.length)] ^= (byte) (round < 4 ? 0 : 1 << random.nextInt(8));
      byte[] footer = ParquetFooter.of(Files.write(temp.resolve(name), file));
      compare(name, file, round % 2 == 0 ? footer : NO_FOOTER);
    }
    assertThat(piecesKept).isGreaterThan(20);
    byte[] other = ParquetFooter.of(Files.write(temp.resolve(name), whole));
    other[other.length - 20]++;
    assertThat(read(name, whole, other, ReadOptions.DEFAULT, new Pieces(900)))
        .singleElement()
        .asString()
        .contains("does not end in the footer");
  }

  @Test
  void parquetWhoseBinaryIdsCollideAcrossPieces() throws IOException {
    try (InputStream in = getClass().getResourceAsStream("binary-ids-apart.parquet")) {
      compare("a.parquet", in.readAllBytes(), NO_FOOTER);
    }
    assertThat(piecesKept).isGreaterThan(1);
  }

  @Test
  void parquetWithARangeOfIds() throws IOException {
    try (InputStream in = getClass().getResourceAsStream("pandas-long-range.parquet")) {
      compare("a.parquet", in.readAllBytes(), NO_FOOTER);
    }
  }

  private byte[] oddMarc(String id) {
    Record record = book(id, "245 10$aCaf#e");
    switch (random.nextInt(9)) {
      case 0 -> record.getLeader().setRecordStatus('d');
      case 1 -> record.getLeader().setTypeOfRecord('x');
      case 2 -> record.getLeader().setTypeOfRecord('z');
      case 3, 4 -> record = book(id, "020   $a97801234567" + random.nextInt(10));
      case 5 -> record = book("none", "245 10$aOnce");
      case 6 -> {
        return MarcSamples.marc8(book(id, "245 10$aŁódź, Dvořák et Müller"));
      }
      default -> {}
    }
    String text = new String(MarcSamples.marc8(record), ISO_8859_1);
    return text.replace("#e", pick("fe", "fe", "\u00E2e", "\u00E9 ", "\u00E9s"))
        .replace("\u001D", pick("\u001D", "\u001D", "\u001D\r\n", ""))
        .getBytes(ISO_8859_1);
  }

  private String lines(String usual, String[] odd) {
    String end = pick("\n", "\n", "\r\n");
    String[] some = {pick(odd), pick(odd), pick(odd)};
    int oddity = pick(3, 30, 300);
    StringBuilder text = new StringBuilder();
    for (int i = 0, count = pick(50, 300, 1200); i < count; i++) {
      text.append(random.nextInt(oddity) == 0 ? pick(some) : usual.formatted(i)).append(end);
    }
    return text + pick("", "", " ", pick(odd));
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void compare(String name, byte[] bytes, byte[] footer, String... parameters)
      throws IOException {
    ReadOptions options = Loaded.options(parameters);
    assertThat(read(name, bytes, footer, options, new Pieces(600 + random.nextInt(1500))))
        .isEqualTo(read(name, bytes, NO_FOOTER, options, new Pieces(0)));
  }

  private List<String> read(
      String name, byte[] bytes, byte[] footer, ReadOptions options, Pieces sink)
      throws IOException {
    try {
      RecordFiles.read(name, new ByteArrayInputStream(bytes), footer, options, temp, sink);
    } catch (Failure failure) {
      // Damage to Parquet is met after as many rows as happen to be read by then.
      return List.of(failure.getMessage().replaceFirst("after row [0-9]+", "after a row"));
    }
    List<String> all = new ArrayList<>(sink.loaded.rows());
    all.addAll(sink.loaded.rejects);
    sink.loaded.rejected.forEach(reject -> all.add("" + reject.id()));
    // Each piece reports its own first flaw.
    sink.loaded.flaws.stream().limit(1).forEach(flaw -> all.add(flaw.toString()));
    all.addAll(sink.loaded.enclosedIds);
    TreeSet<String> fields = new TreeSet<>();
    sink.loaded.chunks.forEach(chunk -> fields.addAll(chunk.fields().keySet()));
    all.addAll(fields);
    return all;
  }

  /** Reads pieces of so many bytes, or for 0 none. */
  private final class Pieces implements RecordSink, PieceReaders {
    final Loaded loaded = new Loaded(true);
    private final int pieceBytes;
    private final int window = 1 + random.nextInt(6);

    Pieces(int pieceBytes) {
      this.pieceBytes = pieceBytes;
    }

    @Override
    public void accept(RecordChunk chunk) {
      loaded.accept(chunk);
    }

    @Override
    public void reject(RejectedRecord reject) {
      loaded.reject(reject);
    }

    @Override
    public void flawed(Reject flaw) {
      loaded.flawed(flaw);
    }

    @Override
    public void enclosed(String id) {
      loaded.enclosed(id);
    }

    @Override
    public void endedInside(Reject reject) {
      loaded.rejects.add("cut short in " + reject.message());
    }

    @Override
    public PieceReaders readers() {
      return pieceBytes == 0 ? null : this;
    }

    @Override
    public int pieceBytes() {
      return pieceBytes;
    }

    @Override
    public long pieceMemory() {
      return 1 << 20;
    }

    @Override
    public int window(long bytesEach) {
      return window;
    }

    @Override
    public Future<Optional<Read>> start(Piece piece, ByteBuffer bytes) {
      byte[] copy = new byte[bytes.remaining()];
      bytes.get(copy);
      Loaded found = new Loaded(true);
      try {
        Piece sent = Wire.decode(Wire.encode(piece), Piece.class);
        ReaderState state =
            RecordFiles.readPiece(sent, new ByteArrayInputStream(copy), temp, found);
        Runnable keep =
            () -> {
              piecesKept++;
              found.chunks.forEach(loaded::accept);
            };
        return CompletableFuture.completedFuture(
            Optional.ofNullable(state)
                .map(
                    end ->
                        new Read(
                            end,
                            found.rows().size(),
                            found.rejected,
                            found.flaws,
                            found.enclosedIds,
                            found.lossy,
                            keep)));
      } catch (Failure _) {
        return CompletableFuture.completedFuture(Optional.empty());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
