package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IORunnable;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.input.Packing;
import org.evenmatch.format.output.FieldColumn;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** Decoders and writers say what the data makes them hold. */
class AnnouncedMemoryTest {
  @TempDir Path folder;

  @Test
  void xzAnnouncesItsDictionaryOnceForAllBlocks() throws IOException {
    LZMA2Options options = new LZMA2Options(0);
    options.setDictSize(4 << 20);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (XZOutputStream out = new XZOutputStream(packed, options)) {
      for (String block : List.of("id,title\n", "1,a\n", "2,b\n")) {
        out.write(block.getBytes(StandardCharsets.UTF_8));
        out.endBlock();
      }
    }

    assertThat(peak(() -> read("a.csv.xz", packed.toByteArray()))).isBetween(4L << 20, 5L << 20);
  }

  @Test
  void zstandardAnnouncesAsMuchOfALongWindowAsItFills() throws IOException {
    assertThat(peakOfZstandard(100)).isZero();
    assertThat(peakOfZstandard(20 << 20)).isEqualTo(20L << 20);
    assertThat(peakOfZstandard(40 << 20)).isEqualTo(32L << 20);
  }

  /** For two frames of this length, with windows of 32 MiB. */
  private static long peakOfZstandard(int length) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    for (int frame = 0; frame < 2; frame++) {
      try (ZstdOutputStream out = new ZstdOutputStream(packed).setLong(25)) {
        out.write(new byte[length]);
      }
    }
    return peakOfUnpacking(packed.toByteArray());
  }

  private static long peakOfUnpacking(byte[] packed) throws IOException {
    return peak(
        () -> {
          try (InputStream in = Packing.ZSTANDARD.unpack(new ByteArrayInputStream(packed))) {
            in.transferTo(OutputStream.nullOutputStream());
          }
        });
  }

  @Test
  void parquetAnnouncesItsColumnsAndItsFooter() throws IOException {
    List<FieldColumn> columns =
        IntStream.range(0, 900).mapToObj(i -> new FieldColumn("f" + i, false)).toList();
    ByteArrayOutputStream file = new ByteArrayOutputStream();

    long writing =
        peak(
            () -> {
              RowWriter rows = TableFormat.PARQUET.openWithFields(List.of("id"), columns, file);
              rows.text("a");
              columns.forEach(_ -> rows.field(Column.missing(1), 0));
              rows.endRow();
              rows.finish();
            });

    assertThat(writing).isGreaterThan(900 * 11_000L);
    assertThat(peak(() -> read("a.parquet", file.toByteArray()))).isGreaterThan(900 * 500L);
  }

  @Test
  void parquetAnnouncesTheLargerRowGroupsOfAWideTable() throws IOException {
    int width = 3000;
    List<FieldColumn> columns =
        IntStream.range(0, width).mapToObj(i -> new FieldColumn("f" + i, false)).toList();
    long writing =
        peak(
            () -> {
              RowWriter rows =
                  TableFormat.PARQUET.openWithFields(
                      List.of("id"), columns, OutputStream.nullOutputStream());
              Column none = Column.missing(1);
              for (int row = 0; row < 30_000; row++) {
                rows.text("r" + row);
                for (int field = 0; field < width; field++) {
                  rows.field(
                      field == row % width
                          ? Column.of(List.of(List.of(row + "x".repeat(8000))))
                          : none,
                      0);
                }
                rows.endRow();
              }
              rows.finish();
            });
    // The footer of usual row groups would take it to 184 MiB. Without the open group it is 113.
    assertThat(writing).isBetween(125L << 20, 160L << 20);
  }

  @Test
  void marcTextAnnouncesARecordOfManySubfields() throws IOException {
    int subfields = 100_000;
    String text =
        "=LDR  00000nam a2200000 a 4500\n=001  1\n=245  10$aT\n=505  00" + "$ax".repeat(subfields);

    assertThat(peak(() -> read("a.mrk", (text + "\n\n").getBytes(StandardCharsets.UTF_8))))
        .isGreaterThan(32L * subfields);
  }

  @Test
  void marcXmlAnnouncesItsLargestRecord() throws IOException {
    String xml =
        """
        <record><leader>00000nam a2200000 a 4500</leader><controlfield tag="001">1</controlfield>
        <datafield tag="245"><subfield code="a">Poems</subfield></datafield>
        <datafield tag="952"><subfield code="a">%s</subfield></datafield></record>
        """
            .formatted("x".repeat(1 << 20));

    assertThat(peak(() -> read("a.xml", xml.getBytes(StandardCharsets.UTF_8))))
        .isBetween(3L << 20, 4L << 20);
  }

  @Test
  void aLongMarcXmlValueIsKeptWhole() throws IOException {
    String value = "Ł😀 and more ".repeat(100_000) + ".";
    byte[] xml =
        """
        <record><leader>00000nam a2200000 a 4500</leader><controlfield tag="001">1</controlfield>
        <datafield tag="245"><subfield code="a">Poems</subfield></datafield>
        <datafield tag="952"><subfield code="a">%s</subfield><subfield code="b">end</subfield>
        </datafield></record>
        """
            .formatted(value)
            .getBytes(StandardCharsets.UTF_8);
    List<String> kept = new ArrayList<>();

    RecordFiles.read(
        "a.xml",
        new ByteArrayInputStream(xml),
        ReadOptions.fromParameters(Map.of("source", "s")::get),
        folder,
        chunk -> kept.add(new String(chunk.originals().get(0), StandardCharsets.UTF_8)));

    assertThat(kept.getFirst().contains("\u001Fa" + value + "\u001Fbend")).isTrue();
  }

  @Test
  void marcInJsonStopsInsideAFieldThatPassesTheLimit() {
    String json =
        "[\n{\"fields\": [{\"952\": {\"subfields\": [%s{}]}}]}]"
            .formatted("{\"a\": \"x\"},\n".repeat(1_000_000));
    ByteArrayInputStream in = new ByteArrayInputStream(json.getBytes(StandardCharsets.UTF_8));
    ReadOptions options = ReadOptions.fromParameters(Map.of("source", "s")::get);

    assertThatThrownBy(() -> RecordFiles.read("a.marc.json", in, options, folder, _ -> {}))
        .hasMessageContaining("over the limit of 4 MiB");
    assertThat(in.available()).isGreaterThan(json.length() / 2);
  }

  private void read(String name, byte[] file) throws IOException {
    ReadOptions options = ReadOptions.fromParameters(Map.of("source", "s")::get);
    RecordFiles.read(name, new ByteArrayInputStream(file), options, folder, _ -> {});
  }

  /** The most that the work held. It must give all back. */
  private static long peak(IORunnable work) throws IOException {
    AtomicLong held = new AtomicLong();
    AtomicLong most = new AtomicLong();
    return WorkingMemory.charging(
        (bytes, _) -> most.accumulateAndGet(held.addAndGet(bytes), Math::max),
        () -> {
          work.run();
          assertThat(held).hasValue(0);
          return most.get();
        });
  }

  /** A node reserves what is announced from its heap, which it may have committed in full. */
  @Test
  @KnownIssue(value = "the window of Zstandard lies beside the heap", failsAt = "on the heap")
  void anAnnouncedWindowLiesOnTheHeap() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (ZstdOutputStream out = new ZstdOutputStream(packed).setLong(26)) {
      for (int mib = 0; mib < 64; mib++) {
        out.write(new byte[1 << 20]);
      }
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    long announced = peakOfUnpacking(packed.toByteArray());
    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .as("on the heap")
        .isGreaterThanOrEqualTo(announced);
  }
}
