// A page decides when the chooser opens, and can lay a window of its own over it and take that away again. A tap that comes
// just then was aimed at something else. So a card takes none until it and its window have been in front for a moment.

const settleMs = 500;

/** Each card, and the timer that will let it take taps. @type {Map<HTMLElement, number | undefined>} */
const cards = new Map();

/** @param {HTMLElement} card @param {boolean} inFront */
function restart(card, inFront) {
  clearTimeout(cards.get(card));
  card.inert = true;
  const ready = () => {
    card.inert = false;
  };
  cards.set(card, inFront ? setTimeout(ready, settleMs) : undefined);
}

const isInFront = () => document.hasFocus() && !document.hidden;

/** @param {HTMLElement} card */
export function settle(card) {
  restart(card, isInFront());
  return card;
}

/** @param {Event} event */
function restartAll(event) {
  for (const card of cards.keys()) restart(card, event.type !== "blur" && isInFront());
}

for (const type of ["focus", "blur"]) addEventListener(type, restartAll);
document.addEventListener("visibilitychange", restartAll);
