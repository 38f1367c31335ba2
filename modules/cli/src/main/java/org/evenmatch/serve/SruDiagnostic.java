package org.evenmatch.serve;

/** Why an SRU request cannot be answered, by its number in the protocol's list. */
final class SruDiagnostic extends RuntimeException {
  final int number;
  final String details;

  SruDiagnostic(int number, String message, Object details) {
    super(message, null, false, false);
    this.number = number;
    this.details = details.toString();
  }
}
