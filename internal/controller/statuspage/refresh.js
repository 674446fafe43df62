// Replaces the page's content periodically. A reload would end on the browser's error page while the controller is down.
const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 6000;

/** Selects the problems, the notes, and the ID and the state of each node. */
const HEALTH_SELECTOR = "div.problem, div.degraded, .nodes td:nth-child(-n+2)";

const describeHealth = (status) => [...status.querySelectorAll(HEALTH_SELECTOR)].map((element) => element.textContent).join();

/** Replacing the content clears the selection, so while text is selected only a change of health does so. */
function showStatus(content) {
  const isPaused = !getSelection().isCollapsed && describeHealth(content) === describeHealth(document.querySelector("#status"));
  document.querySelector("#paused").hidden = !isPaused;
  if (isPaused) return;
  const offsets = [...document.querySelectorAll(".table")].map((table) => table.scrollLeft);
  document.querySelector("#status").replaceWith(content);
  content.querySelectorAll(".table").forEach((table, index) => (table.scrollLeft = offsets[index] ?? 0));
}

async function refreshPage() {
  const warning = document.querySelector("#stale");
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    const content = next.querySelector("#status");
    if (!content) throw new Error(`the reply has status ${response.status} and is not a status page`);
    showStatus(content);
    document.title = next.title;
    warning.hidden = true;
  } catch {
    document.title = "(stale) roomd status";
    warning.hidden = false;
    document.querySelector("#paused").hidden = true;
  }
}

async function refreshPeriodically() {
  await refreshPage();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
