// The passwords to change, as a shelf of the list of records.

import { call } from "./api.js";
import { badge, h, named } from "./dom.js";

/** How many rows an answer has: as many as one of "browse", which is ops.Window. */
export const windowSize = 80;

/** @typedef {{path: string, risks: Risk[]}} AtRisk */

/** An audit of a large vault takes seconds, so searching and scrolling use the last one. */
export function auditShelf() {
  /** @type {Promise<Risk[]> | null} */
  let last = null;
  return {
    forget() {
      last = null;
    },
    /** Answers as the action "browse" does. @param {{words: string, first: number}} asked */
    async browse(asked) {
      last ??= call("audit", {});
      const found = asked.words.trim() ? new Set(await call("search-paths", asked.words)) : null;
      /** @type {Map<string, Risk[]>} */
      const byPath = new Map();
      for (const risk of await last) {
        if (!found || found.has(risk.path)) byPath.set(risk.path, [...(byPath.get(risk.path) ?? []), risk]);
      }
      const first = Math.max(0, Math.min(asked.first, byPath.size - windowSize));
      return { total: byPath.size, first, rows: [...byPath].slice(first, first + windowSize).map(([path, risks]) => ({ path, risks })) };
    },
  };
}

/** @type {Record<Risk["kind"], import("./dom.js").Tone>} */
const tones = { exposed: "alarm", reused: "warning", weak: "warning", old: "info" };

/** @param {AtRisk} record */
export function reasons({ path, risks }) {
  const details = risks.map(({ detail }) => detail).join("; ");
  const title = h("span", "title", [named(path), risks.map(({ kind }) => badge(tones[kind], kind))]);
  return h("span", "lines", title, h("small", { className: "reasons", title: details }, named(details)));
}
