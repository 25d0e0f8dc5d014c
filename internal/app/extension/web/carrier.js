// Takes a page's calls to keeper.js. To port.js that looks like a worker.

import { api } from "./platform.js";
import { connect } from "./port.js";

/** Chromium refuses a message of over 64 MiB. */
const pieceBytes = 1 << 20;

await api.runtime.sendMessage({ ask: "start" });
/** @type {Port<ToKeeper, FromKeeper>} */
const port = api.runtime.connect({ name: "device" });

const worker = {
  /** @param {{data: FromWorker}} _event */
  onmessage(_event) {},
  terminate: () => port.disconnect(),
  /** @param {ToWorker} message */
  postMessage(message) {
    if ("abort" in message) port.postMessage(message);
    if (!("action" in message)) return;
    const { id, action, line, file = new Uint8Array() } = message;
    for (let at = 0; at < file.length; at += pieceBytes) port.postMessage({ id, piece: file.subarray(at, at + pieceBytes).toBase64() });
    port.postMessage({ id, action, line });
  },
};

const device = connect(/** @type {Worker} */ (/** @type {unknown} */ (worker)));
port.onMessage.addListener((message) =>
  worker.onmessage({ data: "part" in message ? { ...message, part: Uint8Array.fromBase64(message.part) } : message }),
);
port.onDisconnect.addListener(() => device.end("the extension's background has stopped"));

export const carry = device.carry;

/** @param {boolean} inSight */
export const tellSight = (inSight) => device.whyEnded() || port.postMessage({ inSight });
