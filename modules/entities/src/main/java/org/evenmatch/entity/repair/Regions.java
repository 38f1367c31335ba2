package org.evenmatch.entity.repair;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.task.TaskContext;

/**
 * The stored entities that a repair has read. A <i>region</i> is some dirty entities with all their
 * neighbours. Regions only grow, and those that meet are one.
 */
final class Regions {
  /** The reach of an entity whose whole component is dirty. */
  static final int WHOLE = Integer.MAX_VALUE;

  /**
   * With no more neighbours, an entity that has a new match is dirty at once, which saves a round.
   */
  private static final int FEW_NEIGHBOURS = 4;

  private static final int ENTITY_BYTES = 300;
  private static final int ROW_BYTES = 300;
  private static final double NANOS_PER_LOOK_UP = 20_000;

  /** A stored entity, or a new record. */
  static final class Entity {
    final int number;
    final ByteSlice id;
    final boolean stored;
    final List<KeyedRow> rows = new ArrayList<>(0);

    /** Whether an override on a member has changed. */
    boolean decided;

    private boolean matched;

    /** The entities within so many steps are read too. It is dirty unless this is zero. */
    private int reach = -1;

    private boolean read;

    private Entity(int number, ByteSlice id, boolean stored) {
      this.number = number;
      this.id = id;
      this.stored = stored;
      read = !stored;
    }

    boolean isDirty() {
      return reach > 0;
    }

    boolean isWhole() {
      return reach == WHOLE;
    }

    /** Whether its component lists no neighbours. Such rows sort last. */
    boolean isBound() {
      return !rows.isEmpty() && EntityRows.Link.of(rows.getLast()) == EntityRows.Link.BOUND;
    }

    private Stream<ByteSlice> neighbours() {
      return rows.stream()
          .filter(row -> EntityRows.Link.of(row) != EntityRows.Link.MEMBER)
          .map(EntityRows::named);
    }

    Stream<ByteSlice> members() {
      return Stream.concat(
          Stream.of(id),
          rows.stream()
              .filter(row -> EntityRows.Link.of(row) == EntityRows.Link.MEMBER)
              .map(EntityRows::named));
    }
  }

  private final FileSource files;
  private final EntityTables tables;
  private final Budget budget;
  private final Map<ByteSlice, Entity> entities = new LinkedHashMap<>();
  private final UnionFind regions = new UnionFind();
  private final Set<ByteSlice> changed = new HashSet<>();
  private final Set<Entity> open = new LinkedHashSet<>();

  /** How many more entities may become dirty only because they lie within some reach. */
  private long allowance;

  /**
   * Starts with the entities of a partition's {@link Touched} ids. Those that only have a new match
   * are the changed record's neighbours, and the others are dirty.
   */
  Regions(TaskContext context, int partition, EntityTables tables, Budget budget) {
    this.files = context.files();
    this.tables = tables;
    this.budget = budget;
    Map<ByteSlice, Entity> ofTouched = new HashMap<>();
    Set<ByteSlice> ids = new LinkedHashSet<>();
    Touched.forEach(
        context.input(0),
        partition,
        group -> group.ids().stream().filter(ids::add).forEach(this::count));
    tables.findRecords(files, ids, (id, entity) -> ofTouched.put(id, entity(entity, true)));
    ids.forEach(id -> raise(ofTouched.computeIfAbsent(id, _ -> entity(id, false)), 0));
    Touched.forEach(
        context.input(0),
        partition,
        group -> {
          Entity first = Objects.requireNonNull(ofTouched.get(group.ids().getFirst()));
          for (ByteSlice id : group.ids()) {
            Entity entity = Objects.requireNonNull(ofTouched.get(id));
            regions.unite(first.number, entity.number);
            entity.decided |= group.cause() == Touched.Cause.DECIDED;
            entity.matched |= group.cause() == Touched.Cause.MATCHED;
            raise(entity, group.cause() == Touched.Cause.MATCHED && entity.stored ? 0 : 1);
          }
          if (group.cause() == Touched.Cause.CHANGED) {
            changed.addAll(group.ids());
          }
        });
  }

