// Putting things into words.

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

/** @param {string} text */
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");

/** @param {string} time */
export function ago(time) {
  const minutes = Math.trunc((Date.now() - Date.parse(time)) / 60_000);
  if (minutes < 0 || minutes >= 30 * 24 * 60) return new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  if (minutes >= 48 * 60) return `${count(Math.floor(minutes / 24 / 60), "day")} ago`;
  if (minutes >= 60) return `${count(Math.floor(minutes / 60), "hour")} ago`;
  return minutes === 0 ? "just now" : `${count(minutes, "minute")} ago`;
}

/** @param {number} bytes */
export function size(bytes) {
  if (bytes >= 1e6) return `${(bytes / 1e6).toFixed(1)} MB`;
  return bytes >= 1e3 ? `${Math.round(bytes / 1e3)} kB` : count(bytes, "byte");
}

const labels = new Map([
  ["username", "User name"],
  ["password", "Password"],
  ["url", "Site"],
  ["totp", "Key for one-time codes"],
  ["notes", "Notes"],
  ["email", "Email"],
  ["tags", "Tags"],
  ["category", "Category"],
  ["favorite", "Favourite"],
  ["fill rule", "Limits on filling"],
  ["expires", "Expires"],
  ["@path", "Name"],
  ["@state", "In use or in the trash"],
  ["@archived", "Archive"],
  ["@purge", "Erasure"],
]);

export const usualFields = ["username", "password", "url", "totp", "notes"];

/** The name of the attachment for which a field stands, or "". @param {string} field */
export const attachmentIn = (field) => (field.startsWith("@file/") ? field.slice("@file/".length) : "");

/** Further addresses and rules for filling, which may have a number. vault/site/rules.go names them. */
const numberedLabels = new Map([
  ["url#", "Site #"],
  ["url# match", "Matching for Site #"],
  ["url pattern#", "Also fill on pattern #"],
  ["never fill on#", "Never fill on #"],
  ["never fill on pattern#", "Never fill on pattern #"],
]);

/** A field that is named like another's label is quoted. @param {string} field */
export function label(field) {
  const number = field.match(/\d+/)?.[0] ?? "";
  const known = new Map([...numberedLabels].map(([name, text]) => [name.replace("#", number), text.replace("#", number).trim()]));
  for (const [name, text] of labels) known.set(name, text);
  return known.get(field) ?? ([...known.values()].includes(field) ? `“${field}”` : field.replace(/^@file\//, "Attachment "));
}

/** The star and the tile say what these do, unless they are in dispute. @param {VaultRecord} r @param {string} name */
const goesWithoutSaying = (r, name) =>
  !r.conflicts?.includes(name) &&
  !r.held?.includes(name) &&
  (name === "favorite" ? r.fields[name]?.text === "true" : name === "category" && (r.kind === "card" || r.kind === "identity"));

/** A form's places, and then a record's other fields by name. @param {Place[]} form @param {VaultRecord | null} r @returns {Place[]} */
export function inOrder(form, r) {
  const others = Object.keys(r?.fields ?? {}).filter((name) => r && !form.some((place) => place.name === name) && !goesWithoutSaying(r, name));
  return [...form, ...others.sort().map((name) => ({ name }))];
}

/** A path's folder, with its slash, and its last part. @param {string} path @returns {[string, string]} */
export function split(path) {
  const cut = path.lastIndexOf("/", path.length - 2) + 1;
  return [path.slice(0, cut), path.slice(cut)];
}

/** Like split, but without the ID by which commands tell a record in the trash from a later one of its name. @param {Marked} r */
export const titleOf = (r) => split(r.trashed ? r.path.replace(new RegExp(`~${r.id}~*$`), "") : r.path);

/** The path for a name that was typed. As with `mv`, a record keeps its own name in a folder, and "/" is the top. @param {string} typed */
export function pathFor(typed, own = "") {
  const path = typed
    .trim()
    .replace(/\/$/, () => `/${own}`)
    .replace(/^\//, "");
  if (/^\/|\/$|^$/.test(path)) throw new Error("give the record a name, such as GitHub or Work/GitHub");
  return path;
}

/** @param {string} folder as typed, and empty for the top @param {string} name */
export const inFolder = (folder, name) => [folder.trim().replace(/^\/+|\/+$/g, ""), name].filter(Boolean).join("/");

export const nameTaken =
  "another device has that name. Pair again with a new code and another name, or, if that device is gone, first remove it under Devices on a paired one";
