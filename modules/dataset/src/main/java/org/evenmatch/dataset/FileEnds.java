package org.evenmatch.dataset;

import com.fasterxml.jackson.annotation.JsonInclude;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * The records that ended a batch's files, by their {@link IdHash#brief}s. A dump that lacks one
 * looks unfinished.
 *
 * @param few all of them, unless they are in a file, which a small load must not pay for; null if
 *     they are not known
 * @param many a file with a version byte (1) and 8 bytes for each
 * @param dumpSegments the {@link Batch#dumpSegments} of a merged batch that has part of a dump
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FileEnds(
    @Nullable List<Long> few, @Nullable Part many, @Nullable Integer dumpSegments) {
  public static final FileEnds NONE = new FileEnds(List.of(), null, null);

  /** Any record may have ended a file, as nobody noted which, or the files were too many. */
  public static final FileEnds ANY = new FileEnds(null, null, null);

  static final int MOST = 500_000;
  private static final int FEW = 8;
  private static final int VERSION = 1;

  public FileEnds {
    few = few == null ? null : List.copyOf(few);
  }

  /** With more ends, or for null with any. */
  public FileEnds plus(@Nullable List<Long> more) {
    return new FileEnds(
        few == null || more == null
            ? null
            : Stream.concat(few.stream(), more.stream()).distinct().toList(),
        many,
        dumpSegments);
  }

  public FileEnds withDumpSegments(int count) {
    return new FileEnds(few, many, count);
  }

  FileEnds withParts(UnaryOperator<Part> move) {
    return many == null ? this : new FileEnds(few, move.apply(many), dumpSegments);
  }

  /** Gathers ends in bounded memory. */
  public static final class Builder {
    private final LongArrayList hashes = new LongArrayList();
    private boolean unknown;

    public void add(long hash) {
      unknown |= hashes.size() == MOST;
      if (!unknown) {
        hashes.add(hash);
      }
    }

    /** Adds stored ends. If their file is lost, any record may have been one. */
    public void addAll(FileEnds ends, FileSource files) {
      unknown |= ends.few == null;
      if (ends.few == null || unknown) {
        return;
      }
      ends.few.forEach(this::add);
      if (ends.many == null) {
        return;
      }
      try {
        ByteReader in = new ByteReader(ends.many.read(files));
        StoredFiles.checkVersion(ends.many.file(), in.readByte(), VERSION);
        while (in.hasMore()) {
          add(in.readLong());
        }
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.DAMAGED) {
          throw failure;
        }
        unknown = true;
      }
    }

    /** The hashes, or null if any record may have ended a file. */
    public @Nullable LongSet toSet() {
      return unknown ? null : new LongOpenHashSet(hashes);
    }

    public FileEnds store(FileSink sink) {
      if (unknown) {
        return ANY;
      }
      if (hashes.size() <= FEW) {
        return new FileEnds(hashes, null, null);
      }
      ByteWriter out = new ByteWriter(1 + Long.BYTES * hashes.size());
      out.writeByte(VERSION);
      hashes.longStream().forEach(out::writeLong);
      return new FileEnds(List.of(), new Part(sink.save(out), null), null);
    }
  }
}
