// A browser that is a device itself has no command.

export const hasCommand = false;
