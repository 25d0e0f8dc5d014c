// Where in the vault the list looks: a kind of record, a folder, the archive or the trash.

import { button, dialog, harmless } from "./controls.js";
import { h, keep, named, row } from "./dom.js";
import { icon } from "./icons.js";
import { split } from "./words.js";

/** @typedef {{shelf: string, folder: string}} Where */
/** @typedef {Where & {text: string, icon: import("./icons.js").Icon, count: number, depth: number}} Choice */

/** @type {Where} */
export const everywhere = { shelf: "", folder: "" };

/** @type {[import("./icons.js").Icon, string][]} */
const shelves = [
  ["all", "All"],
  ["favorites", "Favourites"],
  ["login", "Logins"],
  ["card", "Cards"],
  ["identity", "Identities"],
  ["note", "Notes"],
  ["audit", "Passwords to change"],
  ["archive", "Archive"],
  ["trash", "Trash"],
];
const rarelyUsed = ["audit", "archive", "trash"];

/** The folders that the list last heard of, for a form to suggest. @type {Folder[]} */
let known = [];
export const knownFolders = () => known.map(({ path }) => path.slice(0, -1));
export function forgetFolders() {
  known = [];
}

/** @param {Where} a @param {Where} b */
const same = (a, b) => a.shelf === b.shelf && a.folder === b.folder;

/** The same choices show as a column beside the list, or above it as chips with the rest in a dialog. @param {(to: Where) => unknown} choose */
export function shelfPicker(choose) {
  /** @type {Shelved["counts"]} */
  let counts = {};
  let where = everywhere;
  const column = h("div", { className: "shelves", role: "group", ariaLabel: "Which records" });
  const chips = h("div", { className: "chips", role: "group", ariaLabel: "Which records" });

  /** A folder shows once the one that it is in has been chosen. @returns {Choice[]} */
  function choices() {
    const all = shelves.map(([icon, text]) => {
      const shelf = icon === "all" ? "" : icon;
      return { shelf, folder: "", text, icon, count: counts[shelf] ?? 0, depth: 0 };
    });
    const folders = known
      .filter(({ path }) => where.folder.startsWith(split(path)[0]))
      .map(({ path, count }) => {
        const text = split(path)[1].slice(0, -1) || "/";
        return { shelf: "", folder: path, text, icon: /** @type {const} */ ("folder"), count, depth: path.split("/").length - 2 };
      });
    return [...all, ...folders];
  }

  /** @param {Choice} c @param {string} className @param {() => void} chosen */
  function draw(c, className, chosen = () => {}) {
    const pick = () => {
      chosen();
      choose({ shelf: c.shelf, folder: c.folder });
    };
    const control = harmless(
      button([icon(c.icon), named(c.text), c.count > 0 && h("small", {}, " ", c.count.toLocaleString("en"))], pick, className),
    );
    control.style.setProperty("--depth", `${c.depth}`);
    return Object.assign(control, { name: `${c.shelf}/${c.folder}`, value: c.shelf, ariaCurrent: same(c, where) ? "true" : null });
  }

  function more() {
    const box = dialog("Folders and more");
    const rest = choices().filter((c) => c.folder || rarelyUsed.includes(c.shelf));
    const buttons = rest.map((c) => draw(c, "shelf", box.close));
    box.show(h("div", "shelves", buttons), row(button("Close", box.close)));
  }

  function update() {
    const all = choices().map((c) => ({ ...c, current: same(c, where) }));
    keep(column, all, (c) => draw(c, "shelf"));
    const near = all.filter((c) => (where.folder ? c.folder.startsWith(where.folder) : c.current || (!c.folder && (c.count || c.shelf === "audit"))));
    keep(chips, [all[0] ?? null, null, ...near.filter((c) => c !== all[0])], (c) =>
      c ? draw(c, "chip") : Object.assign(button([icon("folder"), "Folders"], more, "chip"), { ariaHasPopup: "dialog" }),
    );
  }
  update();

  return {
    column,
    chips,
    /** @param {Where} to */
    mark(to) {
      where = to;
      update();
      chips.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest", inline: "nearest" });
    },
    /** @param {Shelved} shelved */
    count(shelved) {
      [counts, known] = [shelved.counts, shelved.folders ?? []];
      update();
    },
  };
}
