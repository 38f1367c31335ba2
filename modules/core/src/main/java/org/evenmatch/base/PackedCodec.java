package org.evenmatch.base;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes values of one type by position, for {@link Packed} records. It knows records, numbers,
 * texts, enums, arrays, lists, sets, maps, and sealed and {@link Tagged} interfaces. Any other
 * value goes as CBOR. Jackson's arrays cost the leader more: see journal/the-leader-at-1000.md.
 *
 * <p>A message's first byte is the highest {@link Since} among the fields that it holds, or 0. So
 * an upgrade does not change the bytes of a message without such fields.
 */
record PackedCodec(BiConsumer<ByteWriter, Object> writer, Function<ByteReader, Object> reader) {
  private static final Map<Type, PackedCodec> CODECS = new ConcurrentHashMap<>();
  private static final Map<Class<?>, PackedCodec> OF_MESSAGES = new ConcurrentHashMap<>();

  static {
    put(boolean.class, Boolean.class, (out, v) -> out.writeByte(v ? 1 : 0), i -> i.readByte() != 0);
    put(
        int.class,
        Integer.class,
        (out, value) -> writeSigned(out, value),
        in -> (int) readSigned(in));
    put(long.class, Long.class, PackedCodec::writeSigned, PackedCodec::readSigned);
    put(
        float.class,
        Float.class,
        (out, value) -> out.writeInt(Float.floatToIntBits(value)),
        in -> Float.intBitsToFloat(in.readInt()));
    put(
        double.class,
        Double.class,
        (out, value) -> out.writeLong(Double.doubleToLongBits(value)),
        in -> Double.longBitsToDouble(in.readLong()));
    put(String.class, String.class, PackedCodec::writeText, PackedCodec::readText);
    put(byte[].class, byte[].class, PackedCodec::writeBytes, PackedCodec::readBytes);
    put(int[].class, int[].class, PackedCodec::writeInts, PackedCodec::readInts);
  }

  static byte[] encode(Object message) {
    int version = FormatVersion.current();
    ByteWriter out = new ByteWriter();
    out.writeByte(0);
    ofMessage(message.getClass()).writer.accept(out, message);
    return version == FormatVersion.current() ? out.toArray() : encode(message);
  }

  static <T> T decode(byte[] bytes, Class<T> type) {
    ByteReader in = new ByteReader(bytes);
    try {
      in.readByte();
      T message = type.cast(ofMessage(type).reader.apply(in));
      if (in.hasMore()) {
        throw new IllegalArgumentException("bytes are left after a " + type.getName());
      }
      return message;
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("the bytes are no " + type.getName(), e);
    }
  }

  /** A message may be read as its packed interface, so it says which implementation it is. */
  private static PackedCodec ofMessage(Class<?> type) {
    return OF_MESSAGES.computeIfAbsent(type, _ -> of(packedBases(type).findFirst().orElse(type)));
  }

  private static Stream<Class<?>> packedBases(Class<?> type) {
    return Stream.of(type.getInterfaces())
        .filter(Packed.class::isAssignableFrom)
        .flatMap(
            base ->
                base.isSealed() || base.isAnnotationPresent(Tagged.class)
                    ? Stream.of(base)
                    : packedBases(base));
  }

  private static PackedCodec of(Type type) {
    PackedCodec codec = CODECS.get(type);
    if (codec == null) {
      codec = create(type);
      CODECS.put(type, codec);
    }
    return codec;
  }

  private static PackedCodec create(Type type) {
    Type raw = type instanceof ParameterizedType generic ? generic.getRawType() : type;
    Type[] of = type instanceof ParameterizedType generic ? generic.getActualTypeArguments() : null;
    if (of != null && (raw.equals(List.class) || raw.equals(Set.class))) {
      return collection(
          nullable(of[0]), raw.equals(Set.class) ? LinkedHashSet::new : ArrayList::new);
    }
    if (of != null && raw.equals(Map.class)) {
      return map(of(of[0]), nullable(of[1]));
    }
    if (raw instanceof Class<?> known && known.isAnnotationPresent(Tagged.class)) {
      return tagged(known);
    }
    return switch (type) {
      case Class<?> known when known.isRecord() -> new RecordFields(known).codec();
      case Class<?> known when known.isEnum() -> constant(known.getEnumConstants());
      case Class<?> known when known.isArray() -> array(known.getComponentType());
      case Class<?> known when known.isInterface() && known.isSealed() -> sealed(known);
      default ->
          new PackedCodec(
              (out, value) -> writeBytes(out, Wire.encodeByName(value)),
              in -> Wire.decodeByName(readBytes(in), type));
    };
  }

