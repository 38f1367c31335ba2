// Orders the records that a search has found, and leaves one for each entity.

const ARTICLES = new Set("the a an der die das ein eine le la les l un une el los las il lo gli de het een".split(" "));

const wordsOf = (text) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().split(/[^\p{L}\p{N}]+/u).filter(Boolean);
const withoutArticle = (words) => (words.length > 1 && ARTICLES.has(words[0]) ? words.slice(1) : words);

/** A catalogue may file a title without its article, so a search does not ask for one. */
export function titleWords(text) {
  const [, first, rest] = text.match(/^(\p{L}+)[\s'’]+(.*[\p{L}\p{N}].*)$/su) ?? [];
  return first && ARTICLES.has(first.toLowerCase()) ? rest : text;
}

/** The rows of each entity. Values that equal the text come first, then those that start with it, and then the shortest. */
export function ranked(rows, field, text) {
  const wanted = withoutArticle(wordsOf(text));
  const distance = (value) => {
    const words = withoutArticle(wordsOf(value));
    return words.length + (wanted.every((word, i) => word === words[i]) ? 0 : 1e6);
  };
  const best = (row) => Math.min(2e6, ...[row[field] ?? []].flat().map(distance));
  const sorted = rows.map((row) => [best(row), row]).sort(([a, one], [b, other]) => a - b || (one.id < other.id ? -1 : 1));
  return [...Map.groupBy(sorted.map(([, row]) => row), (row) => row.entity_id).values()];
}