  /** Whether a record went or came. */
  boolean hasChanged(ByteSlice id) {
    return changed.contains(id);
  }

  /** Whether an id is that of a dirty entity. */
  boolean isDirty(ByteSlice id) {
    Entity entity = entities.get(id);
    return entity != null && entity.isDirty();
  }

  /** Whether the next {@link #grow} will return its region. */
  boolean isRaised(Entity entity) {
    return open.contains(entity);
  }

  /** The neighbours of an entity that have been read. */
  Stream<Entity> neighbours(Entity entity) {
    return entity.neighbours().map(entities::get).filter(Objects::nonNull);
  }

  /**
   * Has the next {@link #grow} make an entity dirty, and about so many more on each side of it. A
   * number of steps would soon cover all of a dense component.
   */
  void widen(Entity entity, int more) {
    allowance += entity.isDirty() ? 0 : 2L * more;
    raise(entity, 1 + more);
  }

  /** Has the next {@link #grow} read all within so many steps, and make all but the last dirty. */
  void raise(Entity entity, int reach) {
    if (reach > entity.reach) {
      entity.reach = reach;
      open.add(entity);
    }
  }

  /** Reads what has been raised, and returns the regions that have changed by that. */
  List<List<Entity>> grow() {
    IntArrayList raised = new IntArrayList();
    while (!open.isEmpty()) {
      List<Entity> ring = List.copyOf(open);
      open.clear();
      read(ring.stream().filter(entity -> !entity.read).toList());
      for (Entity entity : ring) {
        raised.add(entity.number);
        spread(entity);
      }
    }
    allowance = 0;
    IntSet roots = IntOpenHashSet.toSet(raised.intStream().map(regions::root));
    Map<Integer, List<Entity>> grown = new LinkedHashMap<>();
    for (Entity entity : entities.values()) {
      int root = regions.root(entity.number);
      if (roots.contains(root)) {
        grown.computeIfAbsent(root, _ -> new ArrayList<>()).add(entity);
      }
    }
    return List.copyOf(grown.values());
  }

  private void spread(Entity entity) {
    if (entity.isBound()) {
      entity.reach = WHOLE;
    } else if (entity.matched && entity.neighbours().count() <= FEW_NEIGHBOURS) {
      entity.reach = Math.max(entity.reach, 1);
    }
    for (ByteSlice id : entity.isDirty() ? entity.neighbours().toList() : List.<ByteSlice>of()) {
      Entity neighbour = entity(id, true);
      regions.unite(entity.number, neighbour.number);
      if (entity.isWhole()) {
        raise(neighbour, WHOLE);
      } else {
        boolean goesOn = entity.reach > 1 && (neighbour.isDirty() || allowance-- > 0);
        raise(neighbour, goesOn ? entity.reach - 1 : 0);
      }
    }
  }

  private void read(List<Entity> unread) {
    unread.forEach(entity -> entity.read = true);
    tables
        .findEntities(files, unread.stream().map(entity -> entity.id).toList())
        .forEach(
            row -> {
              Entity entity = Objects.requireNonNull(entities.get(row.key()));
              budget.hold(ROW_BYTES + 3L * row.value().length());
              // A copy lets the page go.
              entity.rows.add(
                  new KeyedRow(row.hash(), entity.id, ByteSlice.of(row.value().toArray())));
            });
  }

  private Entity entity(ByteSlice id, boolean stored) {
    Entity entity = entities.get(id);
    if (entity == null) {
      count(id);
      entity = new Entity(entities.size(), ByteSlice.of(id.toArray()), stored);
      entities.put(entity.id, entity);
      regions.growTo(entities.size());
    }
    return entity;
  }

  private void count(ByteSlice id) {
    budget.hold(ENTITY_BYTES + 2L * id.length());
    budget.spend(NANOS_PER_LOOK_UP);
  }
}
