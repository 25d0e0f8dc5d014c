// Keeps the app's files for use offline, and says when they change, since whoever changes them can read the vault.

import { script } from "./carrier.js";
import { button, toast } from "./controls.js";
import { version } from "./version.js";

/** @param {Child} text */
const tell = (text) => toast(text, "warning").classList.add("lasting");

export async function workOffline() {
  const before = localStorage.getItem("version");
  localStorage.setItem("version", version);
  if (before && before !== version) tell(`Keystead has been updated to ${version}. Your vault is as it was.`);

  const workers = navigator.serviceWorker;
  const notKept = () => tell("This browser has not kept the app, so it will not open while its address is out of reach.");
  if (!workers) return notKept();
  // Another tab may have restarted it, and this one must not go on with the earlier version.
  if (workers.controller) workers.addEventListener("controllerchange", () => location.reload());
  const registration = await workers.register(script("sw.js")).catch(() => workers.getRegistration());
  if (!registration) return notKept();

  // Nothing waits for a page on its first visit, or for one whose owner has put off the reload.
  const restart = () => (registration.waiting ? registration.waiting.postMessage("take over") : location.reload());
  function offer() {
    if (!registration?.active || !registration.waiting) return;
    tell(["A new version of Keystead is ready. ", button("Restart", restart, "quiet")]);
  }
  function watch() {
    const next = registration?.installing;
    next?.addEventListener("statechange", () => {
      if (next.state === "installed") offer();
      if (next.state === "redundant" && !registration?.active) notKept();
    });
  }
  registration.addEventListener("updatefound", watch);
  watch();
  offer();
  document.addEventListener("visibilitychange", () => document.hidden || registration.update().catch(() => {})); // It may be offline.
}
