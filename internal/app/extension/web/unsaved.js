// Logins that have been typed, and wait for the owner to save them. The browser keeps storage.session in memory
// only, from sites' frames, and while a service worker is stopped.

import { api } from "./platform.js";

const waitMs = 10 * 60_000;
/** These bound what a page can have kept. */
const [most, longest] = [32, 4096];

/** @type {Promise<unknown>} */
let last = Promise.resolve();

/** Changes the list, one change at a time, and returns it. @param {(list: Unsaved[]) => Unsaved[]} edit */
export function change(edit) {
  const changed = last.then(async () => {
    const { unsaved: before = [] } = await api.storage.session.get("unsaved");
    const unsaved = edit(before.filter((u) => Math.abs(Date.now() - u.at) < waitMs));
    await api.storage.session.set({ unsaved });
    return unsaved;
  });
  last = changed.catch(() => {}); // The caller is told.
  return changed;
}

/**
 * Notes a form's login, in place of the last that was typed at that site in that tab. It takes that one's name if it has none.
 * A name alone replaces no password.
 * @param {number} tab @param {Typed} typed
 */
export const note = (tab, { address, login, password }) =>
  change((list) => {
    if (Math.max(login.length, password.length, address.length / 8) > longest) return list;
    const here = list.filter((u) => u.tab === tab && new URL(u.address).origin === new URL(address).origin);
    const others = list.filter((u) => !here.includes(u) || (u.password && !password));
    const name = login || (here.at(-1)?.login ?? "");
    return [...others, { id: crypto.randomUUID(), tab, address, login: name, password, at: Date.now(), quiet: false }].slice(-most);
  });

/** Whether a tab shows the offer to save. @param {Unsaved[]} list @param {number} tab */
export const isOffered = (list, tab) => list.some((u) => u.tab === tab && u.password && !u.quiet);
