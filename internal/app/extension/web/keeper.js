// Holds the device for as long as the browser runs, and takes the calls of the extension's own pages to it.
// If the browser stops this page, that is a crash to the device: it loses no save that it has confirmed, and starts locked.

import { api, hiddenMs, isOwn } from "./platform.js";
import { connect } from "./port.js";

/** @typedef {Port<FromKeeper, ToKeeper>} Page */

// The permission unlimitedStorage keeps a browser from clearing an extension's storage.
const persistent = true;

function start() {
  const started = connect(new Worker("worker.js", { type: "module" }));
  started.start({ origin: "", host: "", persistent });
  return started;
}

let device = start();

function restartIfEnded() {
  if (device.whyEnded()) device = start();
}

// It must go on syncing although no page is opened.
setInterval(restartIfEnded, 15_000);

/** @param {string} action @param {unknown} input */
async function ask(action, input) {
  const answer = await device.carry(action, `${JSON.stringify({ input })}\n`, undefined, new AbortController().signal);
  await answer?.text();
}

const wake = () => ask("wake", { persistent }).catch(() => {}); // A page shows a device that has ended.

/** @type {Set<Page>} */
const inSight = new Set();
/** When a page was last in sight, or the vault was last locked for want of one. */
let seenAt = Date.now();
let timer = setTimeout(lock, hiddenMs);
/** Calls wait for this, so that none overtakes a lock. @type {Promise<unknown>} */
let locked = Promise.resolve();

/** It runs again after a lock, since a page can finish unlocking while it is hidden. */
function restartClock() {
  seenAt = Date.now();
  clearTimeout(timer);
  if (!inSight.size) timer = setTimeout(lock, hiddenMs);
}

function lock() {
  restartClock();
  locked = ask("lock", {}).catch(() => device.end("it could not be locked"));
}

/** A phone stops the timer. A clock that has been set back counts as a long time too. */
function lockIfDue() {
  if (!inSight.size && Math.abs(Date.now() - seenAt) >= hiddenMs) lock();
}

/** @param {Page} page @param {boolean} shown */
function noteSight(page, shown) {
  lockIfDue();
  if (shown) inSight.add(page);
  else if (!inSight.delete(page)) return;
  restartClock();
  if (shown) wake();
}

/** @param {Page} page */
function serve(page) {
  restartIfEnded();
  /** @type {Map<number, Uint8Array<ArrayBuffer>[]>} */
  const files = new Map();
  /** @type {Map<number, AbortController>} */
  const running = new Map();

  function leave() {
    for (const call of running.values()) call.abort();
    noteSight(page, false);
    page.disconnect();
  }

  /** @param {{id: number, action: string, line: string}} request */
  async function relay({ id, action, line }) {
    const [call, pieces] = [new AbortController(), files.get(id)];
    running.set(id, call);
    files.delete(id);
    try {
      lockIfDue();
      await locked;
      const answer = await device.carry(action, line, pieces && (await new Blob(pieces).bytes()), call.signal);
      if (!answer?.body) return leave();
      const isFile = answer.headers.get("Content-Type") === "application/octet-stream";
      for await (const part of answer.body) page.postMessage({ id, part: part.toBase64(), isFile });
      page.postMessage({ id, whole: true });
    } catch {
      if (!call.signal.aborted) page.postMessage({ id, whole: false });
    } finally {
      running.delete(id);
    }
  }

  page.onDisconnect.addListener(leave);
  page.onMessage.addListener((message) => {
    if ("inSight" in message) noteSight(page, message.inSight);
    else if ("abort" in message) running.get(message.id)?.abort();
    else if ("piece" in message) files.set(message.id, [...(files.get(message.id) ?? []), Uint8Array.fromBase64(message.piece)]);
    else relay(message);
  });
}

api.runtime.onConnect.addListener((/** @type {Page} */ page) => {
  if (page.name !== "device") return; // It is a frame's, for the chooser.
  if (isOwn(page.sender)) serve(page);
  else page.disconnect();
});
addEventListener("online", wake);
