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

const go = new Go();
go.env = { GODEBUG: "clobberfree=1" }; // so that a lock overwrites the secrets that it frees
const program = WebAssembly.instantiateStreaming(fetch("device.wasm"), go.importObject);

/** @type {(device: Device) => void} */
let becomeReady;
/** @type {Promise<Device>} */
const device = new Promise((resolve) => {
  becomeReady = resolve;
});

/** @param {DeviceSettings} settings */
async function run(settings) {
  const keystead = {
    settings,
    /** @param {Device["call"]} call @param {Device["abort"]} abort */
    ready: (call, abort) => becomeReady({ call, abort }),
    /** @param {number} id @param {Uint8Array<ArrayBuffer>} part @param {boolean} isFile */
    send: (id, part, isFile) => post({ id, part, isFile }, [part.buffer]),
    /** @param {boolean} hasVault */
    noteVault: (hasVault) => post({ hasVault }),
    /** @param {number} id @param {boolean} whole */
    end: (id, whole) => post({ id, whole }),
  };
  Object.assign(globalThis, { keystead });
  await go.run((await program).instance);
}

addEventListener("message", async (event) => {
  /** @type {ToWorker} */
  const message = event.data;
  if ("settings" in message) run(message.settings).then(() => end("the device has failed"), end);
  else if ("abort" in message) (await device).abort(message.id);
  else (await device).call(message.id, message.action, new TextEncoder().encode(message.line), message.file ?? new Uint8Array());
});
