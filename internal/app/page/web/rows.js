// The rows of the list. Only those near the screen exist, so that it costs the same in a vault of any size.

import { reasons, windowSize } from "./audit.js";
import { button, harmless, tool } from "./controls.js";
import { badge, h, keep, named, unseen } from "./dom.js";
import { icon, tile } from "./icons.js";
import { marks } from "./record.js";
import { copy } from "./secret.js";
import { label, titleOf } from "./words.js";

/** How near the screen may come to the last row that exists. */
const margin = 8;

/** @typedef {Listed | import("./audit.js").AtRisk} Row */

/** @param {"warning" | "hollow"} look @param {string} title */
const dot = (look, title) => h("span", { className: `dot ${look}`, title }, unseen(title));

/** @param {Row} r @param {(path: string) => unknown} open */
function drawRow(r, open) {
  /** @param {Child} content @param {string} name */
  const item = (content, name) => Object.assign(harmless(button(content, () => open(r.path), "item")), { name, value: r.path });
  if ("risks" in r) return h("li", {}, item(reasons(r), r.path));
  const [folder, name] = titleOf(r);
  const about = r.kind === "login" ? r.login || r.site || r.about : r.about;
  const below = [about, folder.slice(0, -1)].flatMap((text) => (text ? [named(text)] : [])).map((text, i) => [i > 0 && " · ", text]);
  const title = h("span", "title", named(name), r.favorite && [icon("favorites"), unseen(", a favourite")]);
  const deleted = r.trashed && h("small", {}, `Deleted ${new Date(r.modified).toLocaleString()}`); // Several may have had one name.
  const lines = h("span", "lines", title, h("small", {}, below), deleted);
  const unsynced = r.sync === "local-only" ? dot("warning", "local-only") : r.in_browsers_only && dot("hollow", "copied only to browsers");
  const main = !r.trashed && r.main;
  const what = main ? (main.label ?? label(main.name)).toLowerCase() : "";
  return h(
    "li",
    {},
    item([tile(r.kind, name), lines, h("span", "marks", marks(r), r.archived && !r.trashed && badge("info", "archived")), unsynced], r.id),
    main && harmless(tool("copy", "Copy", ` the ${what} of ${name}`, () => copy({ path: r.path, record: r.id, field: main.name }, what))),
  );
}

/** @param {(path: string) => unknown} open @param {() => unknown} scrolledAway asks for other rows @param {Element} foot */
export function rowsView(open, scrolledAway, foot) {
  const list = h("ul", "window");
  const node = h("div", "rows", list, foot);
  let [first, total, top] = [0, 0, 0];
  const items = () => /** @type {HTMLButtonElement[]} */ ([...list.querySelectorAll(".item")]);
  const rowHeight = () => list.firstElementChild?.getBoundingClientRect().height || Infinity;

  function checkEnds() {
    const [from, to] = [top / rowHeight(), (top + node.clientHeight) / rowHeight()];
    const end = first + windowSize;
    if (node.clientHeight && ((first > 0 && from < first + margin) || (end < total && to > end - margin))) scrolledAway();
  }
  node.onscroll = () => {
    if (node.clientHeight) top = node.scrollTop;
    checkEnds();
  };
  // A browser forgets the place in a list that was out of sight.
  new ResizeObserver(() => {
    if (node.clientHeight) node.scrollTop = top;
    checkEnds();
  }).observe(node);

  // The list is one stop for Tab, and arrows move within it.
  /** @param {Element | null | undefined} stop */
  function stopAt(stop) {
    for (const b of list.querySelectorAll("button")) b.tabIndex = b.parentElement === stop ? 0 : -1;
  }
  list.addEventListener("focusin", ({ target }) => target instanceof HTMLButtonElement && stopAt(target.parentElement));

  return {
    node,
    list,
    items,
    /** The first row to ask for, which puts the screen in the middle. */
    wanted: () =>
      node.clientHeight && top ? Math.max(0, Math.round((top + node.clientHeight / 2) / rowHeight() - windowSize / 2)) : top ? first : 0,
    toTop() {
      node.scrollTop = top = 0;
    },
    /** @param {{first: number, total: number, rows: List<Row>}} found @param {string} shelf */
    show(found, shelf) {
      ({ first, total } = found);
      list.dataset.shelf = shelf;
      Object.assign(list.style, { paddingTop: `calc(${first} * var(--row))`, height: `calc(${total} * var(--row))` });
      keep(list, found.rows, (r) => drawRow(r, open));
      for (const [i, li] of [...list.children].entries()) Object.assign(li, { ariaPosInSet: `${first + i + 1}`, ariaSetSize: `${total}` });
      stopAt(list.querySelector("li:focus-within") ?? list.firstElementChild);
    },
  };
}
