// Calls the API. A failure is an Error with a message for the user, and the HTTP status if there was one.

import { queryText } from "./address.js";

async function call(path, options) {
  const response = await fetch(`v1/${path}`, options).catch(() => {
    throw new Error("There is no answer. Check that “evenmatch ui” is still running.");
  });
  if (response.ok) return response;
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  const { message, position } = isJson ? await response.json() : { message: await response.text() };
  throw Object.assign(new Error(message), { status: response.status, position });
}

let reads = new AbortController();

/** A browser has few connections, so the slow reads of a view that was left would hold up the next. */
export function abandonReads() {
  reads.abort();
  reads = new AbortController();
}

export const get = async (path, parameters = {}) => (await call(path + queryText(parameters), { signal: reads.signal })).json();

const MOST_TRIES = 5;

/** The position keeps a change that is given up from landing on a later one. */
export async function post(path, body, key) {
  const headers = { "Content-Type": "application/json", "Idempotency-Key": key };
  let { position } = await (await call("position")).json();
  for (let tries = 1; ; tries++) {
    try {
      return await (await call(path + queryText({ position }), { method: "POST", headers, body })).json();
    } catch (error) {
      if (error.status !== 409 || tries === MOST_TRIES) throw error;
      position = error.position;
    }
  }
}
