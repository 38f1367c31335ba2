package org.evenmatch.dataset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.base.Frozen;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/**
 * Encodes {@link FieldSizes} as {@code [names, sizes]}. A name, or a list of names, that the same
 * document has had before is replaced by its number in the order of appearance.
 *
 * <p>The sizes are a byte string of LEB128 numbers. Before format 5, the whole is a map.
 */
final class FieldSizesCodec {
  private FieldSizesCodec() {}

  static final class Writer extends ValueSerializer<Map<String, Long>> {
    private record Seen(IdentityHashMap<List<String>, Integer> lists, Map<String, Integer> names) {}

    @Override
    public void serialize(
        Map<String, Long> value, JsonGenerator out, SerializationContext context) {
      FieldSizes fields = FieldSizes.copyOf(value);
      Frozen.inOrder(out, context, (later, document) -> write(fields, later, document));
    }

    private static void write(FieldSizes fields, JsonGenerator out, SerializationContext context) {
      Seen seen =
          ofDocument(context, Seen.class, () -> new Seen(new IdentityHashMap<>(), new HashMap<>()));
      out.writeStartArray();
      Integer list = seen.lists.putIfAbsent(fields.names(), seen.lists.size());
      if (list != null) {
        out.writeNumber(list);
      } else {
        out.writeStartArray();
        for (String name : fields.names()) {
          Integer number = seen.names.putIfAbsent(name, seen.names.size());
          if (number != null) {
            out.writeNumber(number);
          } else {
            out.writeString(name);
          }
        }
        out.writeEndArray();
      }
      out.writeBinary(fields.sizes());
      out.writeEndArray();
    }
  }

  static final class Reader extends ValueDeserializer<Map<String, Long>> {
    private record Read(List<List<String>> lists, List<String> names) {}

    @Override
    public Map<String, Long> deserialize(JsonParser in, DeserializationContext context) {
      if (in.isExpectedStartObjectToken()) {
        return readPlain(in);
      }
      Read seen =
          ofDocument(context, Read.class, () -> new Read(new ArrayList<>(), new ArrayList<>()));
      List<String> names =
          in.nextToken().isNumeric() ? seen.lists.get(in.getIntValue()) : readNames(in, seen);
      in.nextToken();
      byte[] sizes = in.getBinaryValue();
      in.nextToken();
      return new FieldSizes(names, sizes);
    }

    private static List<String> readNames(JsonParser in, Read seen) {
      List<String> names = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        if (in.currentToken().isNumeric()) {
          names.add(seen.names.get(in.getIntValue()));
        } else {
          names.add(in.getString().intern());
          seen.names.add(names.getLast());
        }
      }
      seen.lists.add(FieldSizes.shared(names));
      return seen.lists.getLast();
    }

    /** Formats 1 to 4 have a map from each name to its size. */
    private static Map<String, Long> readPlain(JsonParser in) {
      Map<String, Long> fields = new LinkedHashMap<>();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        fields.put(name, in.getLongValue());
      }
      return fields;
    }
  }

  private static <T> T ofDocument(DatabindContext context, Class<T> type, Supplier<T> first) {
    if (context.getAttribute(type) == null) {
      context.setAttribute(type, first.get());
    }
    return type.cast(context.getAttribute(type));
  }
}
