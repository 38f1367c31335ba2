import module java.base;

/** The counters of this Linux machine at one moment. They cover the client and local nodes. */
record Machine(long moment, long[] ticks, long writtenBytes, long flushes, long loopbackBytes) {
  private static final int USER = 0;
  private static final int NICE = 1;
  private static final int IDLE = 3;
  private static final int DISK = 4;
  private static final int STOLEN = 7;
  private static final double TICKS_A_SECOND = 100;

  /** Other systems have no such counters. */
  static Optional<Machine> now() {
    if (!Files.exists(Path.of("/proc/diskstats"))) {
      return Optional.empty();
    }
    List<String[]> disks =
        rows("/proc/diskstats")
            .filter(row -> row.length > 18 && Files.exists(Path.of("/sys/block", row[2], "device")))
            .toList();
    return Optional.of(
        new Machine(
            Time.now(),
            rows("/proc/stat")
                .limit(1)
                .flatMap(row -> Stream.of(row).skip(1).limit(STOLEN + 1))
                .mapToLong(Long::parseLong)
                .toArray(),
            512 * sum(disks.stream(), 9),
            sum(disks.stream(), 18),
            sum(rows("/proc/net/dev").filter(row -> row[0].equals("lo")), 1)));
  }

  /** What the machine has done since, on average. The kernel's time is mostly sending. */
  String since() {
    Machine end = now().orElseThrow();
    double seconds = (end.moment - moment) / 1e9;
    double[] cores = new double[ticks.length];
    Arrays.setAll(cores, at -> (end.ticks[at] - ticks[at]) / TICKS_A_SECOND / seconds);
    double computing = cores[USER] + cores[NICE];
    double idle = cores[IDLE] + cores[STOLEN];
    return ("cores: %.1f computing, %.1f kernel, %.1f disk, %.1f idle;"
            + " a second: %.0f MB written, %.0f flushes, %.0f MB sent")
        .formatted(
            computing,
            DoubleStream.of(cores).sum() - computing - cores[DISK] - idle,
            cores[DISK],
            idle,
            (end.writtenBytes - writtenBytes) / 1e6 / seconds,
            (end.flushes - flushes) / seconds,
            (end.loopbackBytes - loopbackBytes) / 1e6 / seconds);
  }

  private static long sum(Stream<String[]> rows, int column) {
    return rows.mapToLong(row -> Long.parseLong(row[column])).sum();
  }

  private static Stream<String[]> rows(String file) {
    try {
      return Files.readAllLines(Path.of(file)).stream().map(line -> line.strip().split("[ :]+"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
