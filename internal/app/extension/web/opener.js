// Answers sites' frames, and opens the extension's own pages. It never asks the vault, so a site can learn nothing of that here.
// Chromium stops it whenever it is idle.

import { api, isAt, isOwn } from "./platform.js";
import { change, isOffered, note } from "./unsaved.js";

/** @type {Promise<void> | undefined} */
let starting;

/** Firefox has keeper.js beside this script. */
function startKeeper() {
  async function start() {
    if (!api.offscreen || (await api.offscreen.hasDocument())) return;
    await api.offscreen.createDocument({ url: "offscreen.html", reasons: ["WORKERS"], justification: "The vault runs in a worker." });
  }
  starting ??= start().finally(() => {
    starting = undefined;
  });
  return starting;
}

/** @param {Record<string, string>} about chooser.js explains it */
async function openChooser(about) {
  const url = api.runtime.getURL(`chooser.html?${new URLSearchParams(about)}`);
  await (api.windows ? api.windows.create({ url, type: "popup", width: 420, height: 600 }) : api.tabs.create({ url }));
}

/** Has a tab show or hide its offer to save. One that is between two pages asks when it has loaded. @param {number} tab @param {Unsaved[]} list */
const tell = (tab, list) => void api.tabs.sendMessage(tab, { offered: isOffered(list, tab) }, { frameId: 0 }).catch(() => {});

/** @param {FromSite} message @param {Sender} sender @param {number} tab */
async function answerSite(message, sender, tab) {
  switch (message.ask) {
    case "fill":
      return openChooser({ tab: `${tab}`, frame: `${sender.frameId}` });
    case "save":
      return openChooser({ tab: `${tab}`, frame: "none" });
    case "is-offered":
      return tell(tab, await change((list) => list));
    case "not-now":
      return tell(tab, await change((list) => list.map((u) => (u.tab === tab ? { ...u, quiet: true } : u))));
    case "note":
      if (isAt(sender, message.typed.address)) tell(tab, await note(tab, message.typed));
  }
}

/** @param {FromOwnPage} message */
async function answerOwn(message) {
  switch (message.ask) {
    case "start":
      return startKeeper();
    case "carried":
      return tell(message.tab, await note(message.tab, message.typed));
    case "unsaved":
      return (await change((list) => list)).filter((u) => u.password && u.tab === message.tab);
    case "drop": {
      const dropped = (await change((list) => list)).find((u) => u.id === message.id);
      if (dropped) tell(dropped.tab, await change((list) => list.filter((u) => u.id !== message.id)));
    }
  }
}

api.runtime.onMessage.addListener((/** @type {FromSite | FromOwnPage} */ message, sender, answer) => {
  if (isOwn(sender)) {
    answerOwn(/** @type {FromOwnPage} */ (message)).then(
      (result) => answer(result ?? true),
      () => answer(false),
    );
    return true;
  }
  if (sender.tab) answerSite(/** @type {FromSite} */ (message), sender, sender.tab.id);
  return false;
});

(api.action ?? api.browserAction)?.onClicked.addListener((tab) => openChooser({ tab: `${tab.id}` }));
api.tabs.onRemoved.addListener((tab) => change((list) => list.filter((u) => u.tab !== tab)));
api.runtime.onStartup.addListener(startKeeper);
api.runtime.onInstalled.addListener(({ reason }) => reason === "install" && api.tabs.create({ url: api.runtime.getURL("index.html") }));
startKeeper(); // No event tells an extension that it has been switched on again.
