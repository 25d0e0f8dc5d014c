// The records: a list that is searched, beside the one that is open.

import { call } from "./api.js";
import { auditShelf, reasons } from "./audit.js";
import { button, coalesced, input, withKey } from "./controls.js";
import { fill, h, hint, keep, named, row } from "./dom.js";
import { edit } from "./editor.js";
import { marks, recordPane } from "./record.js";
import { importFile } from "./tools.js";
import { count, titleOf } from "./words.js";

const recordKeys = [..."cuteh"];

/** @param {(to: "Review") => void} go @returns {View & {close: () => unknown}} */
export function recordsView(go) {
  let page = 0;
  let foundBy = ""; // the search that the rows are of
  const search = input({ type: "search", id: "search", placeholder: "Search", ariaLabel: "Search" });
  const shelves = Object.entries({ "": "All records", archive: "Archive", trash: "Trash", audit: "Passwords to change" });
  const audit = auditShelf();
  const shelf = h(
    "select",
    { ariaLabel: "Which records" },
    shelves.map(([value, text]) => h("option", { value }, text)),
  );
  const [about, rows, foot] = [h("div"), h("div", "rows"), h("div", "foot")];
  const pane = recordPane(() => go("Review"), markOpen);

  function markOpen() {
    node.classList.toggle("has-open", pane.path() !== "");
    for (const b of rows.querySelectorAll("button")) b.ariaCurrent = b.value === pane.path() ? "true" : null;
  }

  /** @param {Listed | import("./audit.js").AtRisk} r */
  function drawRow(r) {
    /** @param {Child} content @param {string} name */
    const item = (content, name) =>
      Object.assign(
        button(content, () => pane.open(r.path), "item"),
        { name, value: r.path },
      );
    if ("risks" in r) return item(reasons(r), r.path);
    const [folder, name] = titleOf(r);
    const below = [folder.slice(0, -1), r.login].filter(Boolean).map((text, i) => [i > 0 && " · ", named(text)]);
    const deleted = r.trashed && h("small", {}, `Deleted ${new Date(r.modified).toLocaleString()}`); // Several may have had one name.
    const initial = h("span", { className: "initial", ariaHidden: "true" }, [...name][0]?.toUpperCase());
    return item([initial, h("span", "lines", named(name), h("small", {}, below), deleted), h("span", "marks", marks(r))], r.id);
  }

  /** @param {number} to */
  async function turn(to) {
    page = to;
    await list();
    rows.scrollTop = 0;
  }

  /** @param {{first: number, last: number, total: number, page: number, filtered: boolean, shelved: boolean}} at */
  function drawFoot({ first, last, total, page, filtered, shelved }) {
    if (shelved) return hint("All your records are in the archive or the trash.");
    if (total === 0 && !filtered)
      return h(
        "div",
        "stack",
        hint("No records yet. Add one, or bring them from another password manager."),
        row(button("Import a file", importFile)),
      );
    if (first === 0 && last === total) return hint(total ? count(total, "record") : "Nothing here matches.");
    return row(
      hint(`${(first + 1).toLocaleString("en")} to ${last.toLocaleString("en")} of ${total.toLocaleString("en")}`),
      first > 0 && button("Previous", () => turn(page - 1), "quiet"),
      last < total && button("Next", () => turn(page + 1), "quiet"),
    );
  }

  const list = coalesced(async () => {
    const asked = { words: search.value, shelf: shelf.value, page };
    const { rows: found, ...at } = await (asked.shelf === "audit" ? audit.browse(asked) : call("browse", asked));
    const filtered = asked.words + asked.shelf !== "";
    const others = at.total || filtered ? [] : await Promise.all(["archive", "trash"].map((shelf) => call("browse", { ...asked, shelf })));
    foundBy = asked.words;
    keep(rows, found, drawRow);
    keep(foot, [{ ...at, last: at.first + (found?.length ?? 0), filtered, shelved: others.some((o) => o.total) }], drawFoot);
    markOpen();
  });
  search.oninput = () => turn(0);
  shelf.onchange = () => {
    const scope =
      "Change each at its site, and then here. The archive, the trash and other fields, such as keys for one-time codes, are not checked.";
    keep(about, shelf.value === "audit" ? [scope] : [], (text) => h("div", "foot", hint(text)));
    fill(rows);
    fill(foot, hint("Looking…"));
    turn(0);
  };

  const add = button("New", () => edit(null, pane.open), "primary", "n");
  const side = h("section", { className: "list", ariaLabel: "Records" }, h("div", "head", search, add, shelf), about, rows, foot);
  side.onkeydown = async (event) => {
    if (event.key === "Enter" && event.target === search) {
      await list();
      rows.querySelector("button")?.focus();
      rows.querySelector("button")?.click();
    }
    const { target } = event;
    const onRow = target instanceof HTMLButtonElement && target.parentElement === rows;
    if (onRow && recordKeys.includes(event.key) && !event.ctrlKey && !event.metaKey && !event.altKey) {
      // The key is meant for the row that has the focus, which need not be the record that is open.
      event.stopPropagation();
      event.preventDefault();
      if (foundBy !== search.value) await list();
      if (!target.isConnected) return; // It was a row of the last search.
      await (target.value === pane.path() ? pane.refresh() : pane.open(target.value));
      if (target.value === pane.path()) withKey(event.key)?.click();
    }
    if (event.key === "Escape") search.blur();
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    /** @type {HTMLElement[]} */
    const stops = [search, ...rows.querySelectorAll("button")];
    const at = stops.indexOf(/** @type {HTMLElement} */ (event.target));
    if (!step || at < 0) return;
    event.preventDefault();
    stops[at + step]?.focus();
    if (foundBy === search.value) return;
    await list();
    if (document.activeElement === rows) (rows.querySelector("button") ?? search).focus(); // or a key would act on the open record
  };
  // The list is one stop for Tab, and arrows move within it.
  rows.addEventListener("focusin", (event) => {
    for (const b of rows.querySelectorAll("button")) b.tabIndex = b === event.target ? 0 : -1;
  });

  const node = h("div", "records", side, pane.node);
  async function refresh() {
    audit.forget();
    await Promise.all([list(), pane.refresh()]);
  }
  return { node, refresh, close: () => pane.open("") };
}
