// How this device stands, in a few words.

import { count } from "./words.js";

/** @param {Overview} overview */
export const peers = (overview) => overview.devices.filter((d) => !d.self && d.state === "paired");

/** One entry for each server, to which a device may want several connections. @param {Overview} o */
export function connections(o) {
  const all = o.paths ?? [];
  return [...new Set(all.map((path) => `${path.role} ${path.addr}`))].map((name) => {
    const those = all.filter((path) => `${path.role} ${path.addr}` === name);
    return { name, up: those.some((path) => path.up), error: those.find((path) => path.error)?.error };
  });
}

/** @param {Overview} o */
export const isOutOfTouch = (o) => connections(o).some((c) => !c.up);

/** Every connection has failed, so nothing says that the others have no newer edits. @param {Overview} o */
export const isCutOff = (o) => connections(o).length > 0 && connections(o).every((c) => !c.up && c.error);

/** The doubts that bear on every record. One about a held edit or a rival shows on its record, and under Review. @param {Overview} o */
export const doubts = (o) => (o.doubts ?? []).filter((d) => d.reason !== "held" && d.reason !== "rival");

/** How far this device has got in retiring, if it has asked. @param {Overview} o */
export const ownRetirement = (o) => o.devices.find((d) => d.self)?.retirement;

/** @param {Overview} o @returns {{tone: import("./dom.js").Tone, text: string}} */
export function summary(o) {
  if (o.fault) return { tone: "alarm", text: "Cannot save" };
  if (ownRetirement(o)) return { tone: "warning", text: o.standing === "paired" ? "Waits to retire" : "Retired, not yet erased" };
  if (o.standing !== "paired") return { tone: "alarm", text: "Not paired" };
  if (o.moved) return { tone: "alarm", text: "The vault has moved" };
  if (o.alarms?.length) return { tone: "alarm", text: count(o.alarms.length, "alarm") };
  if (peers(o).length === 0) return { tone: "warning", text: "No other device" };
  if (o.local_only) return { tone: "warning", text: `${count(o.local_only, "edit")} local-only` };
  if (inQuestion(o).length) return { tone: "warning", text: "A device to confirm" };
  if (doubts(o).length || o.missing_chunks) return { tone: "warning", text: "This device is behind" };
  const untold = o.devices.filter((d) => d.state === "removed" && d.pending?.length);
  if (untold.length) return { tone: "warning", text: untold.every((d) => d.renewed) ? "New keys are pending" : "A removal is pending" };
  if (o.doubts?.length) return { tone: "warning", text: o.doubts[0]?.reason === "held" ? "An edit is held" : "Two records share a path" };
  if (o.warnings?.some((f) => f.kind === "stale")) return { tone: "warning", text: "A device has been silent" };
  if (isCutOff(o)) return { tone: "warning", text: "No server answers" };
  return { tone: "good", text: "Your edits are synced" };
}

/**
 * The notices that say no more than a removal's question does. A pairing names the same two devices, so the words count too.
 * New keys make two notices: the old keys admit them, and they remove the old.
 * @param {Unconfirmed} u @param {Overview} o
 */
export const noticesOf = (u, o) =>
  (o.changes ?? []).filter(({ device_ids: [by, of] = [], what }) => {
    const removes = (id = "") => u.removes.some((d) => d.id === id);
    if (by === u.signer.id && removes(of)) return u.what.startsWith(what.slice(0, -1)) || (u.new_keys && what.endsWith("no longer count."));
    return u.new_keys && of === u.signer.id && removes(by) && what.includes(" has new keys");
  });

/** The findings that wait for the owner, the gravest first. @param {Overview} o */
export function openFindings(o) {
  const asked = (o.unconfirmed ?? []).flatMap((u) => noticesOf(u, o));
  return [...(o.alarms ?? []), ...(o.warnings ?? []), ...(o.changes ?? []).filter((f) => !f.acknowledged && !asked.includes(f))];
}

/** The devices that stay paired, or wait to be, on nobody's word. @param {Overview} o */
export const inQuestion = (o) => (o.doubts ?? []).filter((d) => d.reason === "unvouched" || d.reason === "unapproved");

/** How many things wait for the owner. @param {Overview} o */
export const waiting = (o) =>
  openFindings(o).length + inQuestion(o).length + (o.unconfirmed?.length ?? 0) + (o.requests?.length ?? 0) + o.conflicts + o.held;
