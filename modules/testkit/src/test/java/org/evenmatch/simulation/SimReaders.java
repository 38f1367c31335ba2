package org.evenmatch.simulation;

import org.evenmatch.metadata.ReaderTable;
import org.evenmatch.metadata.run.AgeReaders;
import org.evenmatch.metadata.run.HoldRun;
import org.evenmatch.metadata.run.ReleaseRun;

/** Users who read a result while it is dropped, and the clock that ages their holds. */
final class SimReaders {
  private static final long TICK = 2 * World.SECOND;

  /** Well within the time for which one request holds a run. */
  private static final long READ = 2 * TICK;

  private final World world;
  private final Program user;

  SimReaders(World world) {
    this.world = world;
    this.user = new Program(world);
    user.repeat(TICK, this::tick);
  }

  private boolean tick() {
    ReaderTable readers = world.log.state.runs().readers();
    if (!readers.isEmpty()) {
      AgeReaders tick = new AgeReaders(readers.ticks());
      world.send(() -> world.log.apply(tick));
    }
    return true;
  }

  /** Waits for the run to end, then reads it twice at once, and has it dropped. */
  void readAndDrop(String id, Runnable drop) {
    user.repeat(
        World.SECOND,
        () -> {
          if (world.log.state.runs().unfinished().contains(id)) {
            return true;
          }
          read(id, "first");
          read(id, "second");
          user.later(world.upTo(World.SECOND), drop);
          return false;
        });
  }

  private void read(String id, String reader) {
    long end = world.now + world.upTo(READ);
    world.log.submit(
        user,
        new HoldRun(id, reader, false),
        run -> {
          if (run.isPresent() && run.get().result() != null && world.now < end) {
            world.count("read");
            world.invariants.readUntil.merge(id, end, Math::max);
            if (world.random.nextBoolean()) {
              user.later(
                  end - world.now,
                  () -> world.log.submit(user, new ReleaseRun(id, reader), _ -> {}));
            }
          }
        });
  }
}
