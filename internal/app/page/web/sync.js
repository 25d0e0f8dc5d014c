// Syncing when the owner asks.

import { call, deadline, hasCode } from "./api.js";
import { explain, toast } from "./controls.js";
import { h } from "./dom.js";
import { isCutOff, isOutOfTouch, peers, summary } from "./standing.js";

/** What the last verdict said, and how things stood then. @type {{node: Element, stood: Overview} | null} */
let verdict = null;

/** @param {string[]} names */
const quoted = (names) => names.map((name) => `“${name}”`).join(", ");

/** Says "Synced." only if the command would have nothing to add. */
export async function syncNow() {
  const failure = await call("sync", deadline()).then(
    () => null,
    (error) => (["local-only", "unreached", "behind"].some((code) => hasCode(error, code)) ? error : Promise.reject(error)),
  );
  const [{ unheard, left }, o] = await Promise.all([call("last-sync", {}), call("overview", {})]);
  const { tone, text } = summary(o);
  const alone = peers(o).length === 0;
  // Edits that were local-only may have been confirmed since.
  const failed = failure && (!hasCode(failure, "local-only") || (o.local_only > 0 && !alone));
  const short = [
    alone ? "No other device is paired, so there is nothing to sync with." : tone !== "good" && `${text}.`,
    failed &&
      isOutOfTouch(o) &&
      (isCutOff(o)
        ? "If you have chosen new servers on another device, choose that list here too, under Tools."
        : "Some of your servers cannot be reached."),
    unheard.length > 0 && `No word from ${quoted(unheard)}: edits made there may be missing here.`,
    left?.may_be_out &&
      "This device, or the one that paired it, may have been removed, so its edits may not be read. Sync on another device, and then here.",
    left &&
      !left.may_be_out &&
      left.mailboxes < left.needed &&
      `Too few of your servers have this device's edits, so another device may sync without them. ${
        left.stranded?.length
          ? `If ${quoted(left.stranded)} cannot reach this device, choose the present list of servers there too.`
          : "Sync here again."
      }`,
  ].filter(Boolean);
  const node = failed
    ? toast(["The sync is not complete. ", short.join(" "), h("details", {}, h("summary", {}, "Details"), explain(failure))], "alarm")
    : toast(short.join(" ") || "Synced.", short.length ? "warning" : "good");
  verdict = failed || short.length ? { node, stood: o } : null;
  dropOutdatedVerdict(await call("overview", {})); // News may have come before there was a verdict to drop.
}

/** A complaint goes as soon as anything that it rested on has mended, since the rest of the page then says otherwise. @param {Overview} now */
export function dropOutdatedVerdict(now) {
  if (!verdict) return;
  const { node, stood } = verdict;
  /** @type {((o: Overview) => unknown)[]} */
  const troubles = [(o) => o.local_only, (o) => summary(o).tone !== "good", isOutOfTouch];
  if (troubles.some((has) => has(stood) && !has(now))) node.remove();
}
