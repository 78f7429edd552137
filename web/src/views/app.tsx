import type { JSX } from "preact";
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { describeError, type Session } from "../app/api";
import { Backend, BackendContext } from "../app/backend";
import { toggleBearingMode } from "../app/bearing_set";
import { watchGatewayList } from "../app/gateway_list";
import { focusSearchField, isPageVisible, useShortcuts } from "../app/hooks";
import { navigateTo, navigationCount, route } from "../app/navigation";
import { formatRoute } from "../app/route";
import { session } from "../app/session";
import { showToast, toast } from "../app/toast";
import { AlarmBar } from "../incidents/alarm_bar";
import { IncidentsView } from "../incidents/incidents_view";
import { BearingBar } from "./bearings";
import { CameraView } from "./camera_view";
import { useGroupShortcuts } from "./group_list";
import { Header } from "./header";
import { HelpDialog } from "./help_dialog";
import { LoginView } from "./login_view";
import { MapView } from "./map_view";
import { OverviewView } from "./overview_view";
import { isSidebarOpen, WallView } from "./wall_view";

const WATCHDOG_TIMEOUT_MS = 1500;
const WATCHDOG_RESET_INTERVAL_MS = 250;

export function App(): JSX.Element | null {
  if (session.value === undefined) return null;
  return session.value ? <Console key={session.value.token} session={session.value} /> : <LoginView />;
}

function Console({ session }: { session: Session }): JSX.Element {
  const backend = useMemo(() => new Backend(session), [session]);
  useLayoutEffect(() => backend.connect(), [backend]);
  useLayoutEffect(() => watchGatewayList(backend), [backend]);
  const [isHelpOpen, setHelpOpen] = useState(false);
  useGroupShortcuts(backend);
  useShortcuts({
    w: () => navigateTo({ view: "wall" }),
    o: () => navigateTo({ view: "overview" }),
    m: () => {
      navigateTo({ view: "map" });
      focusSearchField();
    },
    i: () => navigateTo({ view: "incidents", incident: backend.incidents.alarms.peek()[0]?.id }),
    b: () => toggleBearingMode(route.value),
    f: () =>
      void (document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen()),
    "/": () => {
      if (route.value.view === "wall") isSidebarOpen.value = true;
      focusSearchField();
    },
    "?": () => setHelpOpen(true),
  });
  return (
    <BackendContext.Provider value={backend}>
      <Header onHelp={() => setHelpOpen(true)} />
      <AlarmBar />
      <BearingBar />
      <CurrentView />
      <ToastBar />
      <Watchdog />
      {isHelpOpen && <HelpDialog onClose={() => setHelpOpen(false)} />}
    </BackendContext.Provider>
  );
}

function CurrentView(): JSX.Element {
  const current = route.value;
  switch (current.view) {
    case "wall":
      return <WallView />;
    case "overview":
      return <OverviewView />;
    case "map":
      return <MapView {...current} />;
    case "incidents":
      return <IncidentsView incident={current.incident} />;
    case "camera":
      return (
        <CameraView
          key={navigationCount.value}
          camera={current.camera}
          atUtcMs={current.atUtcMs}
          block={current.block}
        />
      );
    case "invalid":
      return (
        <main>
          <div class="empty stack" role="alert">
            <h2 class="error">This link is invalid</h2>
            {describeError(current.error)}
            <a href={formatRoute(current.fallback)}>
              Open the {current.fallback.view === "map" ? "map" : "live camera"}
            </a>
          </div>
        </main>
      );
  }
}

function ToastBar(): JSX.Element {
  const { text, undo, link } = toast.value ?? {};
  const handleUndo = (): void => {
    toast.value = null;
    undo?.();
  };
  return (
    <div class="toast" role="status">
      {text}
      {undo && <button onClick={handleUndo}>Undo</button>}
      {link && (
        <a
          href={link}
          target="_blank"
          rel="noreferrer"
          onClick={() => showToast("The browser's download list shows whether it completes.")}
        >
          Save it with the browser
        </a>
      )}
    </div>
  );
}

/**
 * Covers the page unless its script keeps restarting the animation. The browser runs an opacity animation on another
 * thread, so a hung page cannot leave its last pictures labeled as live.
 */
function Watchdog(): JSX.Element {
  const cover = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    const timing = { duration: WATCHDOG_TIMEOUT_MS, easing: "step-end", fill: "forwards" } as const;
    const animation = cover.current?.animate({ opacity: [0, 1] }, timing);
    const restartAnimation = (): void => {
      if (animation) animation.currentTime = 0;
    };
    const timer = setInterval(restartAnimation, WATCHDOG_RESET_INTERVAL_MS);
    const unsubscribe = isPageVisible.subscribe(restartAnimation);
    return () => {
      clearInterval(timer);
      unsubscribe();
    };
  }, []);
  return (
    <div class="watchdog" ref={cover} aria-hidden>
      The console is not responding. Nothing here is live.
    </div>
  );
}
