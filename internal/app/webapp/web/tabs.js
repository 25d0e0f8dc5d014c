// One tab has the vault at a time. The one in which the owner asks for it gets it.

const tabs = new BroadcastChannel("keystead");

/** The name of the Web Lock that package indexeddb takes for the device's folder. */
const vaultLock = "keystead vault";
/** A tab that has neither let go nor refused by then is frozen, as a phone's hidden tabs are. It would keep its lock for ever. */
const answerMs = 2000;

/** How often a tab has answered that it keeps the vault, as one does while it is being paired. */
let refusals = 0;

const holder = async () => (await navigator.locks.query()).held?.find(({ name }) => name === vaultLock)?.clientId;

/** @param {() => Promise<unknown>} letGo gives true if this tab has the vault and keeps it */
export function yieldBy(letGo) {
  tabs.onmessage = async ({ data }) => {
    if (data === "kept") refusals++;
    else if (await letGo()) tabs.postMessage("kept");
  };
}

/**
 * Asks the other tabs to let go, and breaks the lock if its holder stays silent. That one can then save nothing, since each commit
 * checks the store's head, and it hears of this when it wakes.
 */
export async function takeOver() {
  const [first, before] = [await holder(), refusals];
  if (!first) return;
  tabs.postMessage("yield");
  for (
    const end = performance.now() + answerMs;
    (await holder()) === first && refusals === before;
    await new Promise((later) => setTimeout(later, 50))
  ) {
    if (performance.now() > end) return navigator.locks.request(vaultLock, { steal: true }, () => {});
  }
}
