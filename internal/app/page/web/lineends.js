// A text area turns each line end into LF. This keeps those that the text had.

/** @param {string} text */
const breaks = (text) => text.split("\n").length - 1;

/** Tells one state of a text from another, without keeping a copy of each. @param {string} text */
function checksum(text) {
  let sum = 0;
  for (let i = 0; i < text.length; i++) sum = (Math.imul(sum, 65599) + text.charCodeAt(i)) | 0;
  return `${text.length} ${sum}`;
}

/**
 * Returns a function that is given the area's text after each change, and returns it with its own line ends.
 * A new line ends as the others did, if they were all alike.
 * @param {string} original
 */
export function lineEndsOf(original) {
  /** @type {string[]} */
  let ends = original.match(/\r\n?|\n/g) ?? [];
  const usual = (new Set(ends).size === 1 && ends[0]) || "\n";
  let last = original.replace(/\r\n?/g, "\n");
  const earlier = new Map([[checksum(last), ends]]); // An undo brings back a text's ends with it.
  /** @param {string} text @param {number} caret where the change ends, which tells apart two line ends in a row */
  return (text, caret) => {
    let [head, tail] = [0, 0];
    while (tail < Math.min(last.length, text.length - caret) && last.at(-1 - tail) === text.at(-1 - tail)) tail++;
    while (head + tail < Math.min(last.length, text.length) && last[head] === text[head]) head++;
    const [kept, added] = [breaks(text.slice(0, head)), breaks(text.slice(head, text.length - tail))];
    const [resumes, state] = [breaks(last.slice(0, last.length - tail)), checksum(text)];
    if (added || resumes > kept) ends = [...ends.slice(0, kept), ...Array(added).fill(usual), ...ends.slice(resumes)];
    ends = earlier.get(state) ?? ends;
    earlier.set(state, ends);
    last = text;
    let i = 0;
    return text.replaceAll("\n", () => ends[i++] ?? usual);
  };
}
