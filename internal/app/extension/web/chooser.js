// The window in which the owner chooses what a site gets, and what is saved. Its address has the site's tab, and the frame
// to fill: all if there is none, and "none" to save only.

import { call, cancelCalls, hasCode } from "./api.js";
import { card, fillCard, saveCard } from "./choices.js";
import { button, coalesced, explain, toasts } from "./controls.js";
import { badge, fill, h, keep, note, p, row } from "./dom.js";
import { findFrames } from "./frames.js";
import { api } from "./platform.js";
import { hadVault } from "./port.js";
import { brand, endedScreen, lockedScreen, panel, startingScreen, stoppedScreen } from "./screens.js";
import { openSession } from "./session.js";
import { settle } from "./settle.js";
import { summary } from "./standing.js";

const about = new URLSearchParams(location.search);
const [tab, frame] = [Number(about.get("tab")), about.get("frame")];

/** @type {import("./frames.js").Frame[]} */
const frames = [];
/** @type {import("./main.js").Screen & {name: string}} */
let shown = { name: "", node: document.body };

const closeSelf = async () => api.tabs.remove((await api.tabs.getCurrent()).id);

async function backToSite() {
  await api.tabs.update(tab, { active: true }).catch(() => {}); // It may have been closed.
  await closeSelf();
}

async function openVault() {
  await api.tabs.create({ url: api.runtime.getURL("index.html") });
  await closeSelf();
}

/** @param {SiteForm} form */
const lookUp = (form) => call("site-logins", form).catch((error) => (hasCode(error, "invalid") ? explain(error) : Promise.reject(error)));

/** A choice ends with its record's version, so a change between these two calls cannot be saved over unmarked. @param {Unsaved} u */
async function lookUpTyped(u) {
  const form = { address: u.address, password: u.password };
  const found = await lookUp(form);
  return { u, found, outdated: typeof found === "string" ? {} : await call("site-outdated", { ...form, at: new Date(u.at).toISOString() }) };
}

function openScreen() {
  const stack = () => h("div", "stack");
  const [standing, told, saves, fills, alarms] = [h("span"), stack(), stack(), stack(), stack()];
  told.role = "status";
  const actions = row(
    button("Close", backToSite),
    button("Open the vault", openVault),
    button("Lock", () => call("lock", {})),
  );
  /** How each offer to save has ended, by its ID. @type {Map<string, string>} */
  const outcomes = new Map();

  /** @param {string} id @param {string} outcome */
  async function end(id, outcome) {
    outcomes.set(id, outcome);
    await api.runtime.sendMessage({ ask: "drop", id });
    await refresh();
  }

  async function load() {
    /** @type {Unsaved[]} */
    const unsaved = (await api.runtime.sendMessage({ ask: "unsaved", tab })) || [];
    const toFill = await Promise.all(frames.map(async (to) => ({ to, found: await lookUp({ address: to.wants.address }) })));
    const toSave = await Promise.all(unsaved.map(lookUpTyped));
    const waiting = toSave.filter(({ u }) => !outcomes.has(u.id)).reverse(); // One may have been answered meanwhile.
    waiting.sort((a, b) => Number(a.u.source === "page") - Number(b.u.source === "page"));
    const idle = toFill.length + toSave.length + outcomes.size === 0;
    keep(told, idle ? ["This page has no login to fill in or to save."] : [...outcomes.values()], (text) => card(p(text)));
    keep(saves, waiting, ({ u, found, outdated }) =>
      typeof found === "string" ? card(p(found)) : settle(saveCard(u, found, outdated, (outcome) => end(u.id, outcome))),
    );
    keep(fills, toFill, ({ to, found }) => (typeof found === "string" ? card(p(found)) : settle(fillCard(to, found, backToSite))));
    const overview = await call("overview", {});
    keep(standing, [summary(overview)], ({ tone, text }) => badge(tone, text));
    keep(alarms, overview.alarms ?? [], ({ what }) => note("alarm", "Alarm: ", what));
  }
  const refresh = coalesced(() => load().catch((error) => (hasCode(error, "locked") ? undefined : Promise.reject(error))));
  call("touch", {}).catch(() => {}); // It may have just been locked.
  return { node: h("main", "panel", h("div", "spread", brand(), standing), told, fills, saves, alarms, actions), refresh };
}

const newScreen = () => ({
  node: panel(hadVault() ? "This browser has lost its vault" : "No vault yet", row(button("Set up Keystead", openVault, "primary"))),
});

/** @param {string} name @param {() => import("./main.js").Screen} make */
function show(name, make) {
  if (shown.name !== name) {
    cancelCalls();
    shown = { name, ...make() };
    fill(document.body, shown.node, toasts);
    shown.node.querySelector("input")?.focus();
  }
  shown.refresh?.();
}

// The newest chooser is the only one.
const choosers = new BroadcastChannel("chooser");
choosers.onmessage = closeSelf;
choosers.postMessage("opened");

addEventListener("recover", openVault);
addEventListener("keydown", (event) => event.key === "Escape" && backToSite());

if (frame !== "none") {
  findFrames(tab, frame ? Number(frame) : undefined, (found) => {
    frames.push(found);
    shown.refresh?.();
  });
}

try {
  show("starting", startingScreen);
  await openSession();
  for (let seen = 0; ;) {
    const { phase, serial, problem = "" } = await call("events", seen, { signal: new AbortController().signal });
    const screens = { new: newScreen, starting: startingScreen, stopped: () => stoppedScreen(problem), locked: lockedScreen, open: openScreen };
    if (serial !== seen) show(phase + problem, screens[phase]);
    seen = serial;
  }
} catch {
  show("ended", endedScreen);
}
