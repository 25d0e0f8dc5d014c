# Bundles never joined a restored disk to a peer that had renewed since

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The laptop renews, and the phone's disk is put back to before that. After five bundles each way the phone showed the old password with no alarm, and each `bundle read` failed.

**Cause.** The laptop left out its new admission, which the phone's last statement had. It could not open the phone's bundles, which were for its old keys, so it never learnt better.

**Fix.** A device remembers that a peer which knew it has written a bundle for others. Its bundles then have everything, until that peer speaks of it again.

**Test.** `TestBundlesReachADiskThatIsPutBackToBeforeItsPeersRenewal` failed before.

**Cost.** Reading a very old bundle makes the next ones whole too.
