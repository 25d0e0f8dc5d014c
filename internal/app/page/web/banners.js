// What the owner must see in every section.

import { forTerminal } from "./advice.js";
import { call } from "./api.js";
import { ask, button } from "./controls.js";
import { h, note, p, row } from "./dom.js";
import { needsBackup } from "./download.js";
import { retire, stay } from "./leaving.js";
import { pairAgain } from "./membership.js";
import { doubts, ownRetirement } from "./standing.js";
import { syncNow } from "./sync.js";
import { sentence } from "./words.js";

/** @typedef {"sync" | "join" | "review" | "retire" | "stay" | "unswept" | "sealed"} Step */
/** @typedef {{tone: import("./dom.js").Tone, text: string, steps?: Step[], advice?: string[]}} Banner */

const bySyncing = "Switch on another of your devices, and sync. If it is gone for good, remove it under Devices.";

/** How this page ends each doubt. The library's advice is for a terminal. @type {Record<string, [string, Step]>} */
const cures = {
  restored: [bySyncing, "sync"],
  "restored-sponsor": [bySyncing, "sync"],
  joining: [bySyncing, "sync"],
  behind: [bySyncing, "sync"],
  unopened: [bySyncing, "sync"],
  "no-history": [bySyncing, "sync"],
  unmet: [bySyncing, "sync"],
  rotted: ["Switch on another of your devices, and sync: it has a sound copy.", "sync"],
  attachments: ["Sync while a device that has them is online. If none is left, remove the attachment from its record.", "sync"],
  "newer-format": ["Update Keystead here. If the device that wrote them is not in your hands, remove it under Devices.", "sync"],
  "no-key": ["Unlock another of your devices, and sync.", "sync"],
  unswept: ["Sync when you are online.", "unswept"],
  sealed: ["Switch on an older device of yours, and sync. If none is left, the paper key can open it.", "sealed"],
  unpaired: ["Devices says who removed it.", "join"],
  moved: ["To follow, pair it with a device that has moved.", "join"],
  unapproved: ["", "review"],
  unvouched: ["", "review"],
  lost: ["", "review"],
  "past-cut": ["", "review"],
  "twin-ahead": ["", "review"],
  "copy-ahead": ["", "review"],
};

/** @param {Doubt[]} all @returns {Banner} */
function ofDoubts(all) {
  const known = all.map((d) => cures[d.reason] ?? /** @type {const} */ ([bySyncing, "sync"]));
  const text = [...new Set([...all.map((d) => sentence(d.what)), ...known.map(([how]) => how)])].join(" ").trim();
  return {
    tone: "warning",
    text,
    steps: [...new Set(known.flatMap(([, step]) => (step === "unswept" || step === "sealed" ? /** @type {Step[]} */ (["sync", step]) : [step])))],
    advice: all.map((d) => sentence(d.next)),
  };
}

/** A device that has asked to retire is erased only while Retire is waiting. @param {Overview} o @returns {Banner} */
const ofRetiring = (o) =>
  o.standing === "paired"
    ? { tone: "warning", text: "This device has asked to be retired, and saves nothing until another takes over.", steps: ["stay"] }
    : { tone: "warning", text: "Another device has taken over. This one still has the vault, until you erase it.", steps: ["retire"] };

/** @param {Overview} o @param {boolean} inReview which has a card for some of them */
export function banners(o, inReview) {
  /** @type {Banner[]} */
  const all = [
    { tone: "alarm", text: o.alarms?.[0] && !inReview ? `Alarm: ${o.alarms[0].what}` : "", steps: ["review"] },
    { tone: "alarm", text: o.fault && `This device cannot save: ${o.fault}` },
    ...(ownRetirement(o) ? [ofRetiring(o)] : []),
    ofDoubts(doubts(o).filter((d) => d.reason !== "unpaired" || !ownRetirement(o))),
    { tone: "warning", text: needsBackup(o) ? "Only browsers hold this vault, and they can clear it. Back up under Tools, or pair a computer." : "" },
    { tone: "warning", text: o.backup_trouble ? `Backups are failing: ${o.backup_trouble}` : "" },
    { tone: "warning", text: o.no_room ? "Attachments wait until there is more room on the disk. Passwords go on syncing." : "" },
    {
      tone: "info",
      text: o.requests?.length && !inReview ? `A browser asks to ${o.requests[0]?.What || "fill in your logins"}.` : "",
      steps: ["review"],
    },
  ];
  return all.filter(({ text }) => text).map((b) => ({ ...b, steps: b.steps?.filter((step) => !inReview || step !== "review") }));
}

/** Only the owner can end such a doubt if no device or mailbox will. @param {"unswept" | "sealed"} reason */
function givingUp(reason) {
  const body = p("Any last changes of the removed device are then lost, unless another device has them.");
  return button("Do without", () => ask("Do without what it left?", { body, submit: "Give it up", run: () => call("acknowledge", reason) }));
}

/** @param {Banner} banner @param {(to: "Review") => void} go */
export function drawBanner({ tone, text, steps = [], advice }, go) {
  const buttons = {
    sync: () => button("Sync now", syncNow),
    join: pairAgain,
    retire: () => button("Finish retiring", retire),
    stay: () => button("Stay after all", stay),
    unswept: () => givingUp("unswept"),
    sealed: () => givingUp("sealed"),
    review: () => button("See what to do", () => go("Review")),
  };
  return note(tone, h("div", {}, text, advice && forTerminal(advice)), steps.length > 0 && row(steps.map((step) => buttons[step]())));
}
