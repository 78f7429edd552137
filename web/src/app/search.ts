/** A camera or a site. */
interface Searchable {
  id?: number;
  site_id: string;
  name: string;
}

function splitWords(text: string): string[] {
  return text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().split(/\s+/).filter(Boolean);
}

/** Lower is better. Returns Infinity unless every word is one of the IDs or occurs in the name. */
function rankMatch({ id, site_id, name }: Searchable, words: string[]): number {
  // Most sites fail this test, which is far cheaper. Only text beyond ASCII can match without passing it.
  const text = `${name} ${site_id} ${id ?? ""}`.toLowerCase();
  if (!words.every((word) => text.includes(word)) && /^[ -~]*$/.test(text)) return Infinity;
  const nameWords = splitWords(name);
  if (nameWords.join(" ") === words.join(" ")) return -2;
  if (splitWords(site_id).join(" ") === words.join(" ")) return -1;
  const tokens = nameWords.flatMap((word) => [word, ...(word.match(/\p{L}+|\p{N}+/gu) ?? [])]);
  const rankWord = (word: string): number => {
    const criteria = [
      tokens.includes(word),
      word === id?.toString(),
      tokens.some((token) => token.startsWith(word)),
      tokens.some((token) => token.includes(word)),
    ];
    return criteria.includes(true) ? criteria.indexOf(true) : Infinity;
  };
  return words.reduce((sum, word) => sum + rankWord(word), 0);
}

/** Ignores case and accents. The exact name is first, then the site ID, whole words, numeric IDs and substrings. */
export function searchSites<T extends Searchable>(sites: T[], query: string): T[] {
  const words = splitWords(query);
  if (words.length === 0) return sites;
  return sites
    .map((site) => ({ site, rank: rankMatch(site, words) }))
    .filter(({ rank }) => rank < Infinity)
    .sort((left, right) => left.rank - right.rank)
    .map(({ site }) => site);
}
