// Calls to the page's server. call.go describes them.

import { carry } from "./carrier.js";

/** A call's error. Its code is one of the library's, "unanswered" or "ended". */
export class Failure extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error @param {string} code */
export const hasCode = (error, code) => error instanceof Failure && error.code === code;

let running = new AbortController();

/** Ends every call that has no signal of its own, so that no answer reaches the page after it has been cleared. */
export function cancelCalls() {
  running.abort();
  running = new AbortController();
}

const unanswered = () => new Failure("unanswered", "Keystead did not answer");

/** A call that was sent to change something, and whose end is unknown. */
export class Unsure extends Error {}

/** What each action that changes something may have done, if no answer comes. @type {{[A in keyof Actions]?: string}} */
const outcomes = {
  save: "your edit may have been saved",
  import: "the file may have been imported",
  remove: "the device may have been removed",
  "overrule-device": "the device may have been removed",
  "approve-device": "the device may have been approved",
  "confirm-removal": "the removal may have been confirmed",
  "rename-device": "the device may have been renamed",
  retire: "this device may have been retired",
  "confirm-retirement": "the retirement may have been confirmed",
  undo: "the changes may have been undone",
  unpurge: "the records may have been brought back",
  renew: "this device may have new keys",
  "set-servers": "the servers may have been changed",
  "move-version": "the record may have been renamed",
  "archive-version": "the record may have been moved",
  "delete-version": "the record may have been moved to the trash",
  undelete: "the record may have been put back",
  "empty-trash": "the record may have been erased",
  attach: "the file may have been attached",
  "detach-version": "the attachment may have been removed",
  resolve: "your choice may have been saved",
  accept: "the held values may have been accepted",
  discard: "the held values may have been discarded",
  allow: "the request may have been allowed",
  "revoke-browser": "the browser may have been shut out",
};

/** @param {unknown} error */
export const isGivenUp = (error) => error instanceof DOMException && error.name === "AbortError";

/** @typedef {{passphrase?: string, file?: Uint8Array<ArrayBuffer>, signal?: AbortSignal, onlyLooks?: boolean}} Options */

/** @param {string} action @param {unknown} input @param {Options} options */
async function post(action, input, { passphrase, file, signal = running.signal }) {
  const line = `${JSON.stringify({ input, passphrase })}\n`;
  const response = await carry(action, line, file, signal).catch((error) => Promise.reject(signal.aborted ? error : unanswered()));
  if (!response) throw new Failure("ended", "this page is no longer connected to Keystead");
  return response;
}

/** @template Step @param {Response} response @param {(step: Step) => void} [onStep] @returns {Promise<unknown>} */
async function resultOf(response, onStep) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  const read = () => reader?.read().catch((error) => Promise.reject(error.name === "AbortError" ? error : unanswered()));
  let rest = "";
  for (let chunk = await read(); chunk?.value !== undefined; chunk = await read()) {
    const lines = (rest + chunk.value).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines) {
      /** @type {{step: Step} | {result: unknown} | {error: {code: string, message: string}}} */
      const message = JSON.parse(line);
      if ("error" in message) throw new Failure(message.error.code, message.error.message);
      if ("result" in message) return message.result;
      onStep?.(message.step);
    }
  }
  throw unanswered();
}

/**
 * @template {keyof Actions} A
 * @param {A} action @param {Actions[A][0]} input @param {Options & {onStep?: (step: StepOf<A>) => void}} options
 */
export async function call(action, input, options = {}) {
  try {
    return /** @type {Actions[A][1]} */ (await resultOf(await post(action, input, options), options.onStep));
  } catch (error) {
    const outcome = !options.onlyLooks && outcomes[action];
    throw outcome && (isGivenUp(error) || hasCode(error, "unanswered"))
      ? new Unsure(`no answer came, so ${outcome}. Check before you try again`)
      : error;
  }
}

/**
 * Firefox opens these once it has saved them. It goes by the name's ending unless it knows the type,
 * so they get one that it knows and only saves.
 * @param {string} name
 */
const typeToSave = (name) => (/\.(pdf|webp|avif|jxl)$/i.test(name) ? "application/zip" : "application/octet-stream");

/**
 * Has the browser save an action's file. Its type is never one that the browser would show, and so run.
 * @template {keyof Actions} A
 * @param {string} name @param {A} action @param {Actions[A][0]} input @param {Options} options
 */
export async function download(name, action, input, options = {}) {
  const response = await post(action, input, options);
  if (response.headers.get("Content-Type") !== "application/octet-stream") await resultOf(response);
  const file = await response.blob().catch(() => {
    throw new Error("the file is incomplete, so it was not saved. Part of it may have yet to arrive from another device");
  });
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(file.slice(0, file.size, typeToSave(name))), download: name });
  link.click();
  URL.revokeObjectURL(link.href);
}

/** The time by which a call that uses the network must end. */
export const deadline = () => new Date(Date.now() + 20_000).toISOString();
