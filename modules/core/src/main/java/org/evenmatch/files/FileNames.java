package org.evenmatch.files;

import java.util.regex.Pattern;
import org.evenmatch.base.Failure;

/** File names are {@code owner.suffix}, and safe as one element of a path. */
public final class FileNames {
  private static final Pattern OWNER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@+-]{0,159}");
  private static final Pattern NAME = Pattern.compile(OWNER.pattern() + "\\.[A-Za-z0-9_-]{1,60}");

  private FileNames() {}

  public static String of(String owner, String suffix) {
    return checked(owner + "." + suffix);
  }

  /** The upload or run that wrote the file. */
  public static String owner(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.')));
  }

  public static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }

  public static String checked(String name) {
    if (!isValid(name)) {
      throw Failure.badInput("not a file name: " + name);
    }
    return name;
  }

  public static void checkOwner(String owner) {
    if (!OWNER.matcher(owner).matches()) {
      throw Failure.badInput("not a name for an owner of files: " + owner);
    }
  }
}
