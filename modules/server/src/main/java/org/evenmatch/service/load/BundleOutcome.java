package org.evenmatch.service.load;

import java.util.Map;
import org.evenmatch.metadata.BatchReceipt;

/**
 * What became of a bundle's sources, by name. Any other must be loaded alone.
 *
 * @param refusals the reasons of those that are refused for good under their keys
 */
public record BundleOutcome(Map<String, BatchReceipt> receipts, Map<String, String> refusals) {}
