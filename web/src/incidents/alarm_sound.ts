import { signal } from "@preact/signals";

const PITCHES_HZ = [880, 660, 880, 660];
const TONE_S = 0.22;

let context: AudioContext | undefined;
/** A browser plays no sound until its user has clicked or typed on the page. */
export const isSoundBlocked = signal(false);

/** Call once alarms can be expected, so that the console can ask for the click beforehand. */
export function prepareSound(): AudioContext {
  if (context) return context;
  const audio = (context = new AudioContext());
  const updateState = (): void => void (isSoundBlocked.value = audio.state !== "running");
  audio.addEventListener("statechange", updateState);
  // A context that may play starts a moment after its creation.
  setTimeout(updateState, 1000);
  for (const type of ["click", "keydown"]) addEventListener(type, () => void audio.resume(), { capture: true });
  return audio;
}

/** Returns false if the browser does not allow it yet. */
export function playAlarm(): boolean {
  const audio = prepareSound();
  if (audio.state !== "running") return false;
  for (const [index, frequency] of PITCHES_HZ.entries()) {
    const startTime = audio.currentTime + index * TONE_S;
    const oscillator = new OscillatorNode(audio, { type: "triangle", frequency });
    const gain = new GainNode(audio, { gain: 0.6 });
    gain.gain.setTargetAtTime(0, startTime + 0.7 * TONE_S, 0.02);
    oscillator.connect(gain).connect(audio.destination);
    oscillator.start(startTime);
    oscillator.stop(startTime + TONE_S);
  }
  return true;
}
