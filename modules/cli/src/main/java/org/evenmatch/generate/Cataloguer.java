package org.evenmatch.generate;

import java.util.ArrayList;
import java.util.List;

/** Writes out a record from its role alone, with slips and gaps that leave its keys as planned. */
final class Cataloguer {
  private static final String[] AUTHOR_ROLES = {
    " author", " (ed.)", ", comp.", " et al.", " (trans.)"
  };
  private static final int STEM = 15;
  private static final int STOCK = 300;
  private static final long ISBNS = 2_000_000_000L;
  private static final long SET_ISBN = ISBNS - 1;

  private final long seed;
  private final Permutation isbnOrder;
  private final Permutation oclcOrder;

  Cataloguer(long seed) {
    this.seed = seed;
    isbnOrder = new Permutation(ISBNS, new SplitMix64(seed, SplitMix64.Topic.ORDER, 1).next());
    oclcOrder = new Permutation(ISBNS / 2, new SplitMix64(seed, SplitMix64.Topic.ORDER, 2).next());
  }

  Book describe(Layout.Role role) {
    Copy copy = role.copy();
    SplitMix64 block = new SplitMix64(seed, SplitMix64.Topic.BLOCK, role.block());
    SplitMix64 edition = new SplitMix64(seed, SplitMix64.Topic.EDITION, role.entity());
    SplitMix64 typing =
        new SplitMix64(
            seed, SplitMix64.Topic.TYPING, copy.changed() ? ~role.number() : role.number());

    Script script = script(role, block);
    String author = author(role, block, typing);
    String title = title(role, block, edition, typing);
    String publisher = publisher(role, edition, typing);
    int year = edition.between(1850, 2025) + (typing.chance(0.1) ? 2 * typing.below(2) - 1 : 0);
    int pages = edition.between(40, 900);
    // A changed record has a page count that it cannot have had before.
    pages += copy.changed() ? 4 : typing.chance(0.2) ? typing.between(-3, 3) : 0;
    boolean capitals = typing.chance(0.02);
    return new Book(
        copy.heading() == Copy.Heading.NO_TITLE ? null : script.write(title, capitals, typing),
        copy.heading() == Copy.Heading.NO_AUTHOR ? null : script.write(author, capitals, typing),
        typing.chance(0.08) ? null : script.write(publisher, capitals, typing),
        typing.chance(0.05) ? null : year,
        typing.chance(0.1) && !copy.changed() ? null : pages,
        isbns(role),
        copy.oclc() == Copy.NO_OCLC
            ? null
            : Long.toString(1 + oclcOrder.forward(role.family() + copy.oclc())));
  }

  /** The largest blocks are always Latin, so that a night's cost hardly depends on its seed. */
  private static Script script(Layout.Role role, SplitMix64 block) {
    Script script = Script.pick(block);
    return role.largest() && script != Script.ACCENTED ? Script.LATIN : script;
  }

  private static String author(Layout.Role role, SplitMix64 block, SplitMix64 typing) {
    String name = RandomWords.name(block);
    if (role.kind() == Layout.Kind.SMALL) {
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
          case REPETITIVE -> longTitle(stem, stock(role, edition.below(STOCK)));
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
      case REPETITIVE -> RandomWords.publisher(stock(role, STOCK + edition.below(STOCK)));
    };
  }

  /** The random numbers for one of the few values that a repetitive block uses again and again. */
  private SplitMix64 stock(Layout.Role role, int item) {
    return new SplitMix64(seed, SplitMix64.Topic.STOCK, role.block() * 2 * STOCK + item);
  }

  private List<String> isbns(Layout.Role role) {
    List<String> isbns = new ArrayList<>(3);
    for (int bits = role.copy().isbns(); bits != 0; bits &= bits - 1) {
      isbns.add(isbn(2 * role.family() + Integer.numberOfTrailingZeros(bits)));
    }
    if (role.inSet()) {
      isbns.add(isbn(SET_ISBN));
    }
    return isbns;
  }

  private String isbn(long number) {
    long digits = 978_000_000_000L + isbnOrder.forward(number);
    long sum = 0;
    for (long rest = digits; rest > 0; rest /= 100) {
      sum += 3 * (rest % 10) + rest / 10 % 10;
    }
    return Long.toString(10 * digits + Math.floorMod(-sum, 10));
  }
}
