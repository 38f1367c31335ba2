package org.evenmatch.generate;

/**
 * Writes out a five-field record from its role alone, with slips and gaps that leave its keys as
 * planned.
 */
final class Cataloguer {
  private static final String[] AUTHOR_ROLES = {
    " author", " (ed.)", ", comp.", " et al.", " (trans.)"
  };
  private static final int STEM = 15;
  private static final int STOCK = 300;

  private final long seed;
  private final StandardNumbers numbers;

  Cataloguer(long seed) {
    this.seed = seed;
    numbers = new StandardNumbers(seed);
  }

  Book describe(Layout.Role role) {
    Copy copy = role.copy();
    SplitMix64 block = new SplitMix64(seed, SplitMix64.Topic.BLOCK, role.block());
    SplitMix64 edition = new SplitMix64(seed, SplitMix64.Topic.EDITION, role.entity());
    SplitMix64 typing = new SplitMix64(seed, SplitMix64.Topic.TYPING, role.versionNumber());
    boolean changed = role.version() > 0;

    Script script = Script.pick(role, block);
    String author = author(role, block, typing);
    String title = title(role, block, edition, typing);
    String publisher = publisher(role, edition, typing);
    int year = edition.between(1850, 2025) + (typing.chance(0.1) ? 2 * typing.below(2) - 1 : 0);
    int pages = edition.between(40, 900);
    // A changed record has a page count that it cannot have had before.
    pages += changed ? 3 + role.version() : typing.chance(0.2) ? typing.between(-3, 3) : 0;
    boolean capitals = typing.chance(0.02);
    return new Book(
        copy.heading() == Copy.Heading.NO_TITLE ? null : script.write(title, capitals, typing),
        copy.heading() == Copy.Heading.NO_AUTHOR ? null : script.write(author, capitals, typing),
        typing.chance(0.08) ? null : script.write(publisher, capitals, typing),
        typing.chance(0.05) ? null : year,
        typing.chance(0.1) && !changed ? null : pages,
        numbers.isbns(role),
        copy.has(Copy.OCLC) ? Long.toString(numbers.oclc(role)) : null);
  }

  private static String author(Layout.Role role, SplitMix64 block, SplitMix64 typing) {
    String name = RandomWords.name(block);
    if (role.kind() == Kind.SMALL) {
      return RandomWords.slip(name, 0.15, RandomWords.AUTHOR_KEY, typing);
    }
    return RandomWords.slip(
        typing.chance(0.3) ? name + typing.pick(AUTHOR_ROLES) : name,
        0.1,
        RandomWords.AUTHOR_KEY,
        typing);
  }

  private String title(Layout.Role role, SplitMix64 block, SplitMix64 edition, SplitMix64 typing) {
    String stem = RandomWords.extend(RandomWords.opening(role.block(), block), STEM, block);
    String title =
        switch (role.kind()) {
          case SMALL ->
              RandomWords.slip(
                  RandomWords.extend(stem, block.between(STEM + 1, 84), block),
                  0.3,
                  RandomWords.TITLE_KEY,
                  typing);
          case DISTINCT ->
              RandomWords.slip(longTitle(stem, edition), 0.95, RandomWords.TITLE_KEY, typing);
          default -> longTitle(stem, stock(role, edition.below(STOCK)));
        };
    if (role.copy().heading() != Copy.Heading.MISTYPED) {
      return title;
    }
    // Each member of a family slips at its own place, so no two of them get the same key.
    return new StringBuilder(title)
        .insert((int) (role.number() - role.family()), RandomWords.STRAY_LETTER)
        .toString();
  }

  private static String longTitle(String stem, SplitMix64 random) {
    return RandomWords.extend(stem, random.between(STEM + 8, 89), random);
  }

  private String publisher(Layout.Role role, SplitMix64 edition, SplitMix64 typing) {
    return switch (role.kind()) {
      case SMALL -> RandomWords.slip(RandomWords.publisher(edition), 0.2, 0, typing);
      case DISTINCT -> RandomWords.slip(RandomWords.publisher(edition), 0.95, 0, typing);
      default -> RandomWords.publisher(stock(role, STOCK + edition.below(STOCK)));
    };
  }

  /** The random numbers for one of the few values that a repetitive block uses again and again. */
  private SplitMix64 stock(Layout.Role role, int item) {
    return new SplitMix64(seed, SplitMix64.Topic.STOCK, role.block() * 2 * STOCK + item);
  }
}
