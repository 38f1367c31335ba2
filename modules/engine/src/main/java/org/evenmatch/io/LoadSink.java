package org.evenmatch.io;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Passes a batch's chunks on, and counts what it sees. */
public final class LoadSink implements RecordSink {
  private static final int FILES_NAMED = 10;
  private static final int LONGEST_NAME = 200;

  private final Consumer<RecordChunk> chunks;
  private final @Nullable PieceReaders readers;
  private final @Nullable Consumer<Reject> rejects;
  private final boolean replace;
  private final List<String> files = new ArrayList<>();
  private long rejected;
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

  public long rejected() {
    return rejected;
  }

  /** The records so far, rejected ones too. */
  public long seen() {
    return seen;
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

  @Override
  public void endedInside(Reject reject) {
    if (replace) {
      throw Failure.badInput(
          reject.message()
              + "; the file looks cut short, and --replace would remove the records that it lacks");
    }
  }
}
