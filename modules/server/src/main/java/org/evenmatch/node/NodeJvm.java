package org.evenmatch.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.AddressLayout;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.score.Scorers;

/**
 * The JVM in which a node runs. This is the one place where its options are chosen.
 *
 * @param memory the bytes that the whole process may use, of which the heap gets most
 */
public record NodeJvm(int threads, long memory) {
  public static final long MIB = 1 << 20;
  public static final long LEAST_MEMORY = 384 * MIB;

  /**
   * Small compiled units are ready sooner, and cheap to redo when new data surprises them. A method
   * that loops over a column is compiled once, and not first for each loop and then as a whole.
   */
  public static final List<String> CHEAP_COMPILING =
      List.of(
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000",
          "-XX:MaxInlineLevel=9",
          "-XX:Tier4MinInvocationThreshold=10",
          "-XX:Tier4BackEdgeThreshold=1000000");

  private static final int SIGHUP = 1;
  private static final MemorySegment SIG_IGN = MemorySegment.ofAddress(1);
  private static final String TUNED = "evenmatch.tuned";
  private static final String MAIN = "org.evenmatch.cli.Main";
  private static final Pattern SIZE =
      Pattern.compile("(?i)(\\d{1,12}(?:\\.\\d+)?)(?:([kmgt])i?)?b?");
  private static final Pattern COLLECTOR =
      Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");

  /**
   * Code that coordinates. It is wide and has no hot spot, so the optimizing compiler took more of
   * a leader's core than it gave back: see journal/the-leader-at-1000.md.
   */
  private static final List<String> BASELINE_COMPILED =
      List.of(
          "org.apache.ratis.",
          "org.snakeyaml.",
          "org.evenmatch.membership.",
          "org.evenmatch.consensus.",
          "org.evenmatch.metadata.",
          "org.evenmatch.schedule.",
          "org.evenmatch.execution.");

  private static final long TOUCHED_HEAP = 1536 * MIB;
  private static final long LARGEST_INITIAL_HEAP = 4096 * MIB;

  /** How many times the JVM's usual calls a one-thread node waits before it optimizes a method. */
  private static final int LONE_THREAD_TIMEOUT = 10;

  private static final long YOUNG_PER_THREAD = 320 * MIB;

  /** The JVM starts compilers by the count of processors, and each takes memory. */
  private static final long MEMORY_PER_PROCESSOR = 160 * MIB;

  /** Classes, code, stacks and buffers on a loaded voter, and up to 55 MiB for one compilation. */
  private static final long FIXED_OVERHEAD = 232 * MIB;

  /** Huge pages round every region of memory up, by 10 MiB in all. */
  private static final long HUGE_PAGES_FROM = 768 * MIB;

  /** Left to itself, the parallel collector gives two ninths of a heap to its survivor spaces. */
  private static final long WIDE_SURVIVORS_FROM = 512 * MIB;

  public NodeJvm {
    if (threads < 1 || threads > 1024) {
      throw Failure.badInput("threads must be from 1 to 1024, not " + threads);
    }
    if (memory < LEAST_MEMORY) {
      throw Failure.badInput(
          "a node needs at least %dm of memory, not %dm: the JVM takes %d MiB beside its heap, and jobs need a heap of %d MiB"
              .formatted(
                  LEAST_MEMORY / MIB,
                  memory / MIB,
                  overhead(LEAST_MEMORY) / MIB,
                  (LEAST_MEMORY - overhead(LEAST_MEMORY)) / MIB));
    }
  }

  /** Reads a size such as {@code 512m} or {@code 4g}. */
  public static long parseSize(String text) {
    Matcher size = SIZE.matcher(text);
    if (!size.matches()) {
      throw Failure.badInput("'" + text + "' is not a size: write it like 512m or 4g");
    }
    String unit = size.group(2);
    int power = unit == null ? 0 : 1 + "kmgt".indexOf(unit.toLowerCase(Locale.ROOT));
    return (long) Math.scalb(Double.parseDouble(size.group(1)), 10 * power);
  }

