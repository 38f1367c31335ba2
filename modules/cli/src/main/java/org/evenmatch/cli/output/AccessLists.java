package org.evenmatch.cli.output;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;

/** Linux's access control lists, for which Java has no interface. */
@SuppressWarnings("restricted")
final class AccessLists {
  private static final List<String> NAMES =
      List.of("system.posix_acl_access", "system.posix_acl_default");

  /** The largest attribute that Linux stores. */
  private static final long MOST_BYTES = 64 << 10;

  private AccessLists() {}

  /** Gives a file the lists of another, and none that it has inherited. False if that fails. */
  static boolean copy(Path from, Path to) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return true;
    }
    MethodHandle get = function("getxattr", JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment source = arena.allocateFrom(from.toString());
      MemorySegment target = arena.allocateFrom(to.toString());
      MemorySegment list = arena.allocate(MOST_BYTES);
      int status = 0;
      for (String text : NAMES) {
        MemorySegment name = arena.allocateFrom(text);
        long size = (long) get.invokeExact(source, name, list, MOST_BYTES);
        if (size > 0) {
          MethodHandle set =
              function("setxattr", JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);
          status |= (int) set.invokeExact(target, name, list, size, 0);
        } else if ((long) get.invokeExact(target, name, list, MOST_BYTES) > 0) {
          status |=
              (int) function("removexattr", JAVA_INT, ADDRESS, ADDRESS).invokeExact(target, name);
        }
      }
      return status == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }
}
