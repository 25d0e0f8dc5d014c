// Starts the device, and tells it what only a page can know: that it is in front, or that the network has changed.

import { call } from "./api.js";
import { actions, device, isPersistent, refusal } from "./carrier.js";
import { toast } from "./controls.js";
import { yieldBy } from "./tabs.js";
import { workOffline } from "./updates.js";

/** Long enough to paste a password into another app, and to come back to an edit. */
const hiddenMs = 5 * 60_000;

/** These calls outlast a change of screen. */
const lasting = () => ({ signal: new AbortController().signal });

/** @param {string} text */
const alarm = (text) => toast(text, "alarm").classList.add("lasting");

async function wake() {
  await call("wake", { persistent: await isPersistent() }, lasting()).catch(() => {}); // The screen shows a device that has ended.
}

/** Firefox asks the owner. Others decide by themselves, and grant it to an app that is installed. */
export async function askToPersist() {
  const kept = (await isPersistent()) || !!(await navigator.storage?.persist());
  if (kept) await wake();
  return kept;
}

/** Shows nothing meanwhile. The page has had the news by the time that a later call is answered. */
async function lock() {
  document.documentElement.style.visibility = "hidden";
  await call("lock", {}, lasting()).catch(() => device?.end("it could not be locked"));
  await call("events", 0, lasting()).catch(() => {});
  document.documentElement.style.visibility = "";
}

function lockWhenHidden() {
  let [hiddenAt, timer] = [0, 0];
  function look() {
    clearTimeout(timer);
    if (document.hidden) {
      hiddenAt ||= Date.now();
      timer = setTimeout(lock, hiddenMs);
      return;
    }
    // A phone stops the timer. A clock that has been set back counts as a long time too.
    if (hiddenAt && Math.abs(Date.now() - hiddenAt) >= hiddenMs) lock();
    hiddenAt = 0;
  }
  document.addEventListener("visibilitychange", look);
  look();
}

export async function openSession() {
  if (refusal) return alarm(refusal);
  lockWhenHidden();
  yieldBy(() => call("yield", {}, lasting()).catch(() => {}));
  document.addEventListener("visibilitychange", () => document.hidden || wake());
  addEventListener("online", wake);
  navigator.connection?.addEventListener("change", wake);
  addEventListener("appinstalled", askToPersist);
  for (const action of ["create", "join", "recover", "unlock", "unlock-by-key"]) {
    actions.addEventListener(action, async () => (await isPersistent()) || askToPersist());
  }
  // WebKit hangs on coming back to a page whose worker was left running.
  addEventListener("pagehide", () => device?.end("the page was left"));
  // By its first answer the device has been downloaded, so the service worker finds it in the browser's cache.
  call("events", 0, lasting()).then(workOffline, () => alarm(`Keystead could not start: ${device?.whyEnded()}.`));
}
