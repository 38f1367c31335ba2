// Shows where a text differs from its counterpart.

import { el } from "./dom.js";

const WORDS = /([\p{L}\p{M}\p{N}]+)/u;

const plain = (word) => word.normalize().toLowerCase();

export const wordsIn = (texts) => new Set(texts.flatMap((text) => text.split(WORDS)).map(plain));

/** Marks the words that are not among the `known` ones. If none are known, it marks nothing. */
export const marked = (text, known) => (known.size === 0 ? text
  : text.split(WORDS).map((piece, i) => (i % 2 && !known.has(plain(piece)) ? el("mark", {}, piece) : piece)));
