package org.evenmatch.base;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import tools.jackson.core.Base64Variant;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * A changing value as it was at one moment, which {@link Wire} can encode later and on any thread.
 * Its small parts are recorded at once. Its large ones are {@linkplain #later shallow copies}, and
 * its arrays are shared, so neither may ever change.
 */
public final class Frozen extends JacksonSerializable.Base {
  private static final class Recording extends TokenBuffer {
    long items;

    Recording() {
      super(ObjectWriteContext.empty(), false);
    }

    @Override
    public JsonGenerator writeBinary(Base64Variant variant, byte[] bytes, int from, int length) {
      return writeEmbeddedObject(
          length == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, from + length));
    }

    @Override
    public JsonGenerator writeArray(long[] numbers, int from, int length) {
      return writeEmbeddedObject(new Frozen(0, (out, _) -> out.writeArray(numbers, from, length)));
    }
  }

  private final long items;
  private final BiConsumer<JsonGenerator, SerializationContext> writer;

  private Frozen(long items, BiConsumer<JsonGenerator, SerializationContext> writer) {
    this.items = items;
    this.writer = writer;
  }

  /** Nothing may change the value during this call. */
  public static Frozen of(Object value) {
    Recording recording = new Recording();
    Wire.record(value, recording);
    return new Frozen(recording.items, (out, _) -> recording.serialize(out));
  }

  /** A list of some immutable values. */
  public static Frozen later(Collection<?> values) {
    List<?> copy = Arrays.asList(values.toArray());
    return later(copy.size(), () -> copy);
  }

  /** A value that is worked out from a copy of so many items only when it is encoded. */
  public static Frozen later(long items, Supplier<?> value) {
    return new Frozen(items, (out, context) -> context.writeValue(out, value.get()));
  }

  /** For a serializer whose output depends on what the same document has had before. */
  public static void inOrder(
      JsonGenerator out,
      SerializationContext context,
      BiConsumer<JsonGenerator, SerializationContext> writer) {
    new Frozen(1, writer).serialize(out, context);
  }

  /** How many items its large parts have, which tells what encoding it will cost. */
  public long items() {
    return items;
  }

  @Override
  public void serialize(JsonGenerator out, SerializationContext context) {
    if (out instanceof Recording recording) {
      recording.items += items;
      recording.writeEmbeddedObject(this);
    } else {
      writer.accept(out, context);
    }
  }

  @Override
  public void serializeWithType(
      JsonGenerator out, SerializationContext context, TypeSerializer types) {
    serialize(out, context);
  }
}
