package org.evenmatch.io;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.format.Format;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Passes a batch's chunks on, and counts what it sees. */
public final class LoadSink implements RecordSink {
  private static final int FILES_NAMED = 10;
  private static final int LONGEST_NAME = 200;
  private static final int MOST_UNREAD_CHARS = 16 << 20;

  /** The formats in which nothing tells a file without records from one that was never written. */
  private static final Set<Format> HEADLESS =
      Set.of(Format.JSONL, Format.MARC, Format.MARC_JSON, Format.MRK);

  private final Consumer<RecordChunk> chunks;
  private final @Nullable PieceReaders readers;
  private final @Nullable Consumer<Reject> rejects;
  private final boolean replace;
  private final List<String> files = new ArrayList<>();
  private final Set<String> onceIds = new HashSet<>();
  private final LongSet doubtedIds = new LongOpenHashSet();
  private final Set<String> unread = new HashSet<>();
  private int unreadChars;
  private String lastMarcId = "";
  private @Nullable String openFile;
  private @Nullable String unidentified;
  private long rejected;

  /** The records of the file in hand, rejected ones too. */
  private long seen;

  public LoadSink(
      Consumer<RecordChunk> chunks,
      @Nullable PieceReaders readers,
      @Nullable Consumer<Reject> rejects,
      boolean replace) {
    this.chunks = chunks;
    this.readers = readers;
    this.rejects = rejects;
    this.replace = replace;
  }

  /** Notes the name of the next file. */
  public void open(String file) {
    if (files.size() < FILES_NAMED) {
      files.add(NameRules.shorten(file, LONGEST_NAME));
    }
  }

  /** The names of the first files. */
  public List<String> files() {
    return files;
  }

  /** A file of a replacing batch that {@link #endedOpen}. */
  public @Nullable String openFile() {
    return openFile;
  }

  public long rejected() {
    return rejected;
  }

  @Override
  public Set<String> onceIds() {
    return onceIds;
  }

  @Override
  public LongSet doubtedIds() {
    return doubtedIds;
  }

  @Override
  public String lastMarcId() {
    return lastMarcId;
  }

  @Override
  public void endedMarc(String lastId) {
    lastMarcId = lastId;
  }

  @Override
  public void accept(RecordChunk chunk) {
    seen += chunk.rows();
    chunks.accept(chunk);
  }

  @Override
  public @Nullable PieceReaders readers() {
    return readers;
  }

  @Override
  public void accept(PieceReaders.Read piece) {
    seen += piece.rows();
    RecordSink.super.accept(piece);
  }

  @Override
  public void reject(Reject reject) {
    if (rejects == null) {
      RecordSink.super.reject(reject);
    } else {
      rejected++;
      seen++;
      rejects.accept(reject);
    }
  }

  /** The ids of a replacing batch's rejects, as far as they are known. */
  public Set<String> unread() {
    return unread;
  }

  @Override
  public void unread(String id) {
    unreadChars += replace && unread.add(id) ? id.length() : 0;
    if (unreadChars > MOST_UNREAD_CHARS) {
      throw Failure.badInput(
          "the ids of the rejected records are over the limit of "
              + (MOST_UNREAD_CHARS >> 20)
              + " MiB");
    }
  }

  /** The message of a replacing batch's first reject whose id is hidden. */
  public @Nullable String firstUnidentified() {
    return unidentified;
  }

  @Override
  public void unidentified(Reject reject) {
    if (replace && unidentified == null) {
      String file = NameRules.shorten(reject.file(), LONGEST_NAME);
      String cause = NameRules.shorten(reject.cause(), LONGEST_NAME);
      unidentified = new Reject(file, reject.position(), cause).message();
    }
  }

  @Override
  public void endedInside(Reject reject) {
    if (replace) {
      throw Failure.badInput(
          reject.message()
              + "; the file looks cut short, and --replace would remove the records that it lacks");
    }
  }

  @Override
  public void endedOpen(String file) {
    if (replace) {
      openFile = NameRules.shorten(file, LONGEST_NAME);
    }
  }

  @Override
  public void ended(String file, Format format) {
    // An export that failed leaves an empty file, which must not end a library's holding.
    if (replace && seen == 0 && HEADLESS.contains(format)) {
      throw Failure.badInput(
          file
              + " is empty; leave it out if it is meant to be. To remove all of a source's records, use --replace --max-shrink 100 with a CSV file that has only the header 'id'");
    }
    seen = 0;
  }
}
