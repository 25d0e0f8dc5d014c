// Calls a device in a worker, and gives its answers the shape that they have over HTTP.

/** Whether the device has had a vault since it last retired. A browser that drops a damaged or evicted database keeps this storage. */
export const hadVault = () => !!localStorage.getItem("had a vault");

/** @param {boolean} has */
function noteVault(has) {
  try {
    if (has) localStorage.setItem("had a vault", "yes");
    else localStorage.removeItem("had a vault");
  } catch {} // The disk is full. The next start notes it.
}

/** The worker says so too, but perhaps only after the page has shown it, when the owner may have left. */
export const noteRetired = () => noteVault(false);

/** @param {Worker} worker which runs worker.js */
export function connect(worker) {
  /** @type {Map<number, (message: FromWorker) => void>} */
  const calls = new Map();
  let lastID = 0;
  let ended = "";

  /** @param {ToWorker} message */
  const post = (message) => worker.postMessage(message);

  /** Stops the device as a crash would, which loses no save that it has confirmed. @param {string} why */
  function end(why) {
    ended ||= why;
    worker.terminate();
    for (const take of [...calls.values()]) take({ ended });
  }

  worker.onerror = (event) => end(event.message || "the device's script could not be loaded");
  worker.onmessage = (/** @type {MessageEvent<FromWorker>} */ { data }) => {
    if ("ended" in data) end(data.ended);
    else if ("hasVault" in data) noteVault(data.hasVault);
    else calls.get(data.id)?.(data);
  };

  /**
   * Returns the answer, or nothing once the device has ended.
   * @param {string} action @param {string} line @param {Uint8Array<ArrayBuffer> | undefined} file @param {AbortSignal} signal
   * @returns {Promise<Response | undefined>}
   */
  const carry = (action, line, file, signal) =>
    new Promise((resolve, reject) => {
      signal.throwIfAborted();
      if (ended) return resolve(undefined);
      const id = ++lastID;
      /** @type {ReadableStreamDefaultController<Uint8Array>} */
      let body;
      const stream = new ReadableStream({
        start(controller) {
          body = controller;
        },
      });
      /** @param {unknown} error */
      function finish(error) {
        calls.delete(id);
        signal.removeEventListener("abort", abort);
        if (!error) return body.close();
        body.error(error);
        reject(error);
      }
      function abort() {
        post({ id, abort: true });
        finish(signal.reason);
      }
      let begun = false;
      calls.set(id, (message) => {
        if (!("part" in message)) return finish(!("whole" in message && message.whole && begun) && new Error("the answer was cut short"));
        body.enqueue(message.part);
        const type = message.isFile ? "application/octet-stream" : "application/x-ndjson";
        if (!begun) resolve(new Response(stream, { headers: { "Content-Type": type } }));
        begun = true;
      });
      signal.addEventListener("abort", abort);
      post({ id, action, line, file });
    });

  /** Calls wait for this. @param {DeviceSettings} settings */
  const start = (settings) => post({ settings });

  return { start, carry, end, whyEnded: () => ended };
}
