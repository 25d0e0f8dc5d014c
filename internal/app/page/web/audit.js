// The passwords to change, as a shelf of the list of records.

import { call } from "./api.js";
import { badge, h, named } from "./dom.js";

const pageSize = 50;

/** @typedef {{path: string, risks: Risk[]}} AtRisk */

/** An audit of a large vault takes seconds, so searching and turning pages use the last one. */
export function auditShelf() {
  /** @type {Promise<Risk[]> | null} */
  let last = null;
  return {
    forget() {
      last = null;
    },
    /** Answers as the action "browse" does. @param {{words: string, page: number}} asked */
    async browse(asked) {
      last ??= call("audit", {});
      const found = asked.words.trim() ? new Set(await call("search-paths", asked.words)) : null;
      /** @type {Map<string, Risk[]>} */
      const byPath = new Map();
      for (const risk of await last) {
        if (!found || found.has(risk.path)) byPath.set(risk.path, [...(byPath.get(risk.path) ?? []), risk]);
      }
      const page = Math.max(0, Math.min(asked.page, Math.ceil(byPath.size / pageSize) - 1));
      const first = page * pageSize;
      return { total: byPath.size, page, first, rows: [...byPath].slice(first, first + pageSize).map(([path, risks]) => ({ path, risks })) };
    },
  };
}

/** @type {Record<Risk["kind"], import("./dom.js").Tone>} */
const tones = { exposed: "alarm", reused: "warning", weak: "warning", old: "info" };

/** @param {AtRisk} record */
export const reasons = ({ path, risks }) =>
  h(
    "span",
    "lines reasons",
    named(path),
    risks.map(({ kind, detail }) => h("small", {}, badge(tones[kind], kind), " ", named(detail))),
  );
