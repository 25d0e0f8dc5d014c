# NordPass's folders took logins' paths, and RoboForm and Keeper were refused with wrong advice

State: fixed

**Found by** public bug reports, tried by a model (nordpass-folder-takes-a-logins-path, roboform-csv-is-refused, keeper-advice-goes-in-a-circle).

**How it showed.** NordPass's row for the folder Bank became an empty record, so the login Bank became `Bank (2)`. RoboForm's CSV was refused for lacking
a column that it had. Keeper's JSON was refused with advice to try CSV, and its CSV with advice to try JSON.

**Cause.** None had a reader, and the errors did not say what a readable file needs.

**Fix.** Each has a reader, written from the formats as other projects' importers and samples describe them; no export of the real products was at hand. A row that
only declares a folder is skipped in any unknown CSV too. RoboForm's apostrophe is dropped, with the file's text kept beside it and a warning. The errors name the columns that are needed.

**Tests.** The fixtures `nordpass`, `roboform` and `keeper`, which also seed `FuzzRead`.
