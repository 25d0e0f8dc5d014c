// Follows the daemon's state, and shows the screen for it.

import { call, cancelCalls, hasCode } from "./api.js";
import { forgetSteps } from "./back.js";
import { clearToasts, closeDialogs, explain, isTouched, showDialogsAgain, toast, toasts } from "./controls.js";
import { fill } from "./dom.js";
import { endedScreen, lockedScreen, lockingScreen, silentScreen, startingScreen, stoppedScreen } from "./screens.js";
import { openSession } from "./session.js";
import { setupScreen } from "./setup.js";
import { shell } from "./shell.js";
import { forgetFolders } from "./shelves.js";

/** @typedef {{node: HTMLElement, refresh?: () => unknown}} Screen */

/** Several of the server's heartbeats. */
const silenceMs = 5000;

/** @type {Actions["events"][1]} */
let latest = { phase: "starting", serial: 0 };
/** @type {Screen & {name: string}} */
let shown = { name: "", node: document.body };
let locking = false;
let silent = false;

/** Replaces the whole page, so that nothing of the last screen stays but word of a loss. @param {string} name @param {() => Screen} make */
function show(name, make) {
  if (shown.name === name) return false;
  cancelCalls();
  forgetSteps(); // They would keep the last screen, and what that showed, in memory.
  forgetFolders();
  const cost = closeDialogs();
  if (cost) toast(cost, "alarm").classList.add("lasting");
  clearToasts();
  [shown, silent] = [{ name, ...make() }, false];
  fill(document.body, shown.node, toasts);
  if (name !== "open" || !isTouched()) shown.node.querySelector("input")?.focus();
  return true;
}

function follow(news = false) {
  const { phase, problem = "" } = latest;
  if (phase === "new") return setUp("new");
  const screens = {
    open: () => shell(lock),
    locking: lockingScreen,
    locked: lockedScreen,
    starting: startingScreen,
    stopped: () => stoppedScreen(problem),
  };
  locking &&= phase === "open";
  const name = locking ? "locking" : phase;
  if (show(name + problem, screens[name]) || news) shown.refresh?.();
}

/** Clears the page first, since the daemon may take any time to answer. */
async function lock() {
  locking = true;
  follow();
  await call("lock", {}, { signal: new AbortController().signal }).catch((error) =>
    toast(`The vault may still be open. ${explain(error)}`, "alarm").classList.add("lasting"),
  );
  locking = false;
}

/** Setting up stops and starts the daemon, so its screen stays until it is done. It shows no record. @param {Parameters<typeof setupScreen>[0]} why */
function setUp(why) {
  const done = () => (latest.phase === "new" ? show("starting", startingScreen) : follow());
  show("setup", () => ({ node: setupScreen(why, done) }));
}

/** With no answer, what is shown may be out of date, or the vault locked. What was typed is kept out of sight. */
function fallSilent() {
  if (silent || !["open", "locked"].includes(shown.name)) return;
  silent = true;
  fill(document.body, silentScreen());
}

function bringBack() {
  if (!silent) return;
  silent = false;
  fill(document.body, shown.node);
  showDialogsAgain();
}

/** Listens until the server has gone. A browser may cut one connection by itself, as when the network changes. */
async function listen() {
  let silence = 0;
  for (let misses = 0; misses < 2;) {
    try {
      const event = await call("events", latest.serial, { signal: new AbortController().signal });
      const news = event.serial !== latest.serial;
      [latest, misses] = [event, 0];
      clearTimeout(silence);
      silence = setTimeout(fallSilent, silenceMs);
      if (shown.name !== "setup" && (news || shown.name === "locking")) follow(news);
      bringBack();
    } catch (error) {
      if (hasCode(error, "ended")) return;
      misses++;
    }
  }
}

addEventListener("rejoin", () => setUp("rejoin"));
addEventListener("follow", () => setUp("follow"));
addEventListener("recover", () => setUp("recover"));
// A page that the browser keeps for its Back button hears of no lock.
addEventListener("pagehide", () => show("starting", startingScreen));
addEventListener("pageshow", (event) => event.persisted && location.reload());

try {
  follow();
  await openSession();
  await listen();
} finally {
  show("ended", endedScreen);
}
