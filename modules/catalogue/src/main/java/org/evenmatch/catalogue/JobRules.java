package org.evenmatch.catalogue;

import java.util.List;
import org.evenmatch.dataset.override.Decision;

/** What, besides its records and the program's revisions, decides a job's entities. */
public record JobRules(String jobFile, List<Decision> overrides) {}
