package org.evenmatch.service;

import java.util.List;

/** A blocking key in words. Rules count from 1. */
public record KeyValues(int rule, List<String> fields, List<String> values) {}
