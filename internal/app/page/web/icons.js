// The page's drawings, as outlines on a square of 24.

import { drawing, h } from "./dom.js";

const outlines = {
  Records: "M11 16a4 4 0 1 1-8 0 4 4 0 0 1 8 0M10 13 20 3M16 7l3.5 3.5",
  Review: "M5 21V4h14l-3 4.5 3 4.5H5",
  Devices: "M19 7V5H4v11h8M2 19h10M15 10h7v10h-7z",
  Tools: "M7 4v15M3 15l4 4 4-4M17 20V5M13 9l4-4 4 4",
  Lock: "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",

  all: "M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h6v6h-6z",
  favorites: "m12 3 2.8 5.8 6.2.9-4.5 4.4 1.1 6.3-5.6-3-5.6 3 1.1-6.3L3 9.7l6.2-.9z",
  login: "M21 12a9 9 0 1 1-18 0 9 9 0 0 1 18 0M3 12h18M12 3c-5 5-5 13 0 18 5-5 5-13 0-18",
  card: "M3 5.5h18v13H3zM3 10h18M7 15h3",
  identity: "M16 8a4 4 0 1 1-8 0 4 4 0 0 1 8 0M4.5 20c1-6.5 14-6.5 15 0",
  note: "M5 3h14v18H5zM9 8h6M9 12h6M9 16h3",
  folder: "M3 5h6l2 3h10v11H3z",
  archive: "M3 4h18v5H3zM5 9v11h14V9M10 13h4",
  trash: "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
  audit: "M12 3 4 6v6c0 5 4 8 8 9 4-1 8-4 8-9V6zM12 8v4M12 15.5v.1",

  back: "m15 5-7 7 7 7",
  add: "M12 5v14M5 12h14",
  search: "M17 10.5a6.5 6.5 0 1 1-13 0 6.5 6.5 0 0 1 13 0M15.5 15.5 20 20",
  copy: "M9 9h11v11H9zM15 5V4H4v11h1",
  show: "M2 12c5-9 15-9 20 0-5 9-15 9-20 0M15 12a3 3 0 1 1-6 0 3 3 0 0 1 6 0",
  hide: "M2 12c5-9 15-9 20 0-5 9-15 9-20 0M4 4l16 16",
  remove: "M6 6l12 12M18 6 6 18",
  save: "M12 4v11M7 11l5 5 5-5M5 20h14",
  attach: "m19 11-7.5 7.5a4.5 4.5 0 0 1-6.4-6.4L13 4.2a3 3 0 0 1 4.3 4.3L9.5 16.2a1.5 1.5 0 0 1-2.1-2.1L14 7.5",
  rename: "M4 20l1-5L16 4l4 4L9 19zM14 6l4 4",
  history: "M21 12a9 9 0 1 1-18 0 9 9 0 0 1 18 0M12 7v5l3 2",
};

/** @typedef {keyof typeof outlines} Icon */

/** Copying one is quicker than drawing it, and a list has many. @type {Partial<Record<Icon, Node>>} */
const drawn = {};

/** @param {Icon} name */
export function icon(name) {
  drawn[name] ??= drawing(`icon ${name}-icon`, 24, outlines[name]);
  return drawn[name].cloneNode(true);
}

/** A record's tile. A site's own icon is never fetched, since that would tell the site, or a third party, what the vault holds. @param {Kind} kind @param {string} name */
export function tile(kind, name) {
  const node = h("span", { className: "tile", ariaHidden: "true" }, kind === "login" ? [...name][0]?.toUpperCase() : icon(kind));
  node.style.setProperty("--hue", `${[...name].reduce((hue, letter) => (hue * 31 + letter.charCodeAt(0)) % 360, 7)}`);
  return node;
}
