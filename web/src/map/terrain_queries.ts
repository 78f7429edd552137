// What the gateway computes from its terrain.
import { useEffect, useMemo, useState } from "preact/hooks";
import { type GroundLocation, hasErrorCode, type Sightline } from "../app/api";
import { useBackend } from "../app/backend";
import type { GeoPoint } from "./geometry";
import type { Bearing } from "./triangulation";

/** Null without terrain or without a question. */
export type TerrainAnswer<T> = T | Error | "loading" | null;

const RETRY_INTERVAL_MS = 3000;

function useTerrainQuery<T>(path: string | undefined): TerrainAnswer<T> {
  const backend = useBackend();
  const version = backend.terrain.value?.version;
  const key = version && path && `${version} ${path}`;
  const [reply, setReply] = useState<{ key: string; answer: T | Error }>();
  useEffect(() => {
    if (!key || !path) return;
    let isCurrent = true;
    let timer: number | undefined;
    const load = async (): Promise<void> => {
      const answer = await backend.callApiWithFailover<T>(path).catch((error: unknown) => error as Error);
      if (!isCurrent) return;
      setReply({ key, answer });
      if (answer instanceof Error && ["unreachable", "busy"].some((code) => hasErrorCode(answer, code)))
        timer = setTimeout(() => void load(), RETRY_INTERVAL_MS);
    };
    void load();
    return () => {
      isCurrent = false;
      clearTimeout(timer);
    };
  }, [backend, key, path]);
  return key ? (reply?.key === key ? reply.answer : "loading") : null;
}

/** By camera. */
export function useSightlines(
  spot: GeoPoint | undefined,
  rangeKm: number,
): TerrainAnswer<ReadonlyMap<number, Sightline>> {
  // The gateway's distances are on an ellipsoid, and the console's on a sphere.
  const range = `range_km=${rangeKm + 1}`;
  const answer = useTerrainQuery<{ cameras: Sightline[] }>(
    spot && `sightlines?latitude_deg=${spot.lat.toFixed(6)}&longitude_deg=${spot.lng.toFixed(6)}&${range}`,
  );
  return useMemo(
    () => (isAnswered(answer) ? new Map(answer.cameras.map((sightline) => [sightline.id, sightline])) : answer),
    [answer],
  );
}

/** Only for a single bearing, since two cross more exactly. */
export function useGroundLocation(bearings: Bearing[]): TerrainAnswer<GroundLocation> {
  const [bearing] = bearings.length === 1 ? bearings : [];
  return useTerrainQuery<GroundLocation>(
    bearing?.elevation &&
      `cameras/${bearing.camera}/location?bearing_deg=${bearing.bearingDeg.toFixed(2)}` +
        `&bearing_sigma_deg=${bearing.sigmaDeg.toFixed(2)}&elevation_deg=${bearing.elevation.angleDeg.toFixed(2)}` +
        `&elevation_sigma_deg=${bearing.elevation.sigmaDeg.toFixed(2)}`,
  );
}

export const isAnswered = <T>(answer: TerrainAnswer<T>): answer is T =>
  answer !== null && answer !== "loading" && !(answer instanceof Error);
