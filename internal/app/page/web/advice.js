// The library words its advice for a terminal, which a phone has not. This words it for the page.

import { commands, h, p } from "./dom.js";
import { hasCommand } from "./where.js";

/** A message without its clauses that name a command. @param {string} text */
export function withoutCommands(text) {
  const [first = "", ...rest] = text.split("; ");
  return [first, ...rest.filter((clause) => !clause.includes("`keystead "))].join("; ").replace(/[,:] [^,:]*`keystead [^;]*/, "");
}

/** The library's own words, for a machine that has the command. @param {string[]} advice */
export const forTerminal = (advice) =>
  hasCommand &&
  advice.some(Boolean) &&
  h(
    "details",
    {},
    h("summary", {}, "The full advice, for a terminal"),
    advice.map((next) => p(commands(next))),
  );

/** Each of the library's remedies, where the page knows no more of the case. @type {Record<string, string>} */
const remedies = {
  sync: "Open Keystead on your other devices, and sync them and this one.",
  "sync-or-remove": "Open Keystead on each of your other devices. Remove any that is gone for good, under Devices.",
  join: "Pair this device again, under Devices.",
  invite: "Pair a second device, under Devices.",
  unlock: "Unlock the vault, and keep it open for a moment.",
  "purge-history": "On a computer, erase the history of the records that have had large attachments.",
  "change-servers": "If it lasts, use another server list, under Tools.",
  "check-network":
    "This network or that server is in the way. Try another network. If you have chosen new servers on another device, choose that list here too, under Tools.",
  "check-disk": "Free some space on this device. If that does not help, export your records under Tools, and pair it again.",
  upgrade: "Update Keystead on the device that is behind. If that one is gone, remove it under Devices.",
  "note-signer": "Write that ID beside your paper key.",
  "set-clock": "Set the right time on both devices. Sync works meanwhile.",
};

/** @param {string} remedy */
export const remedyInWords = (remedy) => remedies[remedy] ?? "Review says what to do.";
