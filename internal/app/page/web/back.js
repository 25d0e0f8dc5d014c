// The browser's Back button. Leaving the page ends its session, so from anywhere else it leads to the list of records.
// The browser saves its history to disk, so an entry says nothing of what was open.

/** Gives the Back button something to undo. */
export function leaveHome() {
  if (!history.state) history.pushState("away", "");
}

let goHome = () => {};

/** @param {() => void} action */
export function onBack(action) {
  goHome = action;
}

addEventListener("popstate", () => {
  if (history.state) return;
  if (document.querySelector("dialog")) leaveHome();
  else goHome();
});
