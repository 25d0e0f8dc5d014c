// The records: a list that is searched, beside the one that is open.

import { call } from "./api.js";
import { auditShelf } from "./audit.js";
import { stepIn, stepOut } from "./back.js";
import { button, coalesced, input, isTouched, withKey } from "./controls.js";
import { fill, h, hint, keep, row, unseen } from "./dom.js";
import { create, fetchForms } from "./editor.js";
import { icon } from "./icons.js";
import { recordPane } from "./record.js";
import { rowsView } from "./rows.js";
import { everywhere, shelfPicker } from "./shelves.js";
import { importFile } from "./tools.js";
import { count } from "./words.js";

const recordKeys = [..."cuteh"];

const auditScope =
  "Change each at its site, and then here. The archive, the trash and other fields, such as keys for one-time codes, are not checked.";

/** What a shelf says when nothing is on it. @type {Record<string, string>} */
const bare = {
  favorites: "No favourites yet. Open a record and press its star, and it stays at the top of the list.",
  audit: "No password is weak, reused, old or known to a removed device.",
  archive: "The archive is empty.",
  trash: "The trash is empty.",
};

/** @param {(to: "Review" | "Records") => void} go @returns {View & {shelves: HTMLElement, toList: () => unknown}} */
export function recordsView(go) {
  let where = everywhere;
  let foundBy = ""; // the search that the rows are of
  /** @type {Shelved["counts"] | null} */
  let counts = null;
  let total = -1;
  const search = input({ type: "search", id: "search", placeholder: "Search", ariaLabel: "Search", enterKeyHint: "search" });
  const audit = auditShelf();
  const [about, foot] = [h("div"), h("div", { className: "foot", role: "status" })];
  const pane = recordPane(() => go("Review"), markOpen);
  const rows = rowsView(pane.open, () => list(), foot);
  const picker = shelfPicker((to) => {
    go("Records");
    look(to);
  });
  const listIsHidden = () => side.isConnected && !side.checkVisibility();

  function markOpen() {
    const left = pane.path() === "" && listIsHidden() && rows.items().find((b) => b.ariaCurrent);
    node.classList.toggle("has-open", pane.path() !== "");
    for (const b of rows.items()) b.ariaCurrent = b.value === pane.path() ? "true" : null;
    // Where the record takes the list's place, the focus must follow.
    if (left) left.focus({ preventScroll: true });
    else if (listIsHidden() && (side.contains(document.activeElement) || document.activeElement === document.body)) pane.node.focus();
  }

  /** @param {{total: number, searched: boolean, shelf: string, narrowed: boolean, shelved: boolean}} at */
  function drawFoot({ total, searched, shelf, narrowed, shelved }) {
    if (total) return hint(count(total, "record"));
    if (searched) return h("div", "stack", hint("Nothing here matches."), narrowed && row(button("Search all records", () => look(everywhere))));
    if (narrowed) return hint(bare[shelf] ?? "Nothing here yet.");
    if (shelved) return hint("All your records are in the archive or the trash.");
    const advice = hint("No records yet. Add one, or bring them from another password manager.");
    return h("div", "stack", advice, row(button("Import a file", importFile)));
  }

  function updateFoot() {
    const shelved = !!(counts?.archive || counts?.trash);
    const at = { total, searched: foundBy.trim() !== "", shelf: where.shelf, narrowed: where.shelf + where.folder !== "", shelved };
    if (total > 0 || (total === 0 && counts)) keep(foot, [at], drawFoot);
  }

  const list = coalesced(async () => {
    const at = where;
    const asked = { words: search.value, ...at, first: rows.wanted() };
    const found = await (asked.shelf === "audit" ? audit.browse(asked) : call("browse", asked));
    if (at !== where) return;
    [foundBy, total] = [asked.words, found.total];
    rows.show(found, asked.shelf);
    updateFoot();
    markOpen();
  });

  function narrow() {
    if (search.value + where.shelf + where.folder === "") stepOut(search);
    else stepIn(search, widen);
    rows.toTop();
    list();
  }
  function widen() {
    search.value = "";
    look(everywhere);
  }
  /** @param {import("./shelves.js").Where} to */
  function look(to) {
    [where, total] = [{ ...to }, -1];
    picker.mark(to);
    keep(about, to.shelf === "audit" ? [auditScope] : [], (text) => h("div", "foot", hint(text)));
    rows.show({ first: 0, total: 0, rows: [] }, to.shelf);
    fill(foot, hint("Looking…"));
    narrow();
  }
  search.oninput = narrow;

  const add = button([icon("add"), h("span", {}, "New")], () => create(where, pane.open), "primary add", "n");
  const head = h("div", "head", h("search", {}, icon("search"), search), add);
  const side = h("section", { className: "list", ariaLabel: "Records" }, h("h1", {}, unseen("Records")), head, picker.chips, about, rows.node);
  side.onkeydown = async (event) => {
    const { target } = event;
    if (event.key === "Enter" && target === search) {
      if (isTouched()) return search.blur(); // which puts the keyboard away
      await list();
      rows.items()[0]?.focus();
      rows.items()[0]?.click();
    }
    const onRow = rows.items().find((b) => target instanceof Element && b.parentElement === target.parentElement);
    if (onRow && recordKeys.includes(event.key) && !event.ctrlKey && !event.metaKey && !event.altKey) {
      // The key is meant for the row that has the focus, which need not be the record that is open.
      event.stopPropagation();
      event.preventDefault();
      if (foundBy !== search.value) await list();
      if (!onRow.isConnected) return; // It was a row of the last search.
      await (onRow.value === pane.path() ? pane.refresh() : pane.open(onRow.value));
      if (onRow.value === pane.path()) withKey(event.key)?.click();
    }
    if (event.key === "Escape") search.blur();
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    /** @type {HTMLElement[]} */
    const stops = [search, ...rows.items()];
    const at = stops.indexOf(onRow ?? /** @type {HTMLElement} */ (target));
    if (!step || at < 0) return;
    event.preventDefault();
    stops[at + step]?.focus();
    if (foundBy === search.value) return;
    await list();
    if (document.activeElement === rows.list) (rows.items()[0] ?? search).focus(); // or a key would act on the open record
  };

  const node = h("div", "records", side, pane.node);
  async function refresh() {
    audit.forget();
    await Promise.all([fetchForms(), list(), pane.refresh()]);
    const shelved = await call("shelves", {});
    counts = shelved.counts;
    picker.count(shelved);
    updateFoot();
  }
  return { node, refresh, shelves: picker.column, toList: () => listIsHidden() && pane.open("") };
}
