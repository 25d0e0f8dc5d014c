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
 * Notes a form's login. With no name, it takes the last that was sent at that site in that tab, as a guess.
 * It replaces only another try at the same form for the same name, since a later form may ask for a PIN, or for the old password.
 * @param {number} tab @param {Typed} typed
 */
export const note = (tab, { address, login, password, form }) =>
  change((list) => {
    if (Math.max(login.length, password.length, form.length, address.length / 8) > longest) return list;
    const here = list.filter((u) => u.tab === tab && new URL(u.address).origin === new URL(address).origin);
    const name = login || (here.at(-1)?.login ?? "");
    const earlier = here.filter((u) => password && u.password && u.login === name);
    const replaced = [...here.filter((u) => !u.password), ...earlier.filter((u) => u.form === form || u.password === password)];
    const rivals = earlier.filter((u) => !replaced.includes(u));
    const others = list.filter((u) => !replaced.includes(u)).map((u) => (rivals.includes(u) ? { ...u, hasRival: true } : u));
    const marks = { guessed: !login, hasRival: rivals.length > 0, quiet: false };
    return [...others, { id: crypto.randomUUID(), tab, address, login: name, password, form, at: Date.now(), ...marks }].slice(-most);
  });

/** Whether a tab shows the offer to save. @param {Unsaved[]} list @param {number} tab */
export const isOffered = (list, tab) => list.some((u) => u.tab === tab && u.password && !u.quiet);
