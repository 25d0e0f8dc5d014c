# A record was taken for a CSV file's header, and its password became the name of a field

State: fixed

**Found by** a public bug report, tried by a model (enpass-csv-first-item-becomes-header), and a lead from varied sample files.

**How it showed.** Enpass 6 writes no header. If its first item was called "Login", that login was lost, and its password named a field of every
other record, where `log` printed it. The other way round, a CSV of no known product was refused if a title stood above its header.

**Cause.** One common word in an even column accepted the row before any evidence against it was looked at. Products' layouts skipped the test altogether.

**Fix.** `header.go` weighs the evidence against first, for every layout: an address in the row, labels that repeat below it, or the shape of a title and pairs.
A doubtful row is refused, and the error says what to do. Rows of up to two values may stand above the header of an unknown product.
A first try refused Dashlane's `payments.csv`, whose names happen to stand in every second column; a product's own word in the first column now counts for it.

**Tests.** `TestLookalikesAreRefused`, `TestUnknownCSVMayHaveATitleOrCommonValues`.

**Cost.** A real header such as `Site,Username,Hint,Password,Answer` has the shape of pairs too, and the first fix refused it, though the last release read it. It now passes if all rows have its width,
and the column `Password` has several values of which none is a column's name. Otherwise it is still refused until its columns are moved.
