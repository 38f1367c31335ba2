import module java.base;

/** Measured values, in order. */
record Sample(double[] values) {
  static Sample of(DoubleStream values) {
    return new Sample(values.sorted().toArray());
  }

  double at(double share) {
    return values.length == 0
        ? Double.NaN
        : values[(int) Math.min(values.length - 1, share * values.length)];
  }

  /** The median and the range. */
  String range(int digits) {
    String number = "%." + digits + "f";
    return (number + " (" + number + "-" + number + ")").formatted(at(0.5), at(0), at(1));
  }

  String tail(String unit) {
    return "median %.3f %s, slowest 1%% from %.3f, slowest %.3f"
        .formatted(at(0.5), unit, at(0.99), at(1));
  }
}
