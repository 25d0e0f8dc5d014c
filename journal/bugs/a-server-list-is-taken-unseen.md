# A server list was taken unseen, with no way back

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** The page adopted an empty list with a higher serial, and then refused the old one as older. In a script, so did the command.

**Cause.** Nothing compared two lists, the page could not overrule the order of lists, and nothing returned the one that was replaced, though the history has it.

**Fix.** `Vault.PlanServers` and `Vault.PreviousServers`. The page and a terminal show what is added and dropped, and ask. A script needs `--yes` for a list with no server. It needs none for other servers, since scripts that move a vault rely on that; it is told, and `servers revert` goes back.

**Test.** The step `goBackFromAnEmptyServerList`, and the transcript `server_list_back`.
