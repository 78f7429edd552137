import { computed, signal } from "@preact/signals";
import type { Backend } from "../app/backend";
import { DAY_MS } from "../app/time_text";
import { getNowMs } from "../stream/clock";
import { type Detector, type Incident, isActive, isOpen } from "./incident";

const MIN_POLL_INTERVAL_MS = 400;
const DETECTORS_INTERVAL_MS = 5000;
/** It doubles after each failure, since a long list on a slow line needs more. */
const TIMEOUTS_MS = { min: 5000, max: 60_000 };
const MAX_LIST_AGE_MS = 10_000;

interface IncidentList {
  cursor: string;
  complete: boolean;
  incidents: Incident[];
}

export const makeRequestId = (): string => crypto.getRandomValues(new Uint32Array(4)).join();

/** Follows the gateway's incidents and detectors. */
export class IncidentStore {
  /** Null until loaded. */
  readonly byId = signal<ReadonlyMap<string, Incident> | null>(null);
  private readonly sorted = computed(() =>
    [...(this.byId.value?.values() ?? [])].sort((left, right) => Date.parse(right.started) - Date.parse(left.started)),
  );
  /** Oldest first, so that a new one moves nothing under the pointer. */
  readonly alarms = computed(() => this.sorted.value.filter(({ state }) => state === "unconfirmed").reverse());
  /** These two are newest first. */
  readonly active = computed(() => this.sorted.value.filter(isActive));
  readonly ended = computed(() => this.sorted.value.filter((incident) => !isOpen(incident)));
  readonly detectors = signal<Detector[]>([]);
  /** New alarms do not arrive. */
  readonly isOutdated = signal(false);
  private cursor = "";
  private timeoutMs = TIMEOUTS_MS.min;
  private isLoading = false;
  private requestTimeMs = -Infinity;
  private loadTimeMs = getNowMs();

  constructor(private readonly backend: Backend) {}

  /** Returns a function that stops. */
  startPollingDetectors(): () => void {
    return this.backend.startPolling(DETECTORS_INTERVAL_MS, async () => {
      this.detectors.value = (await this.backend.callApi<{ detectors: Detector[] }>("detectors")).detectors;
    });
  }

  /** Call at least twice a second. */
  poll(): void {
    const nowMs = getNowMs();
    this.isOutdated.value = nowMs - this.loadTimeMs > MAX_LIST_AGE_MS;
    if (this.isLoading || nowMs - this.requestTimeMs < MIN_POLL_INTERVAL_MS) return;
    [this.isLoading, this.requestTimeMs] = [true, nowMs];
    this.backend
      .callApi<IncidentList>(this.cursor ? `incidents?cursor=${this.cursor}` : "incidents", {
        signal: AbortSignal.timeout(this.timeoutMs),
      })
      .then(
        (list) => this.applyList(list),
        () => (this.timeoutMs = Math.min(2 * this.timeoutMs, TIMEOUTS_MS.max)),
      )
      .finally(() => (this.isLoading = false));
  }

  /** Posts to `path`, where a repeat at the next gateway takes effect once. */
  postRequest<T>(path: string, fields: object, request_id = makeRequestId()): Promise<T> {
    return this.backend.callApiWithFailover<T>(path, { method: "POST", body: { ...fields, request_id } });
  }

  /** Without `id`, adds an incident. */
  async saveChange(id: string | undefined, fields: object, requestId?: string): Promise<Incident> {
    const incident = await this.postRequest<Incident>(id ? `incidents/${id}/changes` : "incidents", fields, requestId);
    this.addIncident(incident);
    return incident;
  }

  /** For one that the list may lack, because it is old or has only just changed. */
  addIncident(incident: Incident): void {
    const known = this.byId.peek();
    if (known && incident.revision > (known.get(incident.id)?.revision ?? 0))
      this.byId.value = new Map(known).set(incident.id, incident);
  }

  private applyList({ cursor, complete, incidents }: IncidentList): void {
    [this.cursor, this.loadTimeMs, this.timeoutMs] = [cursor, getNowMs(), TIMEOUTS_MS.min];
    if (!complete && incidents.length === 0) return;
    const known = this.byId.peek() ?? new Map<string, Incident>();
    const minUtcMs = this.backend.getUtcMs() - DAY_MS;
    const next = new Map(
      complete ? [] : [...known].filter(([, incident]) => isOpen(incident) || Date.parse(incident.updated) > minUtcMs),
    );
    for (const incident of incidents) {
      // The reply may have been overtaken by that of a change.
      const stored = next.get(incident.id);
      if (!stored || stored.revision <= incident.revision) next.set(incident.id, incident);
    }
    this.byId.value = next;
  }
}
