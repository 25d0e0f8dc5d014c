// Logins that have been typed or generated, and wait for the owner to save them. The browser keeps storage.session in memory
// only, from sites' frames, and while a service worker is stopped.

import { api } from "./platform.js";

/** How long one that was typed waits. One that was generated exists nowhere else, so it waits until the browser closes. */
const typedMs = 10 * 60_000;
/** These bound what a page can have kept. */
const [mostTyped, longest] = [32, 4096];

/** @type {Promise<unknown>} */
let last = Promise.resolve();

/** Changes the list, one change at a time, and returns it. @param {(list: Unsaved[]) => Unsaved[]} edit */
export function change(edit) {
  const changed = last.then(async () => {
    const { unsaved: before = [] } = await api.storage.session.get("unsaved");
    const unsaved = edit(before.filter((u) => u.generated || Math.abs(Date.now() - u.at) < typedMs));
    await api.storage.session.set({ unsaved });
    return unsaved;
  });
  last = changed.catch(() => {}); // The caller is told.
  return changed;
}

/**
 * Notes a form's login, in place of the last that was typed at that site in that tab. It takes that one's name if it has none.
 * @param {number} tab @param {Typed} typed @param {boolean} generated
 */
export const note = (tab, { address, login, password }, generated) =>
  change((list) => {
    if (!generated && Math.max(login.length, password.length, address.length / 8) > longest) return list;
    const here = list.filter((u) => u.tab === tab && new URL(u.address).origin === new URL(address).origin);
    const replaced = here.filter((u) => (u.generated ? u.password === password : password || !u.password));
    const entry = {
      id: crypto.randomUUID(),
      tab,
      address,
      login: login || (here.findLast((u) => u.login)?.login ?? ""),
      password,
      at: Date.now(),
      generated: generated || replaced.some((u) => u.generated),
      quiet: false,
    };
    const all = [...list.filter((u) => !replaced.includes(u)), entry];
    const typed = all.filter((u) => !u.generated).slice(-mostTyped);
    return all.filter((u) => u.generated || typed.includes(u));
  });

/** Whether a tab shows the offer to save. @param {Unsaved[]} list @param {number} tab */
export const isOffered = (list, tab) => list.some((u) => u.tab === tab && u.password && !u.quiet);
