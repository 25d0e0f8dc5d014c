// Serves the app from the browser's own copy. A version is kept whole or not at all, and each file must have its listed hash.
// That catches a broken download. It is no defence against the host, which can change this file too.
// site.go puts `version` and `files` before this text.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const cacheName = `keystead ${version}`;

/** It has no listed hash, and a parked name or a maintenance page answers every address. */
async function keepHost() {
  const answer = await fetch("host.json", { cache: "no-cache" });
  const { host } = await answer.clone().json();
  if (!answer.ok || typeof host !== "string" || !/^([\da-f]{32})?$/.test(host)) throw new Error("that is not Keystead's host.json");
  await (await caches.open(cacheName)).put("host.json", answer);
}

async function keepAll() {
  const pinned = Object.entries(files).map(([name, integrity]) => new Request(name, { integrity, cache: "no-cache" }));
  await (await caches.open(cacheName)).addAll(pinned);
  await keepHost();
}

async function dropOthers() {
  for (const name of await caches.keys()) if (name.startsWith("keystead ") && name !== cacheName) await caches.delete(name);
}

/** @param {FetchEvent} event */
async function answer(event) {
  // Which device is the host may change with no new version. The next start gets that.
  if (event.request.url.endsWith("/host.json")) event.waitUntil(keepHost().catch(() => {}));
  const name = event.request.mode === "navigate" ? "./" : event.request.url;
  return (await caches.match(name, { cacheName, ignoreVary: true })) ?? fetch(event.request);
}

worker.addEventListener("install", (event) => event.waitUntil(keepAll()));
worker.addEventListener("activate", (event) => event.waitUntil(dropOthers()));
worker.addEventListener("message", () => worker.skipWaiting());
worker.addEventListener("fetch", (event) => {
  if (event.request.url.startsWith(worker.registration.scope)) event.respondWith(answer(event));
});
