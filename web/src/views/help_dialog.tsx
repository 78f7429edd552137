import type { JSX } from "preact";
import { Dialog } from "./dialog";

const SHORTCUTS: Record<string, [keys: string, action: string][]> = {
  Anywhere: [
    ["W O M", "Wall, overview, map"],
    ["I", "Incidents, at the first alarm"],
    ["/", "Search, or go to a time or to coordinates"],
    ["1 … 9", "Show a saved group"],
    ["B", "Take bearings"],
    ["F", "Full screen"],
    ["Esc", "Leave a text field"],
  ],
  "Wall and overview": [
    ["← ↑ → ↓", "Move between tiles"],
    ["Enter", "Open the camera"],
    ["A", "Add it to the wall, or remove it"],
  ],
  Wall: [
    ["Shift ← →", "Move the tile"],
    ["S", "Hide or show the sidebar"],
  ],
  Incidents: [["↑ ↓", "The previous or the next one"]],
  Camera: [
    ["Space", "Pause or play"],
    ["← →", "10 s back or forward; a minute with Shift"],
    [", .", "One frame back or forward"],
    ["↑ ↓", "Faster or slower playback"],
    ["L", "Live"],
    ["[ ]", "Start or end the selection here"],
    ["E H C", "Export, hold, copy a link"],
    ["A P T", "Add to the wall, pin, steer"],
    ["← ↑ → ↓", "While steering, pan and tilt"],
    ["Esc", "Clear the selection, or go back"],
  ],
};

export function HelpDialog({ onClose }: { onClose: () => void }): JSX.Element {
  return (
    <Dialog title="Keyboard shortcuts" onClose={onClose}>
      {Object.entries(SHORTCUTS).map(([section, shortcuts]) => (
        <section key={section}>
          <h3>{section}</h3>
          <dl class="facts shortcuts">
            {shortcuts.map(([keys, action]) => (
              <div key={keys}>
                <dt>
                  {keys.split(" ").map((key) => (
                    <kbd key={key}>{key}</kbd>
                  ))}
                </dt>
                <dd>{action}</dd>
              </div>
            ))}
          </dl>
        </section>
      ))}
    </Dialog>
  );
}