  @SuppressWarnings("NullAway") // Only this codec sees nulls, and only fields and elements use it.
  private static PackedCodec nullable(Type type) {
    PackedCodec present = of(type);
    if (type instanceof Class<?> known && known.isPrimitive()) {
      return present;
    }
    return new PackedCodec(
        (out, value) -> {
          out.writeByte(value == null ? 0 : 1);
          if (value != null) {
            present.writer.accept(out, value);
          }
        },
        in -> in.readByte() == 0 ? null : present.reader.apply(in));
  }

  @SuppressWarnings("NullAway") // A field that was left out is null.
  private static PackedCodec field(RecordComponent component) {
    PackedCodec present = nullable(component.getGenericType());
    Since since = component.getAnnotation(Since.class);
    if (since == null) {
      return present;
    }
    return new PackedCodec(
        (out, value) -> {
          if (since.value() <= FormatVersion.current()) {
            out.array()[0] = (byte) Math.max(out.array()[0], since.value());
            present.writer.accept(out, value);
          }
        },
        in -> since.value() <= in.array()[0] ? present.reader.apply(in) : null);
  }

  @SuppressWarnings("EnumOrdinal") // New constants go last.
  private static PackedCodec constant(Object[] constants) {
    return new PackedCodec(
        (out, value) -> out.writeVar(((Enum<?>) value).ordinal()),
        in -> constants[in.readVarInt()]);
  }

  private static PackedCodec sealed(Class<?> base) {
    List<Class<?>> cases = List.of(base.getPermittedSubclasses());
    return new PackedCodec(
        (out, value) -> {
          int number = 0;
          while (!cases.get(number).isInstance(value)) {
            number++;
          }
          out.writeVar(number);
          of(cases.get(number)).writer.accept(out, value);
        },
        in -> of(cases.get(in.readVarInt())).reader.apply(in));
  }

  private static PackedCodec tagged(Class<?> base) {
    Map<String, PackedCodec> byTag = new ConcurrentHashMap<>();
    return new PackedCodec(
        (out, value) -> {
          writeText(out, TypeTags.tagOf(base, value.getClass()));
          of(value.getClass()).writer.accept(out, value);
        },
        in ->
            byTag
                .computeIfAbsent(readText(in), tag -> of(TypeTags.classOf(base, tag)))
                .reader
                .apply(in));
  }

  private static PackedCodec collection(
      PackedCodec element, IntFunction<Collection<Object>> empty) {
    return new PackedCodec(
        (out, value) -> {
          out.writeVar(((Collection<?>) value).size());
          for (Object next : (Collection<?>) value) {
            element.writer.accept(out, next);
          }
        },
        in -> {
          int size = readSize(in);
          Collection<Object> all = empty.apply(size);
          for (int i = 0; i < size; i++) {
            all.add(element.reader.apply(in));
          }
          return all;
        });
  }

  private static PackedCodec map(PackedCodec keys, PackedCodec values) {
    return new PackedCodec(
        (out, value) -> {
          out.writeVar(((Map<?, ?>) value).size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
            keys.writer.accept(out, entry.getKey());
            values.writer.accept(out, entry.getValue());
          }
        },
        in -> {
          Map<Object, Object> all = new LinkedHashMap<>();
          for (int left = readSize(in); left > 0; left--) {
            all.put(keys.reader.apply(in), values.reader.apply(in));
          }
          return all;
        });
  }

