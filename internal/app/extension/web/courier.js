// Takes typed logins from sites' frames to opener.js. Chromium drops a message if its frame has gone by the time that it has
// started the stopped service worker. This page is always running, so what a frame sends on an open port arrives.

import { api, isAt } from "./platform.js";

api.runtime.onConnect.addListener((/** @type {Port<true, Typed>} */ port) => {
  const tab = port.sender?.tab?.id;
  if (port.name !== "courier" || tab === undefined) return;
  port.onMessage.addListener((typed) => isAt(port.sender, typed.address) && api.runtime.sendMessage({ ask: "carried", tab, typed }));
  port.postMessage(true);
});
