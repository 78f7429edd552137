import type { JSX } from "preact";

const DURATIONS_H = { "4 hours": 4, "24 hours": 24, "7 days": 7 * 24, "30 days": 30 * 24, "1 year": 365 * 24 };

export function DurationField(props: { hours: number; onChange: (hours: number) => void }): JSX.Element {
  return (
    <label>
      Ends after
      <select value={props.hours} onChange={(event) => props.onChange(Number(event.currentTarget.value))}>
        {Object.entries(DURATIONS_H).map(([label, hours]) => (
          <option key={hours} value={hours}>
            {label}
          </option>
        ))}
      </select>
    </label>
  );
}
