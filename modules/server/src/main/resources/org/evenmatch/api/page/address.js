// The address of every view. All that a view shows follows from its address.

/** A value may be a list. Null and false leave a parameter out. */
export function queryText(parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, values]) =>
    [values].flat().filter((value) => value != null && value !== false).map((value) => [name, value]));
  return pairs.length ? `?${new URLSearchParams(pairs)}` : "";
}

export const address = (segments, parameters = {}) => `#/${segments.join("/")}${queryText(parameters)}`;

/** Segments are names and numbers, which need no escapes. Users' text is always in the query. */
export function here() {
  const [, path, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/s);
  return { segments: path.split("/").filter(Boolean), query: new URLSearchParams(query) };
}

/** This view's address, with some parameters replaced. */
export function varied(changes) {
  const { segments, query } = here();
  return address(segments, { ...Object.fromEntries([...query.keys()].map((name) => [name, query.getAll(name)])), ...changes });
}

export function go(target) {
  location.hash = target;
}
