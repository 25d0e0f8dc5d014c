// A record's rules for filling, in words. They are fields, whose names and values vault/site/rules.go gives.

import { choice, field, input } from "./controls.js";
import { h } from "./dom.js";
import { label } from "./words.js";

const matches = new Map([
  ["domain", "That host and its subdomains"],
  ["host", "That host alone"],
  ["prefix", "Pages that begin with that address"],
  ["exact", "Exactly that address"],
  ["never", "Never fill there"],
]);

const limits = new Map([
  ["never", "Never fill this login"],
  ["on-request", "Fill only when I choose it"],
  ["no-submit", "Never send the form for me"],
  ["http-auth-only", "Only for HTTP's own login, as git's is"],
  ["forms-only", "Only in forms"],
]);

/** @param {string} name */
const isMatch = (name) => /^url\d* match$/.test(name);
/** @param {string} name */
const isAddress = (name) => /^url\d*$/.test(name);
/** @param {string} text */
const wordsOf = (text) =>
  text
    .toLowerCase()
    .split(/[\s,]+/)
    .filter(Boolean);

/** A rule's value in words, or "" if it has none better than itself. @param {string} name @param {string} text */
export function ruleInWords(name, text) {
  if (isMatch(name)) return matches.get(text.trim().toLowerCase()) ?? "";
  const words = name === "fill rule" ? wordsOf(text).map((word) => limits.get(word)) : [];
  return words.every(Boolean) ? words.join("\n") : "";
}

/** What to type in a rule's box. @param {string} name */
export function ruleExample(name) {
  if (name === "expires") return "2030-01-02T00:00:00Z";
  if (/^(url|never fill on) pattern\d*$/.test(name)) return "a regular expression";
  return /^(url\d+|never fill on\d*)$/.test(name) ? "https://example.com/" : "";
}

/** @param {string} name @param {string} stored */
function matchControl(name, stored) {
  const options = [["", "As usual: that host and its subdomains"], ...matches].filter(([value]) => value !== "domain");
  const select = h(
    "select",
    {},
    options.map(([value, text]) => h("option", { value, selected: value === stored.trim().toLowerCase() }, text)),
  );
  return { first: select, node: field(label(name), select), value: () => select.value };
}

/** @param {string} name @param {string} stored */
function limitsControl(name, stored) {
  const boxes = [...limits.keys()].map((value) => input({ type: "checkbox", value, checked: wordsOf(stored).includes(value) }));
  const node = h(
    "fieldset",
    "field",
    h("span", {}, label(name)),
    boxes.map((box) => choice(box, limits.get(box.value))),
  );
  return { first: boxes[0] ?? node, node, value: () => boxes.flatMap((box) => (box.checked ? [box.value] : [])).join(" ") };
}

/**
 * The editor of a rule that has a few set values. It is null for any other field, and for a value that it could not show.
 * @param {string} name @param {Shown | undefined} stored @param {Child} warning
 */
export function ruleEditor(name, stored, warning) {
  const control = isMatch(name) ? matchControl : name === "fill rule" ? limitsControl : null;
  const text = stored?.text ?? "";
  if (!control || (text && !ruleInWords(name, text))) return null;
  const { first, node, value } = control(name, text);
  const before = value();
  return {
    name,
    area: first,
    node: h("div", "stack", node, warning),
    seen: () => stored?.mark ?? "",
    change: () => (value() === before ? null : value()),
  };
}

/** The addresses and rules that a record with these fields could be given next. @param {string[]} fields */
export function rulesToAdd(fields) {
  /** @param {string} stem */
  function next(stem) {
    let name = stem;
    for (let n = 2; fields.includes(name); n++) name = `${stem}${n}`;
    return name;
  }
  const single = [...fields.filter(isAddress).map((address) => `${address} match`), "fill rule", "expires"].filter((name) => !fields.includes(name));
  return [next("url"), ...single, ...["never fill on", "url pattern", "never fill on pattern"].map(next)];
}
