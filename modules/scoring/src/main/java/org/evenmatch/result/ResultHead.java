package org.evenmatch.result;

import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.table.LayeredTable;

/**
 * What a later job stores of its {@link Manifest}, and all that the next job reads of it. It lists
 * only the newest small layers. The others lie on a few <i>shelves</i>, which jobs share.
 *
 * @param shelves the first has the full job's layer
 * @param open the small layers, with the mask and the histogram of the whole result
 * @param round its own, as {@link Gone} counts
 * @param baseBytes what the full job's result took
 */
public record ResultHead(List<Shelf> shelves, Manifest open, int round, long baseBytes) {
  /** The first byte, which no manifest has. */
  static final int VERSION = Manifest.VERSION + 64;

  /**
   * A stored manifest, of which only the layers count.
   *
   * @param pairs those in its parts, masked ones too
   * @param bytes those of the file and of all that it lists
   */
  public record Shelf(FileRef file, int parts, long pairs, long bytes) {
    public static Shelf of(FileRef file, Manifest content) {
      return new Shelf(
          file, content.parts().size(), pairsIn(content), FileRefs.bytesIn(file, content));
    }

    public Manifest read(FileSource files, JobSpec job) {
      return Manifest.decode(file, files.read(file), job);
    }
  }

  /** Reads a later job's head, or makes one for the manifest of a full job. */
  public static ResultHead read(FileSource files, FileRef file, JobSpec job) {
    byte[] stored = files.read(file);
    if (stored[0] == VERSION) {
      return decode(file, stored, job);
    }
    Manifest whole = Manifest.decode(file, stored, job);
    Shelf base = Shelf.of(file, whole);
    return new ResultHead(List.of(base), new Manifests(whole).buildAlike(null), 0, base.bytes);
  }

  static ResultHead decode(FileRef file, byte[] stored, JobSpec job) {
    ResultHead head = Manifest.unpack(stored, ResultHead.class);
    var _ = head.open.requireWeights(file, job);
    return head;
  }

  public FileRef save(FileSink sink) {
    return Manifest.save(sink, VERSION, this);
  }

  /** Reads all shelves. */
  public Manifest whole(FileSource files, JobSpec job) {
    List<FileRef> stored = shelves.stream().map(Shelf::file).toList();
    Iterator<byte[]> contents =
        files.readAll(stored.stream().map(f -> new FileRange(f, 0, f.size())).toList()).iterator();
    Manifests all = new Manifests(open);
    stored.forEach(file -> all.add(Manifest.decode(file, contents.next(), job)));
    return all.add(open).buildAlike(stored);
  }

  /** The same pairs, after the table of what went has been merged. */
  public ResultHead with(LayeredTable merged) {
    Gone gone = gone();
    Manifest same =
        new Manifest(
            open.revisions(),
            open.parts(),
            open.layers(),
            open.mask(),
            open.outcomes(),
            open.scores(),
            new Gone(merged, gone.records(), gone.round()),
            null);
    return new ResultHead(shelves, same, round, baseBytes);
  }

  public Gone gone() {
    return Objects.requireNonNullElse(open.gone(), Gone.NONE);
  }

  /** Those in all parts, masked ones too. */
  public long storedPairs() {
    return pairsIn(open) + shelves.stream().mapToLong(Shelf::pairs).sum();
  }

  /** One copy of the files that it lists, itself or on a shelf. */
  public long bytes() {
    return FileRefs.bytesIn(open) + shelves.stream().mapToLong(Shelf::bytes).sum();
  }

  private static long pairsIn(Manifest manifest) {
    return manifest.parts().stream().mapToLong(Manifest.Part::pairs).sum();
  }
}
