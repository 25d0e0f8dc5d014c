// Runs the device. worker_js.go is the other side of `keystead`.

import "./wasm_exec.js";

/** @typedef {{call: (id: number, action: string, line: Uint8Array, file: Uint8Array) => void, abort: (id: number) => void}} Device */

/** @param {FromWorker} message @param {Transferable[]} transfer */
const post = (message, transfer = []) => postMessage(message, { transfer });

/** @param {unknown} why */
function end(why) {
  post({ ended: String(why) });
  close(); // which frees the vault for the next start
}

/** @param {DeviceSettings} settings @returns {Promise<Device>} */
const start = (settings) =>
  new Promise((resolve) => {
    /** @type {Device} */
    let started;
    const keystead = {
      settings,
      /** @param {Device["call"]} call @param {Device["abort"]} abort */
      ready(call, abort) {
        started = { call, abort };
        resolve(started);
      },
      /** @param {number} id @param {Uint8Array<ArrayBuffer>} part @param {boolean} isFile */
      send: (id, part, isFile) => post({ id, part, isFile }, [part.buffer]),
      /** @param {number} id @param {boolean} whole */
      end(id, whole) {
        post({ id, whole });
        started.abort(id);
      },
    };
    Object.assign(globalThis, { keystead });
    const go = new Go();
    go.env = { GODEBUG: "clobberfree=1" }; // so that a lock overwrites the secrets that it frees
    WebAssembly.instantiateStreaming(fetch("device.wasm"), go.importObject)
      .then(({ instance }) => go.run(instance))
      .then(() => end("the device has failed"), end);
  });

/** @type {Promise<Device>} */
let device;

addEventListener("message", async (event) => {
  /** @type {ToWorker} */
  const message = event.data;
  if ("settings" in message) device = start(message.settings);
  else if ("abort" in message) (await device).abort(message.id);
  else (await device).call(message.id, message.action, new TextEncoder().encode(message.line), message.file ?? new Uint8Array());
});
