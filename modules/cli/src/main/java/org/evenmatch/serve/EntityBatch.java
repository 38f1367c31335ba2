package org.evenmatch.serve;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.evenmatch.base.Json;
import org.evenmatch.client.ApiCall;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** One answer of the routes {@code harvest} and {@code search}. Its last user frees its records. */
final class EntityBatch implements AutoCloseable {
  private static final JsonMapper JSON =
      Json.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  /** An entity or its deletion. The time is in milliseconds. */
  record Item(String entityId, long position, long time, boolean deleted, List<String> sources) {}

  /** The answer's first line, as the API's description has it. */
  record Head(
      @Nullable Long asOf,
      long earliest,
      @Nullable List<String> sources,
      @Nullable Integer total,
      @Nullable Long next,
      List<Item> items) {}

  /** Where batches come from. */
  interface Source {
    /** Gives the head early, and again if the call is repeated. */
    EntityBatch fetch(ApiCall call, Consumer<Head> early);

    default EntityBatch fetch(ApiCall call) {
      return fetch(call, _ -> {});
    }
  }

  private final Spool spool = new Spool();
  private final AtomicInteger users = new AtomicInteger(1);
  private final Head head;
  private final long[] starts;
  private final long[] ends;

  private EntityBatch(Head head) {
    this.head = head;
    starts = new long[head.items.size()];
    ends = new long[head.items.size()];
  }

  static EntityBatch read(InputStream body, Consumer<Head> early) throws IOException {
    byte[] buffer = new byte[128 << 10];
    ByteArrayOutputStream first = new ByteArrayOutputStream();
    int count;
    int end;
    do {
      count = body.read(buffer);
      if (count < 0) {
        throw new EOFException("the answer has no first line");
      }
      end = lineEnd(buffer, 0, count);
      first.write(buffer, 0, end);
    } while (end == count);
    EntityBatch batch = new EntityBatch(JSON.readValue(first.toByteArray(), Head.class));
    early.accept(batch.head);
    try {
      count -= end + 1;
      System.arraycopy(buffer, end + 1, buffer, 0, count);
      batch.readRecords(body, buffer, count);
      return batch;
    } catch (IOException | RuntimeException e) {
      batch.close();
      throw e;
    }
  }

  /** Each line is an item's place, a space and its record. The buffer has the first bytes. */
  private void readRecords(InputStream body, byte[] buffer, int filled) throws IOException {
    int place = 0;
    boolean inRecord = false;
    for (int count = filled; ; count = 0) {
      count += body.readNBytes(buffer, count, buffer.length - count);
      for (int at = 0; at < count; at++) {
        if (inRecord) {
          at = lineEnd(buffer, at, count);
          if (at < count) {
            ends[place] = spool.size() + at;
            place = 0;
            inRecord = false;
          }
        } else if (buffer[at] == ' ') {
          starts[place] = spool.size() + at + 1;
          inRecord = true;
        } else {
          place = 10 * place + buffer[at] - '0';
        }
      }
      spool.write(buffer, count);
      if (count < buffer.length) {
        return;
      }
    }
  }

  private static int lineEnd(byte[] bytes, int from, int to) {
    int at = from;
    while (at < to && bytes[at] != '\n') {
      at++;
    }
    return at;
  }

  Head head() {
    return head;
  }

  long recordBytes(int place) {
    return ends[place] - starts[place];
  }

  /** An item's MARCXML element, without a namespace. */
  InputStream record(int place) {
    return spool.read(starts[place], ends[place]);
  }

  /** The same batch for one more user, who closes it too. */
  EntityBatch share() {
    users.incrementAndGet();
    return this;
  }

  @Override
  public void close() {
    if (users.decrementAndGet() == 0) {
      spool.close();
    }
  }
}
