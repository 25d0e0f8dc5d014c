# A split export lost part of a very long history

State: fixed

**Found by** a model tester (the clients), and repeated with the real programs.

**How it showed.** `export --split` spread one record's history over three files. `import` skipped the record in the second and third as "already in the vault", and 32 of 79 earlier versions arrived.
It warned only if a skipped version had a value that the vault lacked.

**Cause.** An import takes an entry with a record's path, fields and attachments for that record. Pieces that differed only in their history had all three in common.

**Fix.** The export gives each further stretch of history a numbered path that no record has, such as `notes (2)`. That is where it was said to arrive.

**Not chosen.** Having `import` add an entry whose history differs: every import of a fuller export would then double its records.

**Test.** `TestAHistoryThatFillsSeveralPartsIsImportedWhole`.

**Cost.** Importing such files into the vault that they came from adds the numbered records, as it does for pieces with attachments. Files that were split before still have the fault: export again.
