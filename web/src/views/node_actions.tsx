// An operator's diagnosis of a relay or a camera node, through the mesh.
import type { JSX } from "preact";
import { useState } from "preact/hooks";
import type { RequestOptions } from "../app/api";
import { useBackend } from "../app/backend";
import { formatDuration } from "../app/time_text";
import { showError, showToast } from "../app/toast";
import { Dialog } from "./dialog";

/** Exceeds the gateway's longest wait for a node. */
const CALL_TIMEOUT_MS = 85_000;

interface LogLine {
  time: string;
  text: string;
}

interface NodeLog {
  uptime_s: number;
  source_error: LogLine | null;
  lines: LogLine[];
}

const formatLine = ({ time, text }: LogLine): string => `${time}  ${text}`;

/** Give it `node` as its key, so that no reply appears for another node. */
export function NodeActions({ node }: { node: string }): JSX.Element | null {
  const backend = useBackend();
  const [isBusy, setBusy] = useState(false);
  const [log, setLog] = useState<NodeLog>();
  const name = backend.getNodeName(node);
  if (backend.session.role !== "operator") return null;

  function callNode<T>(operation: string, options: RequestOptions = {}): Promise<T> {
    setBusy(true);
    return backend
      .callApi<T>(`nodes/${node}/${operation}`, { ...options, signal: AbortSignal.timeout(CALL_TIMEOUT_MS) })
      .finally(() => setBusy(false));
  }
  const interruptVideo = (operation: string, question: string, confirmation: string): void => {
    if (confirm(question)) callNode(operation, { method: "POST" }).then(() => showToast(confirmation), showError);
  };
  return (
    <div class="actions" aria-busy={isBusy}>
      <button disabled={isBusy} onClick={() => void callNode<NodeLog>("log").then(setLog, showError)}>
        Read log
      </button>
      <button
        disabled={isBusy}
        onClick={() =>
          interruptVideo("restart", `Restart the node ${name}? Video through it stops briefly.`, `${name} restarts.`)
        }
      >
        Restart node
      </button>
      {node.startsWith("camera:") && (
        <button
          disabled={isBusy}
          onClick={() =>
            interruptVideo(
              "reboot-camera",
              `Reboot the camera ${name}? It records nothing until it is back.`,
              `${name} reboots.`,
            )
          }
        >
          Reboot camera
        </button>
      )}
      {isBusy && <span class="muted">Waiting for the node…</span>}
      {log && (
        <Dialog title={`Log of ${name}`} onClose={() => setLog(undefined)}>
          <p class="muted">Running for {formatDuration(log.uptime_s * 1000)}</p>
          {log.source_error && <p class="error">Last source error: {formatLine(log.source_error)}</p>}
          <pre class="node-log">{log.lines.map(formatLine).join("\n") || "No lines since the start."}</pre>
        </Dialog>
      )}
    </div>
  );
}
