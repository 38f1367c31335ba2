package org.evenmatch.service;

import java.util.function.BooleanSupplier;

/**
 * The client that asks for a change.
 *
 * @param key chosen by the client; a repeat changes nothing and gets the first answer
 * @param waiting whether it still waits for the answer; asked only after its input has been read
 */
public record Caller(String key, BooleanSupplier waiting) {}