  private static PackedCodec array(Class<?> type) {
    PackedCodec element = nullable(type);
    return new PackedCodec(
        (out, value) -> {
          int length = Array.getLength(value);
          out.writeVar(length);
          for (int i = 0; i < length; i++) {
            element.writer.accept(out, Array.get(value, i));
          }
        },
        in -> {
          int length = readSize(in);
          Object all = Array.newInstance(type, length);
          for (int i = 0; i < length; i++) {
            Array.set(all, i, element.reader.apply(in));
          }
          return all;
        });
  }

  private static <T> void put(
      Class<?> type, Class<T> boxed, BiConsumer<ByteWriter, T> out, Function<ByteReader, T> in) {
    PackedCodec codec =
        new PackedCodec((bytes, value) -> out.accept(bytes, boxed.cast(value)), in::apply);
    CODECS.put(type, codec);
    CODECS.put(boxed, codec);
  }

  private static void writeSigned(ByteWriter out, long value) {
    out.writeVar((value << 1) ^ (value >> 63));
  }

  private static long readSigned(ByteReader in) {
    long value = in.readVar();
    return (value >>> 1) ^ -(value & 1);
  }

  private static void writeInts(ByteWriter out, int[] values) {
    out.writeVar(values.length);
    for (int value : values) {
      writeSigned(out, value);
    }
  }

  private static int[] readInts(ByteReader in) {
    int[] values = new int[readSize(in)];
    Arrays.setAll(values, _ -> (int) readSigned(in));
    return values;
  }

  private static void writeBytes(ByteWriter out, byte[] bytes) {
    out.writeSized(bytes, 0, bytes.length);
  }

  private static byte[] readBytes(ByteReader in) {
    int size = readSize(in);
    in.skip(size);
    return Arrays.copyOfRange(in.array(), in.position() - size, in.position());
  }

  private static void writeText(ByteWriter out, String text) {
    writeBytes(out, text.getBytes(StandardCharsets.UTF_8));
  }

  private static String readText(ByteReader in) {
    int size = readSize(in);
    in.skip(size);
    return new String(in.array(), in.position() - size, size, StandardCharsets.UTF_8);
  }

  /** Every element takes a byte at least, so a wrong size is refused before memory is taken. */
  private static int readSize(ByteReader in) {
    long size = in.readVar();
    return (int) Objects.checkIndex(size, in.end() - in.position() + 1L);
  }

  /** A record's components. Their codecs are found at the first use, as one may be its own. */
  private static final class RecordFields {
    private final RecordComponent[] components;
    private final MethodHandle[] getters;
    private final MethodHandle constructor;
    private volatile PackedCodec @Nullable [] codecs;

    RecordFields(Class<?> type) {
      components = type.getRecordComponents();
      getters = new MethodHandle[components.length];
      try {
        for (int i = 0; i < getters.length; i++) {
          Method getter = components[i].getAccessor();
          getter.setAccessible(true);
          getters[i] =
              MethodHandles.lookup().unreflect(getter).asType(MethodType.genericMethodType(1));
        }
        Constructor<?> canonical =
            type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        constructor =
            MethodHandles.lookup()
                .unreflectConstructor(canonical)
                .asType(MethodType.genericMethodType(getters.length))
                .asSpreader(Object[].class, getters.length);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(type.getName() + " cannot be packed", e);
      }
    }

    PackedCodec codec() {
      return new PackedCodec(this::write, this::read);
    }

    private void write(ByteWriter out, Object value) {
      PackedCodec[] fields = codecs();
      try {
        for (int i = 0; i < fields.length; i++) {
          fields[i].writer.accept(out, (Object) getters[i].invokeExact(value));
        }
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    private Object read(ByteReader in) {
      PackedCodec[] fields = codecs();
      Object[] values = new Object[fields.length];
      for (int i = 0; i < fields.length; i++) {
        values[i] = fields[i].reader.apply(in);
      }
      try {
        return (Object) constructor.invokeExact(values);
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    private PackedCodec[] codecs() {
      PackedCodec[] found = codecs;
      if (found == null) {
        found = Stream.of(components).map(PackedCodec::field).toArray(PackedCodec[]::new);
        codecs = found;
      }
      return found;
    }

    private static RuntimeException unchecked(Throwable thrown) {
      if (thrown instanceof Error error) {
        throw error;
      }
      return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
    }
  }
}
