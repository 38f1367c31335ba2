package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** What reading a file gave. Each record is text such as {@code "7 title=[A] isbn=[1, 2]"}. */
public final class Loaded implements RecordSink {
  public final List<RecordChunk> chunks = new ArrayList<>();
  public final List<String> rejects = new ArrayList<>();
  public final List<RejectedRecord> rejected = new ArrayList<>();
  public final List<Reject> flaws = new ArrayList<>();
  final Set<String> enclosedIds = new TreeSet<>();
  final List<String> unread = new ArrayList<>();
  public @Nullable LossyOriginals lossy;
  public boolean looksCut;
  public boolean mayBeCut;
  private final boolean keepsRejects;

  public Loaded(boolean keepsRejects) {
    this.keepsRejects = keepsRejects;
  }

  /** The options are pairs of a parameter's name and value. */
  public static ReadOptions options(String... options) {
    Map<String, String> parameters = new HashMap<>();
    for (int i = 0; i < options.length; i += 2) {
      parameters.put(options[i], options[i + 1]);
    }
    return ReadOptions.fromParameters(parameters::get);
  }

  public static List<String> records(String name, String text, String... options)
      throws IOException {
    return records(name, text.getBytes(UTF_8), options);
  }

  public static List<String> records(String name, byte[] bytes, String... options)
      throws IOException {
    return new Loaded(false).read(name, bytes, options).rows();
  }

  public static Loaded withRejects(String name, byte[] bytes, String... options)
      throws IOException {
    return new Loaded(true).read(name, bytes, options);
  }

  private Loaded read(String name, byte[] bytes, String... options) throws IOException {
    Path temp = Files.createTempDirectory("load");
    try {
      RecordFiles.read(name, new ByteArrayInputStream(bytes), options(options), temp, this);
    } finally {
      // Fails if the reader left a file behind.
      Files.delete(temp);
    }
    return this;
  }

  public List<String> rows() {
    List<String> rows = new ArrayList<>();
    for (RecordChunk chunk : chunks) {
      for (int row = 0; row < chunk.rows(); row++) {
        StringBuilder text = new StringBuilder(chunk.ids().text(row));
        text.append(chunk.deletions().get(row) ? " deleted" : "");
        for (String name : new TreeSet<>(chunk.fields().keySet())) {
          if (chunk.field(name).count(row) > 0) {
            text.append(' ').append(name).append('=').append(chunk.field(name).texts(row));
          }
        }
        rows.add(text.toString());
      }
    }
    return rows;
  }

  public List<String> ids() {
    return rows().stream().map(row -> row.split(" ", -1)[0]).toList();
  }

  @Override
  public void accept(RecordChunk chunk) {
    chunks.add(chunk);
  }

  @Override
  public void reject(RejectedRecord reject) {
    if (!keepsRejects) {
      RecordSink.super.reject(reject);
    }
    rejected.add(reject);
    rejects.add(reject.reject().message());
    Optional.ofNullable(reject.id()).ifPresent(unread::add);
  }

  @Override
  public void flawed(Reject flaw) {
    flaws.add(flaw);
  }

  @Override
  public void enclosed(String id) {
    enclosedIds.add(id);
  }

  @Override
  public void lost(LossyOriginals some) {
    lossy = LossyOriginals.sum(lossy, some);
  }

  @Override
  public void endedInside(Reject reject) {
    looksCut = true;
  }

  @Override
  public void endedOpen(String file) {
    mayBeCut = true;
  }
}
