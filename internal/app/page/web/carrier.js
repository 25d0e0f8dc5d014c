// Takes calls to the page's server. A browser that is a device itself has another file in this one's place.

/**
 * Returns the answer, or nothing if this page is no longer connected.
 * @param {string} action @param {string} line @param {Uint8Array<ArrayBuffer> | undefined} file @param {AbortSignal} signal
 * @returns {Promise<Response | undefined>}
 */
export async function carry(action, line, file, signal) {
  const body = new Blob([line, file ?? ""]);
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(`/api/${action}`, { method: "POST", headers, body, credentials: "omit", signal });
  const proof = response.headers.get("Keystead-Proof");
  return proof && proof === sessionStorage.getItem("proof") ? response : undefined;
}
