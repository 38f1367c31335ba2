import module java.base;

/**
 * Draws the changes. They depend only on the seed, and on no answer or time.
 *
 * <p>A source is as busy as it is large, so the n-th has 1/n of the busiest one's loads. Within a
 * source, the n-th record is changed in proportion to 1/(100+n). New records copy records that are
 * drawn likewise from all sources, which makes a few blocks busy. Of ten changes, three add, five
 * edit and two delete. No id comes back after its deletion. Where a load cannot mark deletions, two
 * of ten small loads delete, and the others do not.
 */
final class Traffic {
  private static final double GIANT_SHARE = 0.02;
  private static final int ADDS = 3;
  private static final int PUTS = 8;
  private static final int KINDS = 10;
  private static final int FLAT_RANKS = 100;
  private static final int LARGEST_LOAD = 10;
  private static final int LARGEST_DUMP = 10_000;
  private static final long STAMPS_OF_A_RUN = 100_000_000;

  /** A live record that may change next. */
  private static final class Slot {
    Version version;
    Load latest;
    Load creator;

    Slot(Version version) {
      this.version = version;
    }
  }

  /** The giants' members, or all other records. */
  private record Pool(List<Version> models, Map<String, List<Slot>> bySource) {
    static Pool of(List<Version> models) {
      return new Pool(
          models,
          models.stream()
              .collect(
                  Collectors.groupingBy(
                      Version::source,
                      Collectors.mapping(Slot::new, Collectors.toCollection(ArrayList::new)))));
    }
  }

  private final SplittableRandom random;
  private final Pool ordinary;
  private final Pool giants;
  private final List<Slot> dumped;
  private final boolean marksDeletions;
  private long stamp;

  /** Each of so many earlier runs has used stamps of its own. */
  Traffic(Night night, long seed, int again) {
    stamp = again * STAMPS_OF_A_RUN;
    random = new SplittableRandom(seed);
    marksDeletions = night.form.marksDeletions();
    String dumpedSource = night.dumped.getFirst().source();
    Map<Boolean, List<Version>> inGiant =
        night.sample.stream()
            .filter(version -> !version.source().equals(dumpedSource))
            .collect(Collectors.partitioningBy(version -> night.giants.contains(version.id())));
    ordinary = Pool.of(inGiant.get(false));
    giants = Pool.of(inGiant.get(true));
    dumped = night.dumped.stream().map(Slot::new).collect(Collectors.toCollection(ArrayList::new));
  }

  /** One to ten changes. */
  Load smallLoad() {
    Load load = new Load(anySource());
    int size = 1 + random.nextInt(LARGEST_LOAD);
    List<Slot> slots = ordinary.bySource.get(load.source);
    boolean deletes = !marksDeletions && random.nextInt(KINDS) >= PUTS && slots.size() >= size;
    for (int left = size; left > 0; left--) {
      if (deletes) {
        delete(load, slots, zipf(random, slots.size(), FLAT_RANKS));
        continue;
      }
      change(load, random.nextDouble() < GIANT_SHARE ? giants : ordinary);
    }
    return load;
  }

  /** So many changes, in one load for each source. A single change hits no giant. */
  List<Load> round(int changes) {
    Map<String, Load> loads = new TreeMap<>();
    for (int change = 1; change <= changes; change++) {
      Load load = loads.computeIfAbsent(anySource(), Load::new);
      change(load, change % Math.round(1 / GIANT_SHARE) == 0 ? giants : ordinary);
    }
    return List.copyOf(loads.values());
  }

  /** The smallest source's whole holding, of which up to a quarter has changed. */
  Load dump() {
    Load load = new Load(dumped.getFirst().version.source());
    for (int left = 1 + random.nextInt(Math.min(LARGEST_DUMP, dumped.size() / 4));
        left > 0;
        left--) {
      change(load, dumped, random.nextInt(dumped.size()), ordinary, KINDS);
    }
    load.holding = dumped.stream().map(slot -> slot.version).toList();
    return load;
  }

  /** A rank from 0, in proportion to 1/(offset+rank). */
  static int zipf(RandomGenerator random, int count, int offset) {
    double drawn = offset * Math.pow((count + offset) / (double) offset, random.nextDouble());
    return Math.clamp((long) drawn - offset, 0, count - 1);
  }

  private String anySource() {
    return ordinary.models.get(random.nextInt(ordinary.models.size())).source();
  }

  private void change(Load load, Pool pool) {
    List<Slot> slots = pool.bySource.computeIfAbsent(load.source, _ -> new ArrayList<>());
    if (slots.isEmpty()) {
      add(load, slots, pool);
      return;
    }
    int place = zipf(random, slots.size(), FLAT_RANKS);
    change(
        load,
        slots,
        slots.get(place).latest == load ? random.nextInt(slots.size()) : place,
        pool,
        marksDeletions ? KINDS : PUTS);
  }

  private void change(Load load, List<Slot> slots, int place, Pool pool, int kinds) {
    Slot slot = slots.get(place);
    int kind = random.nextInt(kinds);
    if (kind < ADDS || slot.latest == load) {
      add(load, slots, pool);
    } else if (kind < PUTS) {
      put(load, slot, vary(slot.version.id(), slot.version.model(), pool));
    } else {
      delete(load, slots, place);
    }
  }

  private void delete(Load load, List<Slot> slots, int place) {
    Slot slot = slots.get(place);
    put(load, slot, slot.version.asDeletion(++stamp));
    Collections.swap(slots, place, slots.size() - 1);
    slots.removeLast();
  }

  private void add(Load load, List<Slot> slots, Pool pool) {
    Slot slot = new Slot(null);
    slot.creator = load;
    byte[] model = pool.models.get(zipf(random, pool.models.size(), FLAT_RANKS)).model();
    put(load, slot, vary(load.source + ":n" + stamp, model, pool));
    slots.add(slot);
  }

  /** A giant's member keeps its keys. Another record has its model's extent half of the time. */
  private Version vary(String id, byte[] model, Pool pool) {
    int pages = pool == giants || random.nextBoolean() ? 0 : 20 + random.nextInt(900);
    int publisher = random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(1 << 30);
    return new Version(id, ++stamp, false, model, pages, publisher);
  }

  private static void put(Load load, Slot slot, Version next) {
    load.changes.add(new Load.Change(slot.version, next, slot.latest, slot.creator));
    slot.version = next;
    slot.latest = load;
  }
}
