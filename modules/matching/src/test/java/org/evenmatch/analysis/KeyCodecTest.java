package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.SentKeys;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCodecTest {
  private static final int ROWS = 3000;
  private static final JobSpec JOB =
      JobFile.parse("{dataset: d, blocking: [[a], [b], [a, b], [b, a, id]], compare: []}");

  /** Values of one letter repeated get codes of all zeros, which padding must not lengthen. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "aaaaaaab", "0123456789", "\u0001\u0002a", "яя語x"})
  void keysAreEqualExactlyWhenTheirHashesAre(String letters) {
    Random random = new Random(1);
    Column ids = Column.of(IntStream.range(0, ROWS).mapToObj(row -> List.of("" + row)).toList());
    RecordChunk chunk =
        new RecordChunk(
            ids, Map.of("a", column(random, letters), "b", column(random, "ab")), new BitSet());
    PreparedChunk prepared = new Preparer(JOB).prepare(chunk);
    CodeSample.Counter counter = new CodeSample.Counter(JOB);
    counter.add(ids, prepared);
    PrefixCode code = EntryCode.train(List.of(counter.finish()), 0).tables().keys();
    Keys keys = prepared.keys();
    Map<Key, Key> hashOfSent = new HashMap<>();
    Map<Key, Key> sentOfHash = new HashMap<>();
    BitSet sizes = new BitSet();
    KeyCodec cursor = new KeyCodec();
    SentKeys writer = new SentKeys(code);
    writer.take(keys);

    for (int row = 0; row < ROWS; row++) {
      for (int key = keys.rowStarts()[row]; key < keys.rowStarts()[row + 1]; key++) {
        ByteWriter out = new ByteWriter(1);
        writer.write(prepared, row, key, out);
        int size = out.size();
        random.ints(random.nextInt(20)).forEach(out::writeByte);
        byte[] bytes = out.toArray();
        if (random.nextBoolean()) {
          KeyCodec.markLast(bytes, 0);
        }
        assertThat(cursor.read(bytes, 0)).isEqualTo(size);
        Key sent = new Key(cursor.high(), cursor.low());
        Key hash = new Key(keys.high()[key], keys.low()[key]);
        assertThat(sent.high() >= 0)
            .as("no hash reads like a code")
            .isEqualTo(KeyCodec.isCoded(bytes, 0));
        assertThat(Key.of(KeyCodec.hash(code, JOB, bytes, 0))).isEqualTo(hash);
        assertThat(hashOfSent.computeIfAbsent(sent, _ -> hash)).isEqualTo(hash);
        assertThat(sentOfHash.computeIfAbsent(hash, _ -> sent)).isEqualTo(sent);
        sizes.set(size);
      }
    }

    assertThat(sizes.stream()).contains(4, 8, 9, 15, 17);
  }

  private static Column column(Random random, String letters) {
    return Column.of(
        Stream.generate(
                () ->
                    List.of(
                        random
                            .ints(1 + random.nextInt(1 + random.nextInt(70)), 0, letters.length())
                            .mapToObj(at -> letters.substring(at, at + 1))
                            .collect(Collectors.joining())))
            .limit(ROWS)
            .toList());
  }
}
