// One tab has the vault at a time. The one in which the owner asks for it gets it.

const tabs = new BroadcastChannel("keystead");

/** The name of the Web Lock that package indexeddb takes for the device's folder. */
const vaultLock = "keystead vault";
/** A tab that has not let go by then may be frozen, as a phone's hidden tabs are. It would keep its lock for ever. */
const answerMs = 2000;

/** @param {() => unknown} letGo */
export function yieldBy(letGo) {
  tabs.onmessage = letGo;
}

const holder = async () => (await navigator.locks.query()).held?.find(({ name }) => name === vaultLock)?.clientId;

/**
 * Asks the other tabs to let go, and breaks the lock if its holder stays. That one can then save nothing, since each commit
 * checks the store's head, and it hears of this when it wakes.
 */
export async function takeOver() {
  const first = await holder();
  if (!first) return;
  tabs.postMessage("yield");
  for (const end = performance.now() + answerMs; (await holder()) === first; await new Promise((later) => setTimeout(later, 50))) {
    if (performance.now() > end) return navigator.locks.request(vaultLock, { steal: true }, () => {});
  }
}
