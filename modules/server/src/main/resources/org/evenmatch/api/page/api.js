// Calls the API. A failure is an Error with a message for the user, and the HTTP status if there was one.

import { queryText } from "./address.js";

async function call(path, options) {
  const response = await fetch(`v1/${path}`, options).catch(() => {
    throw new Error("There is no answer. Check that “evenmatch ui” is still running.");
  });
  if (response.ok) return response;
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  const message = isJson ? (await response.json()).message : await response.text();
  throw Object.assign(new Error(message), { status: response.status });
}

let reads = new AbortController();

/** A browser has few connections, so the slow reads of a view that was left would hold up the next. */
export function abandonReads() {
  reads.abort();
  reads = new AbortController();
}

export const get = async (path, parameters = {}) => (await call(path + queryText(parameters), { signal: reads.signal })).json();

export async function post(path, body, key) {
  const headers = { "Content-Type": "application/json", "Idempotency-Key": key };
  // The proxy keeps changes in order itself. A node that the browser reaches directly needs this.
  const { position } = await (await call("position")).json();
  return (await call(path + queryText({ position }), { method: "POST", headers, body })).json();
}
