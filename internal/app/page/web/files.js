// Files that the owner has chosen.

/**
 * Reads the file in an input as it is now, to its end. The File itself is never sent: if it has been
 * saved again since it was chosen, Firefox sends the new bytes, cut to the old length.
 * @param {HTMLInputElement} chosen @param {number} mebibytes the most that it may have @param {string} otherwise
 */
export async function readChosen(chosen, mebibytes, otherwise = "") {
  const file = chosen.files?.[0];
  if (!file) return undefined;
  function unreadable() {
    chosen.value = ""; // or choosing the same file would count as no change
    return Promise.reject(new Error("that file cannot be read, or has changed since it was chosen. Choose it again"));
  }
  const bytes = file.size <= mebibytes << 20 && new Uint8Array(await file.arrayBuffer().catch(unreadable));
  if (!bytes || bytes.length > mebibytes << 20) throw new Error(`choose a file of at most ${mebibytes} MiB${otherwise}`);
  return bytes;
}

/** @param {HTMLInputElement} chosen */
export const readServerList = (chosen) => readChosen(chosen, 4);

/** @param {Uint8Array | undefined} a @param {Uint8Array | undefined} b */
export const sameBytes = (a, b) => a?.length === b?.length && (a ?? []).every((byte, i) => byte === b?.[i]);
