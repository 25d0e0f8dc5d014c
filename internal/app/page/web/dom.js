// Building the page. All text goes in as text nodes: nothing here, or anywhere, parses HTML.

import { ago } from "./words.js";

/** @param {Child} child @returns {(Node | string)[]} */
const flat = (child) => (Array.isArray(child) ? child.flatMap(flat) : child ? [child] : []);

/** @param {Element} parent @param {Child[]} children */
export const fill = (parent, ...children) => parent.replaceChildren(...flat(children));

/**
 * Makes an element, with some classes or some properties.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties @param {Child[]} children
 */
export function h(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  element.append(...flat(children));
  return element;
}

/** @param {Child[]} children */
export const p = (...children) => h("p", {}, children);
/** @param {Child[]} children */
export const hint = (...children) => h("p", "hint", children);
/** @param {Child[]} children */
export const row = (...children) => h("div", "row", children);
/** @typedef {"good" | "warning" | "alarm" | "info"} Tone */
/** @param {Tone} tone @param {Child[]} children */
export const badge = (tone, ...children) => h("span", `badge ${tone}`, children);
/** @param {Tone} tone @param {Child[]} children */
export const note = (tone, ...children) => h("div", `note ${tone}`, children);
/** Somebody's own text, kept from reordering the words around it. @param {string} text */
export const named = (text) => h("bdi", "name", text);
/** Words for a screen reader alone. @param {string} text */
export const unseen = (text) => h("span", "unseen", text);
/** Advice, with its `commands` set apart. @param {string} text */
export const commands = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", {}, part) : part));
/** @param {List<Child>} items */
export const bullets = (items) =>
  !!items?.length &&
  h(
    "ul",
    "bullets",
    items.map((item) => h("li", {}, item)),
  );

/** @param {string} className @param {number} size @param {string} outline */
export function drawing(className, size, outline) {
  const space = "http://www.w3.org/2000/svg";
  const svg = document.createElementNS(space, "svg");
  svg.setAttribute("viewBox", `0 0 ${size} ${size}`);
  svg.setAttribute("class", className);
  svg.ariaHidden = "true";
  svg.appendChild(document.createElementNS(space, "path")).setAttribute("d", outline);
  return svg;
}

/** How long ago something was. @param {string} dateTime */
export const since = (dateTime) => h("time", { dateTime, title: new Date(dateTime).toLocaleString() }, ago(dateTime));

setInterval(() => {
  for (const time of document.querySelectorAll("time")) time.textContent = ago(time.dateTime);
}, 10_000);

/** @type {WeakMap<Element, string>} */
const drawnFrom = new WeakMap();

/**
 * Shows one element for each item. Those whose item is unchanged stay, with the focus and whatever is revealed in them.
 * @template Item
 * @param {Element} parent @param {List<Item>} items @param {(item: Item) => Element} draw
 */
export function keep(parent, items, draw) {
  const old = new Map([...parent.children].map((child) => [drawnFrom.get(child), child]));
  const wanted = (items ?? []).map((item) => {
    const key = JSON.stringify(item);
    const element = old.get(key) ?? draw(item);
    old.delete(key);
    drawnFrom.set(element, key);
    return element;
  });
  const buttons = () => [...parent.querySelectorAll("button")];
  const focused = buttons().find((b) => b === document.activeElement);
  for (const child of [...parent.children]) if (!wanted.includes(child)) child.remove();
  for (const [i, element] of wanted.entries()) {
    if (parent.children[i] !== element) parent.insertBefore(element, parent.children[i] ?? null);
  }
  if (!focused || focused.isConnected) return;
  // The focus goes to no button that may now stand for something else.
  const again = focused.name && buttons().find((b) => b.name === focused.name);
  (again || Object.assign(/** @type {HTMLElement} */ (parent), { tabIndex: -1 })).focus({ preventScroll: true });
}
