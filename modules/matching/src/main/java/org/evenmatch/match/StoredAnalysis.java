package org.evenmatch.match;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BigKeys;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.EntryCode;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.KeylessCounts;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.LayeredTable;
import org.jspecify.annotations.Nullable;

/**
 * What a job keeps of its first pass, so that the next job need not repeat it. It holds only for a
 * snapshot with just that job's records, and for the same fields and blocking rules.
 *
 * <p>It is stored as a version byte (1) and compressed CBOR. That version also covers the files of
 * sub-blocks, and the code of the entries. A job whose parent has another version runs in full, and
 * no reader of a result needs these files. A later job mostly stores only an {@link AnalysisHead}.
 *
 * @param numberedKeys so many of the big keys are those of the last full job
 * @param blocks those of their blocks that are stored with all members
 * @param tables null before format 8, and for a job that keeps none
 * @param leastTiles the blocks that the last full job scored as tiles, and that a change round
 *     scores pair by pair
 * @param keyless null before format 8
 */
@JsonIgnoreProperties("hashes") // Formats 6 and 7 listed the hashes of keys.
public record StoredAnalysis(
    EntryCode code,
    BigKeys big,
    int numberedKeys,
    List<StoredBlock> blocks,
    @Nullable JobTables tables,
    @Nullable BlockTotals leastTiles,
    @Nullable KeylessCounts keyless)
    implements FileList {
  /** It rises with the layout of this record, of sub-blocks and of the code. */
  static final int VERSION = 1;

  /** That of a full job. */
  static StoredAnalysis of(JobPlan plan, @Nullable JobTables tables) {
    KeyLayout layout = plan.round().layout();
    return new StoredAnalysis(
        layout.code(),
        layout.big(),
        layout.big().size(),
        plan.blocks().stream().map(SplitBlock::remaining).filter(StoredBlock::holdsAll).toList(),
        tables,
        plan.small().owning(plan.small().costs().tileSize(), SizeClass.SMALL + 1),
        AnalysisReportBuilder.statistics(plan, ChangeKind.CAME).keylessBySource());
  }

  /** That of a change round which has built on this one. */
  StoredAnalysis after(JobPlan plan, @Nullable JobTables next, RecordStatistics before) {
    Map<Key, StoredBlock> all = blocksByKey();
    plan.blocks().forEach(block -> all.replace(block.key(), block.remaining()));
    return new StoredAnalysis(
        code,
        plan.round().layout().big(),
        numberedKeys,
        List.copyOf(all.values()),
        next,
        leastTiles,
        AnalysisReportBuilder.statistics(plan, before).keylessBySource());
  }

  /** The same, after layers of the table of keys have been merged. */
  StoredAnalysis withKeys(LayeredTable keys) {
    JobTables old = Objects.requireNonNull(tables);
    JobTables merged =
        new JobTables(old.rows(), old.code(), keys, old.nextNumber(), old.numbered());
    return new StoredAnalysis(code, big, numberedKeys, blocks, merged, leastTiles, keyless);
  }

  /** The same, with other sub-blocks for the members of some blocks. */
  StoredAnalysis withBlocks(List<StoredBlock> changed) {
    Map<Key, StoredBlock> all = blocksByKey();
    changed.forEach(block -> all.replace(block.key(), block));
    return new StoredAnalysis(
        code, big, numberedKeys, List.copyOf(all.values()), tables, leastTiles, keyless);
  }

  /** One copy of its files, but for those with ranks, which the result has too. */
  long ownBytes() {
    return FileRefs.bytesIn(this)
        - FileRefs.bytesIn(blocks.stream().map(StoredBlock::runs).toList());
  }

  /** Empty if a release with another layout has stored it. */
  public static Optional<StoredAnalysis> read(FileSource files, FileRef file) {
    return read(files, ValueCache.NONE, file);
  }

  /** The same, at a cost of only what has changed since the cache last saw one of its chain. */
  public static Optional<StoredAnalysis> read(FileSource files, ValueCache cache, FileRef file) {
    return AnalysisHead.open(files, cache, file).map(AnalysisHead.Opened::whole);
  }

  /** The files that a stored analysis needs, with those that it is put together from. */
  public static List<FileRef> filesOf(FileSource files, FileRef file) {
    return FileRefs.in(
        file,
        AnalysisHead.open(files, ValueCache.NONE, file)
            .map(opened -> List.of(opened.head(), opened.whole())));
  }

  public FileRef save(FileSink sink) {
    return save(sink, VERSION, this);
  }

  static FileRef save(FileSink sink, int version, Object content) {
    ByteWriter out = new ByteWriter();
    out.writeByte(version);
    out.write(Wire.compress(content));
    return sink.save(out);
  }

  /** The sub-blocks of each stored block. */
  public Map<Key, List<SubBlock>> subBlocks() {
    Map<Key, List<SubBlock>> byKey = new LinkedHashMap<>();
    blocks.forEach(block -> byKey.put(block.key(), block.subBlocks()));
    return byKey;
  }

  Map<Key, StoredBlock> blocksByKey() {
    Map<Key, StoredBlock> byKey = new LinkedHashMap<>();
    blocks.forEach(block -> byKey.put(block.key(), block));
    return byKey;
  }

  List<Key> bigKeys() {
    return IntStream.range(0, big.size()).mapToObj(big::get).toList();
  }

  /** For each numbered key, the size of its stored block, or -1 if it has none. */
  int[] storedSizes() {
    Map<Key, StoredBlock> byKey = blocksByKey();
    return IntStream.range(0, numberedKeys)
        .mapToObj(number -> byKey.get(big.get(number)))
        .mapToInt(block -> block == null ? -1 : block.size())
        .toArray();
  }
}
