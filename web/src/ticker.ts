// A worker whose messages wake the console. A hidden page's own timers may run only once a minute.
const TICK_INTERVAL_MS = 500;

setInterval(() => postMessage(null), TICK_INTERVAL_MS);
