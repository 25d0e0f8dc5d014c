// Tells keeper.js whether this page is in sight.

import { call } from "./api.js";
import { tellSight } from "./carrier.js";
import { hiddenMs } from "./platform.js";

let hiddenAt = 0;

/** After a long time the page shows nothing until it has heard of any lock, which it has by the time that a later call is answered. */
async function look() {
  tellSight(!document.hidden);
  const long = hiddenAt && !document.hidden && Math.abs(Date.now() - hiddenAt) >= hiddenMs;
  hiddenAt = document.hidden ? Date.now() : 0;
  if (!long) return;
  document.documentElement.style.visibility = "hidden";
  await call("events", 0, { signal: new AbortController().signal }).catch(() => {});
  document.documentElement.style.visibility = "";
}

export async function openSession() {
  document.addEventListener("visibilitychange", look);
  await look();
}
