// Follows the daemon's state, and shows the screen for it.

import { call, cancelCalls, hasCode, openSession } from "./api.js";
import { fill, h } from "./dom.js";
import { endedScreen, lockedScreen, startingScreen, stoppedScreen } from "./screens.js";
import { setupScreen } from "./setup.js";
import { shell } from "./shell.js";

/** @typedef {{node: HTMLElement, refresh?: () => unknown}} Screen */

/** @type {StepOf<"events">} */
let latest = { phase: "starting" };
/** @type {Screen & {name: string}} */
let shown = { name: "", node: document.body };

/** Replaces the whole page, so that nothing of the last screen stays. @param {string} name @param {() => Screen} make */
function show(name, make) {
  if (shown.name !== name) {
    cancelCalls();
    for (const open of document.querySelectorAll("dialog")) open.dispatchEvent(new Event("close"));
    shown = { name, ...make() };
    fill(document.body, shown.node, h("div", { id: "toasts", role: "status" }));
    shown.node.querySelector("input")?.focus();
  }
  shown.refresh?.();
}

function follow() {
  const { phase, problem = "" } = latest;
  if (phase === "new") return setUp(false);
  show(phase + problem, { open: shell, locked: lockedScreen, starting: startingScreen, stopped: () => stoppedScreen(problem) }[phase]);
}

/** Setting up stops and starts the daemon, so its screen stays until it is done. It shows no record. @param {boolean} again */
function setUp(again) {
  const done = () => (latest.phase === "new" ? show("starting", startingScreen) : follow());
  show("setup", () => ({ node: setupScreen(again, done) }));
}

/** Listens until the server has gone. A browser may cut a connection by itself, as when the network changes. */
async function listen() {
  for (let heard = true; heard;) {
    heard = false;
    /** @param {StepOf<"events">} event */
    const onStep = (event) => {
      [heard, latest] = [true, event];
      if (shown.name !== "setup") follow();
    };
    await call("events", {}, { onStep, signal: new AbortController().signal }).catch((error) => {
      heard &&= !hasCode(error, "ended");
    });
  }
}

addEventListener("rejoin", () => setUp(true));
// A page that the browser keeps for its Back button hears of no lock.
addEventListener("pagehide", () => show("starting", startingScreen));
addEventListener("pageshow", (event) => event.persisted && location.reload());

try {
  await openSession();
  await listen();
} finally {
  show("ended", endedScreen);
}
