// Syncing when the owner asks.

import { call, deadline, hasCode } from "./api.js";
import { explain, toast, toasts } from "./controls.js";
import { peers, summary } from "./standing.js";

/** Says "Synced." only if the command would have nothing to add. */
export async function syncNow() {
  try {
    await call("sync", deadline());
  } catch (error) {
    if (!hasCode(error, "local-only")) throw error;
    const o = await call("overview", {});
    if (o.local_only && peers(o).length) return toast(explain(error), "alarm").classList.add("local-only");
  }
  const [{ unheard, left }, o] = await Promise.all([call("last-sync", {}), call("overview", {})]);
  const { tone, text } = summary(o);
  const short = [
    peers(o).length === 0 ? "No other device is paired, so there is nothing to sync with." : tone !== "good" && `${text}.`,
    unheard.length > 0 && `No word from ${unheard.map((name) => `“${name}”`).join(", ")}: edits made there may be missing here.`,
    left &&
      left.mailboxes < left.needed &&
      `This device's edits reached too few mailboxes (${left.mailboxes} of the ${left.needed} needed), so another device may sync without them. Sync here again.`,
  ].filter(Boolean);
  toast(short.join(" ") || "Synced.", short.length ? "warning" : "good");
}

/** @param {Overview} o */
export function dropOutdatedToast(o) {
  if (!o.local_only) toasts.querySelector(".local-only")?.remove();
}
