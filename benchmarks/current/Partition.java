import module java.base;

import com.dynatrace.hash4j.hashing.Hashing;

/** A digest of which records share an entity, whatever the entities are called. */
final class Partition {
  /** The rows go through so many files, so that no table need fit in memory. */
  private static final int SHARDS = 256;

  private Partition() {}

  static long hash(String text) {
    return Hashing.komihash5_0().hashCharsToLong(text);
  }

  /** An entity's share of the digest, from the sum of its members' hashes. */
  static long share(long members) {
    return members == 0 ? 0 : Hashing.komihash5_0().hashLongLongToLong(members, 0);
  }

  /** Of the table {@code id,entity_id} that a command prints. */
  static long of(Launcher launcher, Object... command) throws IOException {
    IntFunction<Path> file = shard -> launcher.scratch().resolve("shard" + shard);
    List<OutputStream> shards = new ArrayList<>();
    while (shards.size() < SHARDS) {
      shards.add(new BufferedOutputStream(Files.newOutputStream(file.apply(shards.size()))));
    }
    launcher.rows(
        row -> {
          long entity = hash(row[1]);
          try {
            shards
                .get(Math.floorMod(entity, SHARDS))
                .write(ByteBuffer.allocate(16).putLong(entity).putLong(hash(row[0])).array());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        command);
    long digest = 0;
    for (int shard = 0; shard < SHARDS; shard++) {
      shards.get(shard).close();
      Map<Long, Long> members = new HashMap<>();
      for (ByteBuffer rows = ByteBuffer.wrap(Files.readAllBytes(file.apply(shard)));
          rows.hasRemaining(); ) {
        members.merge(rows.getLong(), rows.getLong(), Long::sum);
      }
      digest += members.values().stream().mapToLong(Partition::share).sum();
      Files.delete(file.apply(shard));
    }
    return digest;
  }
}
