import type { Camera } from "./api";

function splitWords(text: string): string[] {
  return text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().split(/\s+/).filter(Boolean);
}

/** Lower is better. Returns Infinity unless every word is the camera's ID or occurs in its name. */
function rankMatch({ id, name }: Camera, words: string[]): number {
  const nameWords = splitWords(name);
  if (nameWords.join(" ") === words.join(" ")) return -1;
  const tokens = nameWords.flatMap((word) => [word, ...(word.match(/\p{L}+|\p{N}+/gu) ?? [])]);
  const rankWord = (word: string): number => {
    const criteria = [
      tokens.includes(word),
      word === String(id),
      tokens.some((token) => token.startsWith(word)),
      tokens.some((token) => token.includes(word)),
    ];
    return criteria.includes(true) ? criteria.indexOf(true) : Infinity;
  };
  return words.reduce((sum, word) => sum + rankWord(word), 0);
}

/** Ignores case and accents. The exact name is first, then whole words, IDs, prefixes and other substrings. */
export function searchCameras(cameras: Camera[], query: string): Camera[] {
  const words = splitWords(query);
  if (words.length === 0) return cameras;
  return cameras
    .map((camera) => ({ camera, rank: rankMatch(camera, words) }))
    .filter(({ rank }) => rank < Infinity)
    .sort((left, right) => left.rank - right.rank)
    .map(({ camera }) => camera);
}
