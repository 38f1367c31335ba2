package org.evenmatch.format.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorOutputStream;
import org.evenmatch.format.BadRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files named codecs and encodings are from pyarrow, with a column for each of those and each
 * type.
 */
class StreamedPagesTest {
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "codecs-v1",
        "codecs-v2",
        "pages-v1",
        "pages-v2",
        "pyarrow",
        "types",
        "int96",
        "encodings-v1",
        "encodings-v2",
        "bare-lz4"
      })
  void streamedPagesEqualWholeOnes(String name) throws IOException {
    byte[] file = resource(name);
    assertThat(cells(file, 0)).isNotEmpty().isEqualTo(cells(file, Long.MAX_VALUE));
    assertThat(temp).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages-v1", "pages-v2"})
  void damageToAChecksummedPageIsFound(String name) throws IOException {
    byte[] sound = resource(name);
    List<String> expected = cells(sound, Long.MAX_VALUE);
    Random random = new Random(1);
    int found = 0;
    for (int round = 0; round < 40; round++) {
      byte[] file = sound.clone();
      file[random.nextInt(file.length / 2)] ^= (byte) (1 << random.nextInt(8));
      try {
        assertThat(cells(file, 0)).isEqualTo(expected);
      } catch (RuntimeException _) {
        found++;
      }
    }
    assertThat(found).isGreaterThan(20);
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void alpGivesTheNumbersThatWereWritten() throws IOException {
    FileSchema schema =
        FileSchema.builder(
                "schema",
                fields -> {
                  fields.primitive("double", PhysicalType.DOUBLE, RepetitionType.OPTIONAL);
                  fields.primitive("float", PhysicalType.FLOAT, RepetitionType.REQUIRED);
                })
            .build();
    List<List<String>> read = new ArrayList<>();
    for (ColumnEncoding encoding : List.of(ColumnEncoding.PLAIN, ColumnEncoding.ALP)) {
      Path path = temp.resolve(encoding + ".parquet");
      WriterConfig config = WriterConfig.builder().defaultEncoding(encoding).build();
      try (ParquetFileWriter file = ParquetFileWriter.create(OutputFile.of(path), schema, config)) {
        for (int i = 0; i < 3000; i++) {
          int row = i;
          file.rowWriter()
              .writeRow(
                  cells -> {
                    cells.setFloat("float", row / 4f);
                    if (row % 7 > 0) {
                      cells.setDouble("double", row % 100 == 0 ? Math.PI : row / 100.0);
                    }
                  });
        }
      }
      read.add(cells(Files.readAllBytes(path), 0));
      read.add(cells(Files.readAllBytes(path), Long.MAX_VALUE));
    }
    assertThat(read.getFirst()).contains("29.99", "3.141592653589793", "749.75");
    assertThat(read).containsOnly(read.getFirst());
  }

  @Test
  void hadoopsLz4BlocksAreJoined() throws IOException {
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    DataOutputStream framed = new DataOutputStream(page);
    List<String> blocks = List.of("ab".repeat(5000), "c", "de".repeat(70));
    for (String text : blocks) {
      ByteArrayOutputStream block = new ByteArrayOutputStream();
      try (OutputStream out = new BlockLZ4CompressorOutputStream(block)) {
        out.write(text.getBytes(ISO_8859_1));
      }
      framed.writeInt(text.length());
      framed.writeInt(block.size());
      block.writeTo(framed);
    }
    String all = String.join("", blocks);
    DataInputStream raw = new DataInputStream(new ByteArrayInputStream(page.toByteArray()));
    assertThat(HadoopLz4Stream.open(raw, all.length())).hasBinaryContent(all.getBytes(ISO_8859_1));
  }

  /** The files' pages are from pyarrow, and were then framed in chunks of 100 bytes. */
  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "1,1000000", "2,1000000"})
  void anLz4BlockMayHaveSeveralChunks(int version, long heap) throws IOException {
    Stream<String> words =
        IntStream.range(0, 100).filter(i -> i % 7 > 0).mapToObj(i -> "word " + i % 40);
    Stream<String> squares = IntStream.range(0, 100).mapToObj(i -> "" + i * i);

    assertThat(cells(resource("hadoop-lz4-chunks-v" + version), heap))
        .filteredOn(cell -> !cell.equals("row"))
        .isEqualTo(Stream.concat(words, squares).toList());
  }

  @Test
  void anLz4ChunkThatHasNotShrunkIsUnpackedToo() throws IOException {
    assertThat(cells(resource("hadoop-lz4-equal-sizes"), Long.MAX_VALUE))
        .filteredOn(cell -> !cell.equals("row"))
        .containsExactly("668073557097", "420931315522", "891259400729", "532", "469033987729");
  }

  private List<String> cells(byte[] bytes, long heap) throws IOException {
    List<String> cells = new ArrayList<>();
    ParquetCells out =
        new ParquetCells() {
          @Override
          public void startRow() {
            cells.add("row");
          }

          @Override
          public void add(byte[] value, int start, int length) {
            cells.add(new String(value, start, length, ISO_8859_1));
          }

          @Override
          public void spoilRow(BadRecord cause) {
            cells.add(cause.reason());
          }
        };
    try (ParquetFile file =
        new ParquetFile(ParquetBytes.of(bytes), 0, new byte[0], new HardwoodPages(temp, heap))) {
      for (int group = 0; group < file.groups(); group++) {
        for (int column = 0; column < file.columns(); column++) {
          file.unpack(group, column, false, out);
        }
      }
    }
    return cells;
  }

  private byte[] resource(String name) throws IOException {
    try (InputStream in =
        getClass().getResourceAsStream("/org/evenmatch/format/" + name + ".parquet")) {
      return in.readAllBytes();
    }
  }
}
