package org.evenmatch.match;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.BigKeys;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.EntryCode;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.change.NumberedKeys;
import org.evenmatch.analysis.change.SaveHashesWork;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.diff.DiffPiece;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/**
 * What a job keeps of its first pass, so that the next job need not repeat it. It holds only for a
 * snapshot with just that job's records, and for the same fields and blocking rules.
 *
 * <p>It is stored as a version byte (1) and compressed CBOR. That version also covers the files of
 * key hashes and of sub-blocks, and the code of the entries. A job whose parent has another version
 * runs in full, and no reader of a result needs these files.
 *
 * @param numberedKeys so many of the big keys are those of the last full job
 * @param blocks those of their blocks that are stored with all members
 * @param hashes by the name of a segment, its key hashes
 * @param leastTiles the blocks that the last full job scored as tiles, and that a change round
 *     scores pair by pair
 */
public record StoredAnalysis(
    EntryCode code,
    BigKeys big,
    int numberedKeys,
    List<StoredBlock> blocks,
    Map<String, FileRange> hashes,
    @Nullable BlockTotals leastTiles) {
  /** It rises with the layout of this record, of the key hashes, of sub-blocks and of the code. */
  private static final int VERSION = 1;

  /** That of a full job. */
  static StoredAnalysis of(JobPlan plan) {
    KeyLayout layout = plan.round().layout();
    return new StoredAnalysis(
        layout.code(),
        layout.big(),
        layout.big().size(),
        plan.blocks().stream().map(SplitBlock::remaining).filter(StoredBlock::holdsAll).toList(),
        allHashes(plan),
        plan.small().owning(plan.small().costs().tileSize(), SizeClass.SMALL + 1));
  }

  /** That of a change round which has built on this one. */
  StoredAnalysis after(JobPlan plan) {
    Map<Key, StoredBlock> all = blocksByKey();
    plan.blocks().forEach(block -> all.replace(block.key(), block.remaining()));
    return new StoredAnalysis(
        code,
        plan.round().layout().big(),
        numberedKeys,
        List.copyOf(all.values()),
        allHashes(plan),
        leastTiles);
  }

  private static Map<String, FileRange> allHashes(JobPlan plan) {
    Map<String, FileRange> hashes = new TreeMap<>();
    for (PassInput.Scan scan : plan.parts()) {
      for (int piece = 0; piece < scan.unchanged().size(); piece++) {
        FileRange range = scan.unchanged().get(piece).hashes();
        if (range != null) {
          hashes.put(nameOf(scan.part(), piece), range);
        }
      }
    }
    for (Stage.Accepted<SaveHashesWork.Summary> task : plan.round().hashes().await()) {
      for (SaveHashesWork.Saved saved : task.summary().saved()) {
        hashes.put(
            nameOf(plan.parts().get(saved.part()).part(), saved.piece()),
            new FileRange(task.files().get(saved.file()), saved.offset(), saved.length()));
      }
    }
    return hashes;
  }

  private static String nameOf(SnapshotPart part, int piece) {
    return RowReader.nameOf(part.pieces().get(piece).segment());
  }

  /** Empty if a release with another layout has stored it. */
  public static Optional<StoredAnalysis> read(FileSource files, FileRef file) {
    byte[] stored = files.read(file);
    return stored[0] == VERSION
        ? Optional.of(
            Wire.decode(Arrays.copyOfRange(stored, 1, stored.length), StoredAnalysis.class))
        : Optional.empty();
  }

  public FileRef save(FileSink sink) {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.write(Wire.compress(this));
    return sink.save(out);
  }

  /** The files that it refers to. The manifest lists the rank lists among them too. */
  public List<FileRef> files() {
    return Stream.concat(
            blocks.stream().flatMap(StoredBlock::files),
            hashes.values().stream().map(FileRange::file))
        .distinct()
        .toList();
  }

  Map<Key, StoredBlock> blocksByKey() {
    Map<Key, StoredBlock> byKey = new LinkedHashMap<>();
    blocks.forEach(block -> byKey.put(block.key(), block));
    return byKey;
  }

  List<Key> bigKeys() {
    return IntStream.range(0, big.size()).mapToObj(big::get).toList();
  }

  NumberedKeys numbered() {
    Set<Key> keys = blocksByKey().keySet();
    boolean[] stored = new boolean[numberedKeys];
    for (int number = 0; number < numberedKeys; number++) {
      stored[number] = keys.contains(big.get(number));
    }
    return new NumberedKeys(stored);
  }

  /** Those of some pieces that have any, by the names of their segments. */
  Map<String, FileRange> hashesOf(List<DiffPiece> pieces) {
    Map<String, FileRange> some = new TreeMap<>();
    pieces.forEach(piece -> some.computeIfAbsent(RowReader.nameOf(piece.segment()), hashes::get));
    return some;
  }

  @Nullable FileRange hashesOf(Segment segment) {
    return hashes.get(RowReader.nameOf(segment));
  }
}
