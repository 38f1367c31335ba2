package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.catalogue.merge.MarcMember;
import org.evenmatch.client.ApiCall;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/** Answers the routes {@code harvest} and {@code search} from a list. Its clock is a number. */
final class FakeCatalogue implements EntityBatch.Source {
  /** An entity without a title is deleted. */
  record Entity(String id, long time, @Nullable String title) {}

  final NavigableMap<Long, Entity> entities = new TreeMap<>();
  long now = 1_700_000_000_000L;

  /** A call looks at so many entities at most. */
  int mostRead = Integer.MAX_VALUE;

  /** That of all entities. */
  String source = "a";

  @Nullable Failure failure;
  List<String> lastQuery = List.of();

  synchronized void publish(String id, @Nullable String title) {
    now += 100;
    entities.put(ByteSlice.of(id).hash(), new Entity(id, now, title));
  }

  synchronized Map<String, String> titles() {
    return entities.values().stream()
        .filter(entity -> entity.title != null)
        .collect(Collectors.toMap(Entity::id, Entity::title));
  }

  @Override
  public EntityBatch fetch(ApiCall call, Consumer<EntityBatch.Head> early) {
    return Uncheck.get(() -> EntityBatch.read(new ByteArrayInputStream(answer(call)), early));
  }

  private synchronized byte[] answer(ApiCall call) throws IOException {
    if (failure != null) {
      throw failure;
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    if (call.body() != null) {
      call.body().writeTo(out);
    }
    MultiMap<String> asked =
        UrlEncoded.decodeQuery(String.join("&", call.query()) + out.toString(UTF_8));
    out.reset();
    lastQuery = asked.getOrDefault("q", lastQuery);
    ToLongBiFunction<String, Long> number =
        (name, fallback) ->
            asked.containsKey(name) ? Long.parseLong(asked.getValue(name)) : fallback;
    boolean searches = asked.containsKey("q");
    long skipped = searches ? number.applyAsLong("start", 0L) : 0;
    List<EntityBatch.Item> items = new ArrayList<>();
    Long next = null;
    int read = 0;
    for (var each :
        entities
            .tailMap(searches ? Long.MIN_VALUE : number.applyAsLong("start", Long.MIN_VALUE))
            .entrySet()) {
      Entity entity = each.getValue();
      if (items.size() == number.applyAsLong("limit", 100L)
          || (!asked.containsKey("entity") && read++ == mostRead)) {
        next = each.getKey();
        break;
      }
      if (entity.time >= number.applyAsLong("from", 0L)
          && entity.time < number.applyAsLong("before", Long.MAX_VALUE)
          && asked.getOrDefault("entity", List.of(entity.id)).contains(entity.id)
          && asked.getOrDefault("source", List.of(source)).contains(source)
          && read > skipped - (skipped == 0 ? 1 : 0)) {
        items.add(
            new EntityBatch.Item(
                entity.id, each.getKey(), entity.time, entity.title == null, List.of(source)));
      }
    }
    Json.write(
        new EntityBatch.Head(now / 1000 * 1000, 0, List.of(source), entities.size(), next, items),
        out);
    for (int place = items.size() - 1; place >= 0; place--) {
      String title = entities.get(items.get(place).position()).title;
      if (title != null && "true".equals(asked.getValue("records"))) {
        ByteWriter record = new ByteWriter();
        MarcFormat.MARCXML.write(MarcMember.brief(title), "", record);
        out.write((place + " ").getBytes(UTF_8));
        out.write(record.toArray());
      }
    }
    return out.toByteArray();
  }
}
