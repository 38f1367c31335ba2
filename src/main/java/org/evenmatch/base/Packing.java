package org.evenmatch.base;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The form of {@link Packed} records: their components in order, with numbers of any length. */
final class Packing {
  /** First bytes that no CBOR value has. */
  private static final int PLAIN = 0xFF;

  private static final int NAMED = 0xFE;

  /** Writes and reads the values of one type, none of which is null. */
  private record Form(BiConsumer<Object, ByteWriter> writer, Function<ByteReader, Object> reader) {
    static <T> Form of(
        Class<T> type, BiConsumer<T, ByteWriter> write, Function<ByteReader, T> read) {
      return new Form((value, out) -> write.accept(type.cast(value), out), read::apply);
    }

    void write(@Nullable Object value, ByteWriter out) {
      out.writeByte(value == null ? 0 : 1);
      if (value != null) {
        writer.accept(value, out);
      }
    }

    @Nullable Object read(ByteReader in) {
      return in.readByte() == 0 ? null : reader.apply(in);
    }
  }

  private static final Form LONG = Form.of(Long.class, Packing::writeNumber, Packing::readNumber);
  private static final Form INT =
      Form.of(Integer.class, (n, out) -> writeNumber(n, out), in -> (int) readNumber(in));
  private static final Form DOUBLE =
      Form.of(
          Double.class,
          (n, out) -> out.writeLong(Double.doubleToLongBits(n)),
          in -> Double.longBitsToDouble(in.readLong()));
  private static final Form BOOLEAN =
      Form.of(Boolean.class, (flag, out) -> out.writeByte(flag ? 1 : 0), in -> in.readByte() != 0);

  private static final Map<Type, Form> SIMPLE =
      Map.ofEntries(
          Map.entry(long.class, LONG),
          Map.entry(Long.class, LONG),
          Map.entry(int.class, INT),
          Map.entry(Integer.class, INT),
          Map.entry(double.class, DOUBLE),
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(String.class, Form.of(String.class, Packing::writeText, Packing::readText)),
          Map.entry(byte[].class, Form.of(byte[].class, Packing::writeBytes, Packing::readBytes)),
          Map.entry(int[].class, Form.of(int[].class, Packing::writeInts, Packing::readInts)),
          Map.entry(long[].class, Form.of(long[].class, Packing::writeLongs, Packing::readLongs)));

  private static final Map<String, Class<?>> CLASSES = new ConcurrentHashMap<>();
  private static final ClassValue<Form> RECORDS =
      new ClassValue<>() {
        @Override
        protected Form computeValue(Class<?> type) {
          return record(type);
        }
      };

  private Packing() {}

  static boolean isPacked(byte[] bytes) {
    return bytes.length > 0 && (bytes[0] & 0xFF) >= NAMED;
  }

  static byte[] pack(Packed value) {
    ByteWriter out = new ByteWriter(1024);
    if (value instanceof Packed.Named) {
      out.writeByte(NAMED);
      writeText(value.getClass().getName(), out);
    } else {
      out.writeByte(PLAIN);
    }
    RECORDS.get(value.getClass()).writer.accept(value, out);
    return out.toArray();
  }

  static <T> T unpack(byte[] bytes, Class<T> type) {
    ByteReader in = new ByteReader(bytes);
    Class<?> actual =
        in.readByte() == PLAIN ? type : CLASSES.computeIfAbsent(readText(in), Packing::load);
    if (!Packed.class.isAssignableFrom(actual) || !type.isAssignableFrom(actual)) {
      throw new IllegalArgumentException("these bytes are no " + type.getName());
    }
    Object value = RECORDS.get(actual).reader.apply(in);
    if (in.position() != bytes.length) {
      throw new IllegalArgumentException("these bytes are too few or too many for " + actual);
    }
    return type.cast(value);
  }

  private static Class<?> load(String name) {
    try {
      return Class.forName(name, false, Packing.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalArgumentException("there is no class " + name, e);
    }
  }

  private static Form form(Type type) {
    Form simple = SIMPLE.get(type);
    return simple != null
        ? simple
        : switch (type) {
          case ParameterizedType p when p.getRawType() == List.class ->
              collection(argument(p, 0), ArrayList::new);
          case ParameterizedType p when p.getRawType() == Set.class ->
              collection(argument(p, 0), LinkedHashSet::new);
          case ParameterizedType p when p.getRawType() == Map.class ->
              map(argument(p, 0), argument(p, 1));
          case Class<?> c when c.isRecord() -> RECORDS.get(c);
          case Class<?> c when c.isEnum() -> constant(c.getEnumConstants());
          case Class<?> c when c.isSealed() -> oneOf(List.of(c.getPermittedSubclasses()));
          default -> throw new IllegalArgumentException("cannot pack " + type.getTypeName());
        };
  }

  private static Form argument(ParameterizedType type, int position) {
    return form(type.getActualTypeArguments()[position]);
  }

  private static Form collection(Form element, IntFunction<Collection<@Nullable Object>> maker) {
    return new Form(
        (value, out) -> {
          Collection<?> items = (Collection<?>) value;
          out.writeVar(items.size());
          for (Object item : items) {
            element.write(item, out);
          }
        },
        in -> {
          int size = readCount(in);
          Collection<@Nullable Object> items = maker.apply(size);
          for (int i = 0; i < size; i++) {
            items.add(element.read(in));
          }
          return items;
        });
  }

  private static Form map(Form keys, Form values) {
    return new Form(
        (value, out) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          out.writeVar(map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            keys.write(entry.getKey(), out);
            values.write(entry.getValue(), out);
          }
        },
        in -> {
          Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>(2);
          for (int left = readCount(in); left > 0; left--) {
            map.put(keys.read(in), values.read(in));
          }
          return map;
        });
  }

