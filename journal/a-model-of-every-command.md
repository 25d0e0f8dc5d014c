# A model of every command

**Decision.** `lab/edits` runs random scripts of the commands that change records, on three devices, and judges each step by a model that imports nothing of the product.
