// Where the page is shown.

/** Whether this machine has the command. That serves the page on loopback alone, where no phone's app or extension comes from. */
export const hasCommand = location.protocol === "http:" && location.hostname === "127.0.0.1";
