package org.evenmatch.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.LeaderFiles;
import org.jspecify.annotations.Nullable;

/**
 * Saves the small files of one run on one copyset, with one call and one sync of the folder for
 * each holder. If a holder fails or lags, another node gets the bundle.
 */
final class BundleWriter implements LeaderFiles.Drafts {
  private static final int BUNDLE_BYTES = 4 << 20;
  private static final int BUNDLE_FILES = 64;
  private static final int BUNDLES_AT_ONCE = 2;

  private final StoreNodes nodes;
  private final ReplicaDisk disk;
  private final ReplicaWriter writer;
  private final String owner;
  private final long random = ThreadLocalRandom.current().nextLong();
  private final int ring = (int) (random >>> 33);
  private final AtomicLong named = new AtomicLong();
  private @Nullable List<String> holders;

  BundleWriter(StoreNodes nodes, ReplicaDisk disk, ReplicaWriter writer, String owner) {
    this.nodes = nodes;
    this.disk = disk;
    this.writer = writer;
    this.owner = owner;
  }

  @Override
  public FileRef name(int size) {
    String suffix = HexFormat.of().toHexDigits(random) + "-" + named.incrementAndGet();
    return new FileRef(FileNames.of(owner, suffix), size, holders());
  }

  /** This node comes first, as the next run will read these files here. */
  private synchronized List<String> holders() {
    if (holders == null) {
      List<String> chosen = new ArrayList<>();
      for (boolean more = true; more && !nodes.policy().isDurable(chosen); ) {
        more =
            nodes.next(nodes.self(), ring, chosen, Set.copyOf(chosen)).map(chosen::add).isPresent();
      }
      holders = List.copyOf(chosen);
    }
    return holders;
  }

  @Override
  public List<FileRef> save(Map<FileRef, byte[]> contents) {
    List<Map<FileRef, byte[]>> bundles = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<FileRef, byte[]> file : contents.entrySet()) {
      bytes += file.getValue().length;
      if (bundles.isEmpty() || bytes > BUNDLE_BYTES || bundles.getLast().size() == BUNDLE_FILES) {
        bundles.add(new LinkedHashMap<>());
        bytes = file.getValue().length;
      }
      bundles.getLast().put(file.getKey(), file.getValue());
    }
    return Parallel.map(bundles, BUNDLES_AT_ONCE, this::saveBundle).stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<FileRef> saveBundle(Map<FileRef, byte[]> bundle) {
    ByteWriter body = new ByteWriter();
    List<StoreOperations.Put> puts = new ArrayList<>();
    bundle.forEach(
        (file, content) -> {
          byte[] checksums = new FileFormat(file.name(), file.size()).checksums(content);
          puts.add(new StoreOperations.Put("", file.name(), file.size(), checksums));
          body.write(content);
        });
    // The hinted ones get it anyway: until the commit, the log cannot tell readers of other
    // holders.
    List<String> up =
        holders().stream().filter(it -> nodes.isUp(it) && nodes.takesFiles(it)).toList();
    List<String> fit = up.stream().filter(nodes::isTrusted).toList();
    List<String> stored =
        writer.saveBundle(
            node -> send(node, puts, body),
            body.size(),
            new Spreader.Choice(nodes.self(), ring),
            fit.isEmpty() ? up : fit);
    return bundle.keySet().stream().map(file -> file.heldBy(stored)).toList();
  }

  private void send(String node, List<StoreOperations.Put> puts, ByteWriter body) {
    if (node.equals(nodes.self())) {
      write(disk, puts, new ByteArrayInputStream(body.array(), 0, body.size()));
    } else {
      writer.upload(
          node,
          StoreOperations.PUT_ALL,
          new StoreOperations.PutAll(node, puts),
          ByteBuffer.wrap(body.array(), 0, body.size()));
    }
  }

  /** Stores a bundle on a holder. Syncs that run side by side share the journal's commits. */
  static void write(ReplicaDisk disk, List<StoreOperations.Put> puts, InputStream body) {
    List<Runnable> writes = new ArrayList<>();
    for (StoreOperations.Put put : puts) {
      try {
        InputStream content = new ByteArrayInputStream(body.readNBytes(put.size()));
        writes.add(() -> disk.place(put.name(), put.size(), put.checksums(), content));
      } catch (IOException e) {
        throw new Failure(Failure.Kind.NOT_NOW, "cannot receive file " + put.name() + ": " + e, e);
      }
    }
    var _ =
        Parallel.map(
            writes,
            writes.size(),
            write -> {
              write.run();
              return true;
            });
    disk.syncNames();
  }
}
