package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.ShardRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyPostingsTest {
  record Posting(long key, long version, boolean cancels) {}

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 255, 256, 257, 1482})
  void postingsArriveFromTheEndsOfEachShardWithAnyVersions(int count) {
    ShardRange shards = new ShardRange(2, count);
    List<List<Posting>> sent = Stream.generate(() -> postings(count)).limit(3).toList();
    List<Posting> received = new ArrayList<>();
    LongLongBiConsumer add =
        (key, value) -> received.add(new Posting(key, value / 2, value % 2 == 1));
    List<Consumer<ByteReader>> readers =
        IntStream.range(0, count)
            .mapToObj(shard -> KeyPostings.reader(shards, shard, add))
            .toList();

    for (List<Posting> ofTask : sent) {
      KeyPostings.Sender sender =
          new KeyPostings.Sender(
              (partition, bytes, offset, length) ->
                  readers.get(partition - 2).accept(new ByteReader(bytes, offset, length)),
              shards);
      ofTask.forEach(each -> sender.send(each.key, each.version, each.cancels));
    }

    assertThat(received).isEqualTo(sent.stream().flatMap(List::stream).toList());
  }

  @Test
  void aFullJobsPostingTakesUnderSevenBytes() {
    long[] bytes = {0};
    KeyPostings.Sender sender =
        new KeyPostings.Sender((_, _, _, length) -> bytes[0] += length, new ShardRange(0, 1482));

    IntStream.range(0, 1_000_000)
        .forEach(at -> sender.send(KeyedRow.shorten(random.nextLong()), (1 << 29) + at / 4, false));

    assertThat(bytes[0]).isLessThan(7_000_000);
  }

  private List<Posting> postings(int shards) {
    List<Posting> postings = new ArrayList<>();
    long version = 0;
    while (postings.size() < 8000) {
      HashSpan span = HashSpan.part(random.nextInt(shards), shards);
      long key =
          switch (random.nextInt(4)) {
            case 0 -> span.first() + 0xFFFF;
            case 1 -> span.last();
            default -> random.nextLong();
          };
      postings.add(new Posting(KeyedRow.shorten(key), version, random.nextInt(20) == 0));
      version =
          random.nextInt(2000) == 0
              ? random.nextLong(1L << 40)
              : Math.max(
                  0,
                  version
                      - 1
                      + random.nextLong(1L << random.nextInt(random.nextInt(50) == 0 ? 17 : 3)));
    }
    return postings;
  }
}