  /** The memory of this machine, or of the container that the process is in. */
  public static long machineMemory() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * A restarted node may have another address under its old name, and Java would keep the old one
   * for 30 s. This must come before the first look-up.
   */
  public static void lookNamesUpOften() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // The last answer serves while the name server fails.
    Security.setProperty("networkaddress.cache.stale.ttl", "3600");
    // For Raft's gRPC, which has a cache of its own.
    System.setProperty("networkaddress.cache.ttl", "1");
  }

  /** Whether this process was started by {@link #command}. */
  public static boolean isCurrent() {
    return Boolean.getBoolean(TUNED);
  }

  long heap() {
    return memory - overhead(memory);
  }

  private static long overhead(long memory) {
    return FIXED_OVERHEAD + memory / 16;
  }

  /** The command line that runs Evenmatch with these arguments. */
  public List<String> command(List<String> arguments) {
    return command(List.of(), arguments);
  }

  private List<String> command(List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-D" + TUNED + "=true",
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx" + heap() / MIB + "m",
            "-Xms" + Math.min(heap(), LARGEST_INITIAL_HEAP) / MIB + "m",
            // A young collection of a gigabyte pauses one core for longer than the voters wait.
            "-Xmn"
                + Math.min(
                        heap() / 3, Math.min(threads * YOUNG_PER_THREAD, LARGEST_INITIAL_HEAP / 2))
                    / MIB
                + "m",
            "-XX:MetaspaceSize=160m",
            "-XX:ActiveProcessorCount=" + Math.min(threads, memory / MEMORY_PER_PROCESSOR),
            // Only a full heap may take the runtime/HeapReserve.
            "-XX:SoftRefLRUPolicyMSPerMB=1000000",
            // That limit fails any thread, and not the one that fills the heap.
            "-XX:-UseGCOverheadLimit",
            "-XX:-UsePerfData",
            "-Dorg.apache.ratis.thirdparty.io.netty.allocator.useCacheForAllThreads=false"));
    command.addAll(CHEAP_COMPILING);
    command.add("-XX:CompileCommand=quiet");
    command.addAll(optimizerThresholds());
    command.addAll(Scorers.JVM_OPTIONS);
    // Inlined, the transport's nested streams make huge units, which each new path throws away.
    command.add("-XX:CompileCommand=dontinline,org.evenmatch.rpc.*::*");

    // The optimizing compiler gives up at once on a method with so low a limit.
    BASELINE_COMPILED.forEach(
        prefix -> command.add("-XX:CompileCommand=MaxNodeLimit," + prefix + "*::*,1"));
    if (System.getProperty("os.name").equals("Linux")) {
      command.add("-XX:" + (memory < HUGE_PAGES_FROM ? "-" : "+") + "UseTransparentHugePages");
      command.add("-XX:TrimNativeHeapInterval=10000");
    }
    command.addAll(options);
    String extra = System.getenv().getOrDefault("EVENMATCH_JAVA_OPTS", "");
    if (!COLLECTOR.matcher(extra).find()) {
      command.add(threads == 1 ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC");
      if (threads > 1 && memory < WIDE_SURVIVORS_FROM) {
        command.add("-XX:MinSurvivorRatio=8");
      }
    }
    Pattern.compile("\\s+").splitAsStream(extra).filter(o -> !o.isEmpty()).forEach(command::add);
    command.add(MAIN);
    command.addAll(arguments);
    return command;
  }

  /**
   * With few threads the optimizing compiler takes its time from the job, so a method must run
   * longer to repay it. See journal/a-nodes-overhead.md.
   */
  private List<String> optimizerThresholds() {
    int factor = Math.ceilDiv(LONE_THREAD_TIMEOUT, threads);
    return List.of(
        "-XX:Tier4InvocationThreshold=" + 5_000 * factor,
        "-XX:Tier4CompileThreshold=" + 15_000 * factor,

        // Only optimized code uses the processor's instructions for AES-GCM.
        "-XX:CompileCommand=CompileThresholdScaling,com.sun.crypto.provider.*::*," + 0.1 / factor);
  }

  /** The environment that goes with {@link #command}. */
  public static Map<String, String> environment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("CLASSPATH", System.getProperty("java.class.path"));
    // By default, malloc keeps eight arenas for each of the machine's cores.
    environment.putIfAbsent("MALLOC_ARENA_MAX", "2");
    return environment;
  }

  /** Turns this process into one with these options. It keeps its id, and so its supervisor. */
  @SuppressWarnings("restricted")
  public void replaceThisProcess(List<String> arguments) {
    List<String> command = command(touchingOptions(), arguments);
    List<String> variables =
        environment().entrySet().stream().map(e -> e.getKey() + "=" + e.getValue()).toList();
    Linker linker = Linker.nativeLinker();
    AddressLayout pointer = ValueLayout.ADDRESS;
    try (Arena arena = Arena.ofConfined()) {
      // Operators send SIGHUP after a change of certificates. An ignored signal stays so.
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("signal"),
              FunctionDescriptor.of(pointer, ValueLayout.JAVA_INT, pointer))
          .invokeWithArguments(SIGHUP, SIG_IGN);
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("execve"),
              FunctionDescriptor.of(ValueLayout.JAVA_INT, pointer, pointer, pointer))
          .invokeWithArguments(
              arena.allocateFrom(command.getFirst()),
              array(arena, command),
              array(arena, variables));
    } catch (Throwable e) {
      throw new Failure(Failure.Kind.INTERNAL, "cannot start the node's JVM: " + e, e);
    }
    throw new Failure(Failure.Kind.INTERNAL, "cannot start " + command.getFirst());
  }

  /**
   * The first use of a page is slow, above all in a virtual machine, and would fall into the first
   * job's collections. A one-thread node has no other core to hide that on.
   */
  private List<String> touchingOptions() {
    return threads > 1
        ? List.of()
        : List.of("-Xms" + Math.min(heap(), TOUCHED_HEAP) / MIB + "m", "-XX:+AlwaysPreTouch");
  }

  private static MemorySegment array(Arena arena, List<String> texts) {
    MemorySegment array = arena.allocate(ValueLayout.ADDRESS, texts.size() + 1L);
    for (int i = 0; i < texts.size(); i++) {
      array.setAtIndex(ValueLayout.ADDRESS, i, arena.allocateFrom(texts.get(i)));
    }
    return array;
  }
}
