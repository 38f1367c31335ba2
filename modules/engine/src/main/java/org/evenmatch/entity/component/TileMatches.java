package org.evenmatch.entity.component;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * The matches that a full run found in tiles that have few. Runs from changes need nearly every
 * tile for a few of its rows, and read these lists instead of decoding it.
 *
 * <pre>
 * lists := sized(section)*     for each section of one result file
 * section := (left right)*     two members of each match; empty if its tiles are not listed
 * </pre>
 *
 * @param index an {@link Index}
 * @param packs each holds the lists of one scan task
 */
public record TileMatches(FileRef index, List<FileRef> packs) {
  /** A listed match takes about a third of this, so the lists stay well below the result's size. */
  private static final int LEAST_BYTES_PER_MATCH = 10;

  private static final int MOST_PACK_BYTES = 16 << 20;

  /** Where the compressed lists are, by the names of result files. */
  record Index(Map<String, FileRange> lists) {}

  /** Makes the lists of one task's files. */
  static final class Writer {
    private final ByteWriter pack = new ByteWriter();
    private final ByteWriter file = new ByteWriter();
    private final ByteWriter section = new ByteWriter();
    private final Map<String, int[]> spans = new TreeMap<>();
    private final long most;
    private boolean any;

    Writer(long memory) {
      most = Math.min(memory / 8, MOST_PACK_BYTES);
    }

    /** What takes the matches in a section's tiles, or null if they are not worth listing. */
    PageShape.@Nullable PairVisitor open(ResultFile.Section next, LongPredicate matches) {
      long bytes = 0;
      long count = 0;
      for (ResultFile.Page page : next.pages()) {
        boolean[] selected =
            page.shape() instanceof PageShape.Rectangle ? page.select(matches) : null;
        if (selected != null) {
          bytes += page.codes().packed().length;
          for (int i = 0; i < selected.length; i++) {
            count += selected[i] ? page.codes().counts()[i] : 0;
          }
        }
      }
      if (count * LEAST_BYTES_PER_MATCH > bytes || pack.size() + file.size() > most) {
        return null;
      }
      return (left, right, _) -> {
        section.writeVar(left);
        section.writeVar(right);
      };
    }

    void endSection() {
      any |= section.size() > 0;
      file.writeSized(section.array(), 0, section.size());
      section.truncate(0);
    }

    void endFile(FileRef source) {
      if (any) {
        byte[] frame = Compression.compress(file);
        spans.put(source.name(), new int[] {pack.size(), frame.length});
        pack.write(frame);
      }
      file.truncate(0);
      any = false;
    }

    /** Keeps the pack in a partition, and returns the offset and length of each file's lists. */
    Map<String, int[]> keep(TaskContext.PartitionWriter out, int partition) {
      if (pack.size() > 0) {
        out.write(partition, pack.array(), 0, pack.size());
      }
      return spans;
    }
  }

  /** Stores a pack, since a task that writes partitions may save no file. */
  record SavePack(int partition) implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      ByteWriter pack = new ByteWriter();
      context
          .input(0)
          .read(partition, in -> pack.write(in.array(), in.position(), in.end() - in.position()));
      context.sink().save(pack);
      return true;
    }
  }

  /** Stores what the tasks of a scan have kept in a partition. Null if that is nothing. */
  public static @Nullable TileMatches save(
      FlowContext flow, Stage<LevelOutput> scan, int partition) {
    List<Stage.Accepted<LevelOutput>> scanned = scan.await();
    int[] listing =
        IntStream.range(0, scanned.size())
            .filter(task -> !scanned.get(task).summary().listed().isEmpty())
            .toArray();
    if (listing.length == 0) {
      return null;
    }
    List<Task<Boolean>> tasks =
        IntStream.of(listing)
            .mapToObj(
                task ->
                    Components.task(
                        new SavePack(partition),
                        List.of(scan.partitions(task, partition, partition + 1)),
                        scanned.get(task).worker()))
            .toList();
    List<FileRef> packs =
        flow.submit("save-tile-matches", Boolean.class, tasks).await().stream()
            .map(task -> task.files().getFirst())
            .toList();
    Map<String, FileRange> lists = new TreeMap<>();
    for (int i = 0; i < listing.length; i++) {
      FileRef pack = packs.get(i);
      scanned
          .get(listing[i])
          .summary()
          .listed()
          .forEach((name, span) -> lists.put(name, new FileRange(pack, span[0], span[1])));
    }
    byte[] index = Wire.compress(new Index(lists));
    return new TileMatches(flow.sink().save(index, index.length), packs);
  }

  public Map<String, FileRange> read(FileSource files) {
    return Wire.decode(files.read(index), Index.class).lists();
  }

  public Stream<FileRef> files() {
    return Stream.concat(Stream.of(index), packs.stream());
  }
}
