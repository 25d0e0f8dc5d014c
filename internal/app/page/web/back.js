// The browser's Back button, and a phone's. Each press undoes the last step inwards: a dialog, a section, a record, a search.
// The browser saves its history to disk, so an entry says only how deep it is.

/** @type {Map<unknown, () => unknown>} */
const steps = new Map();

const depth = () => Number(history.state);
let lastDepth = 0;

// Entries are added at the tap, since a browser skips those that a page adds unasked. They are never taken away at a tap, which would race with the next.
function addEntries() {
  while (depth() < steps.size) history.pushState(depth() + 1, "");
  lastDepth = depth();
}

/** Gives Back something to undo, until stepOut. @param {unknown} step @param {() => unknown} undo which may refuse */
export function stepIn(step, undo) {
  steps.set(step, undo);
  addEntries();
}

/** @param {unknown} step */
export const stepOut = (step) => void steps.delete(step);

export const forgetSteps = () => steps.clear();

addEventListener("popstate", () => {
  if (depth() < lastDepth) [...steps.values()].pop()?.();
  addEntries();
  if (steps.size === 0 && depth() > 0) history.go(-depth()); // so that one more press leaves
});
