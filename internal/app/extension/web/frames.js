// The chooser's side of its talk with a site's frames.

import { api, isAt } from "./platform.js";

/**
 * @typedef {object} Frame one document, which has a form
 * @property {Wants} wants
 * @property {string} within the origin of the tab's own page, or ""
 * @property {(values: Values) => Promise<void>} fill
 */

const changed = () => new Error("the page has changed, or its field does not take that value. Close this window, and tap the field again");

/** A blank window has none. @param {string} address */
const originOf = (address = "") => (/^https?:/.test(address) ? new URL(address).origin : "");

/** Asks a tab's frames for their forms. @param {number} tab @param {number | undefined} frameId all, if none @param {(frame: Frame) => void} found */
export function findFrames(tab, frameId, found) {
  const name = crypto.randomUUID();
  api.runtime.onConnect.addListener((/** @type {Port<Values, FromFrame>} */ port) => {
    const { sender } = port;
    if (port.name !== name || sender?.tab?.id !== tab) return;
    let [gone, answered] = [false, (/** @type {boolean} */ _filled) => {}];
    port.onDisconnect.addListener(() => {
      gone = true;
      answered(true); // Some sites send a form as soon as it is full.
    });
    /** @type {Frame["fill"]} */
    const fill = (values) =>
      new Promise((resolve, reject) => {
        if (gone) return reject(changed());
        answered = (filled) => (filled ? resolve() : reject(changed()));
        port.postMessage(values);
      });
    port.onMessage.addListener((message) => {
      if ("filled" in message) answered(message.filled);
      else if (isAt(sender, message.wants.address)) found({ wants: message.wants, within: originOf(sender.tab?.url), fill });
    });
  });
  api.tabs.sendMessage(tab, { callBack: name }, frameId === undefined ? {} : { frameId }).catch(() => {}); // The browser's own pages have no script.
}
