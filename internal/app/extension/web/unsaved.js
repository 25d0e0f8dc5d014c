// Logins that have been typed, and wait for the owner to save them. The browser keeps storage.session in memory
// only, from sites' frames, and while a service worker is stopped.

import { api } from "./platform.js";

const waitMs = 10 * 60_000;
/** These bound, in characters, what one site can have kept in one tab, and each text. No site's logins make room for another's. */
const [mostKept, longest] = [32_768, 4096];
const mostEarlier = 3;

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

/** @param {Typed} login */
const siteOf = ({ address }) => new URL(address).origin;

/**
 * Whether a login takes the place of one that waits in its tab, for its site. Only another try at the same form for the same name
 * does, since a later form may ask for a PIN, or for the old password. What a page has written replaces nothing that was typed.
 * @param {Unsaved} next @param {Unsaved} old
 */
function replaces(next, old) {
  if (!old.password) return true;
  if (old.login !== next.login && (old.login || next.source !== "vault")) return false;
  if (next.source === "page" && old.source !== "page") return false;
  return old.password === next.password || (isTry(next) && old.form === next.form);
}

/** @param {Typed} login */
const isTry = ({ password, source }) => !!password || source === "vault";

/** Notes a form's login. With no name, it takes the last that was sent at that site in that tab. @param {number} tab @param {Typed} typed */
export const note = (tab, { address, login, guessed, password, form, source }) =>
  change((list) => {
    if (Math.max(login.length, password.length, form.length) > longest) return list;
    /** @type {Unsaved} */
    const next = {
      address,
      login,
      guessed,
      password,
      form,
      source,
      id: crypto.randomUUID(),
      tab,
      at: Date.now(),
      hasRival: false,
      earlier: [],
      quiet: false,
    };
    if (address.length > longest) next.address = siteOf(next);
    const atSite = list.filter((u) => siteOf(u) === siteOf(next));
    const here = atSite.filter((u) => u.tab === tab);
    next.login ||= here.at(-1)?.login ?? "";

    const replaced = here.filter((u) => replaces(next, u));
    const earlier = new Set(password ? replaced.flatMap((u) => [u.password, ...u.earlier]) : []);
    next.earlier = [...earlier].filter((text) => text && text !== password).slice(0, mostEarlier);
    const rivals = atSite.filter((u) => isTry(next) && u.password && u.password !== password && u.login === next.login && !replaced.includes(u));
    next.hasRival = rivals.length > 0;

    if (JSON.stringify([...here.filter((u) => !replaced.includes(u)), next]).length > mostKept) return list;
    return [...list.filter((u) => !replaced.includes(u)).map((u) => (rivals.includes(u) ? { ...u, hasRival: true } : u)), next];
  });

/** Whether a tab shows the offer to save. @param {Unsaved[]} list @param {number} tab */
export const isOffered = (list, tab) => list.some((u) => u.tab === tab && u.password && !u.quiet);
