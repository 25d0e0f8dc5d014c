// The tab's token. It outlasts a reload, and not the closing of the last tab that has it.

/** Clocks that a browser has coarsened against fingerprinting may differ by this much. */
const slackMs = 250;

/**
 * A browser gives a reopened tab its storage back, as it does a reloaded one. But only a reload begins while the last page
 * is still there. That holds however long the loading takes, or the machine has slept.
 */
async function continuesAPage() {
  const left = Number(sessionStorage.getItem("left"));
  sessionStorage.removeItem("left");
  const began = Date.now() - performance.now();
  return began < left + slackMs || !!(await navigator.locks.query()).held?.length;
}

/** Swaps the code in the address for this tab's token. After a reload the tab has that already, and so has a copy of an open tab. */
export async function openSession() {
  const code = location.hash.slice(1);
  history.replaceState(null, "", "/");
  if (!(await continuesAPage())) sessionStorage.clear();
  const response = /^\w+$/.test(code) && (await fetch("/session", { method: "POST", headers: { Authorization: `Bearer ${code}` } }));
  if (response && response.status === 200) {
    /** @type {{token: string, proof: string}} */
    const session = await response.json();
    sessionStorage.setItem("token", session.token);
    sessionStorage.setItem("proof", session.proof);
  }
  if (!sessionStorage.getItem("token")) return;
  addEventListener("pagehide", () => sessionStorage.setItem("left", `${Date.now()}`));
  navigator.locks.request("open", { mode: "shared" }, () => new Promise(() => {}));
}
