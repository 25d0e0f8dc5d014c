// Where the page is shown. A browser that is a device itself has another file in this one's place.

/** Whether this machine has the command. */
export const hasCommand = true;