  @SuppressWarnings("EnumOrdinal") // The same release reads it.
  private static Form constant(Object[] constants) {
    return new Form(
        (value, out) -> out.writeVar(((Enum<?>) value).ordinal()),
        in -> constants[in.readVarInt()]);
  }

  private static Form oneOf(List<Class<?>> classes) {
    List<Form> forms = classes.stream().map(Packing::form).toList();
    return new Form(
        (value, out) -> {
          int which = classes.indexOf(value.getClass());
          out.writeVar(which);
          forms.get(which).writer.accept(value, out);
        },
        in -> forms.get(in.readVarInt()).reader.apply(in));
  }

  private static Form record(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException("cannot pack " + type.getName() + ", which is no record");
    }
    try {
      Fields fields = new Fields(type);
      return new Form(fields::write, fields::read);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot pack " + type.getName(), e);
    }
  }

  /** A record's components. */
  private static final class Fields {
    private final Form[] forms;
    private final MethodHandle[] getters;
    private final MethodHandle maker;

    Fields(Class<?> type) throws ReflectiveOperationException {
      RecordComponent[] components = type.getRecordComponents();
      Class<?>[] types = new Class<?>[components.length];
      forms = new Form[components.length];
      getters = new MethodHandle[components.length];
      for (int i = 0; i < components.length; i++) {
        Method getter = components[i].getAccessor();
        getter.setAccessible(true);
        types[i] = components[i].getType();
        forms[i] = form(components[i].getGenericType());
        getters[i] =
            MethodHandles.lookup().unreflect(getter).asType(MethodType.genericMethodType(1));
      }
      Constructor<?> constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      maker =
          MethodHandles.lookup()
              .unreflectConstructor(constructor)
              .asType(MethodType.genericMethodType(types.length))
              .asSpreader(Object[].class, types.length);
    }

    void write(Object value, ByteWriter out) {
      try {
        for (int i = 0; i < forms.length; i++) {
          forms[i].write((Object) getters[i].invokeExact(value), out);
        }
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    Object read(ByteReader in) {
      @Nullable Object[] values = new Object[forms.length];
      for (int i = 0; i < forms.length; i++) {
        values[i] = forms[i].read(in);
      }
      try {
        return (Object) maker.invokeExact(values);
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    private static RuntimeException unchecked(Throwable e) {
      Parallel.rethrow(e);
      return new IllegalStateException(e);
    }
  }

  private static void writeNumber(long number, ByteWriter out) {
    out.writeVar((number << 1) ^ (number >> 63));
  }

  private static long readNumber(ByteReader in) {
    long folded = in.readVar();
    return (folded >>> 1) ^ -(folded & 1);
  }

  /** Every item takes a byte at least, so wrong bytes cannot ask for much memory. */
  private static int readCount(ByteReader in) {
    int count = in.readVarInt();
    if (count < 0 || count > in.end() - in.position()) {
      throw new IllegalArgumentException("the bytes end before their " + count + " items");
    }
    return count;
  }

  private static void writeBytes(byte[] bytes, ByteWriter out) {
    out.writeSized(bytes, 0, bytes.length);
  }

  private static byte[] readBytes(ByteReader in) {
    int length = readCount(in);
    in.skip(length);
    return Arrays.copyOfRange(in.array(), in.position() - length, in.position());
  }

  private static void writeText(String text, ByteWriter out) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8), out);
  }

  private static String readText(ByteReader in) {
    int length = readCount(in);
    in.skip(length);
    return new String(in.array(), in.position() - length, length, StandardCharsets.UTF_8);
  }

  private static void writeInts(int[] numbers, ByteWriter out) {
    out.writeVar(numbers.length);
    for (int number : numbers) {
      writeNumber(number, out);
    }
  }

  private static int[] readInts(ByteReader in) {
    int[] numbers = new int[readCount(in)];
    Arrays.setAll(numbers, _ -> (int) readNumber(in));
    return numbers;
  }

  private static void writeLongs(long[] numbers, ByteWriter out) {
    out.writeVar(numbers.length);
    for (long number : numbers) {
      writeNumber(number, out);
    }
  }

  private static long[] readLongs(ByteReader in) {
    long[] numbers = new long[readCount(in)];
    Arrays.setAll(numbers, _ -> readNumber(in));
    return numbers;
  }
}
