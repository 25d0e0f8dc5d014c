# Renewing a disk that was put back applied a thief's edit

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has it too.

**How it showed.** The laptop removed a phone, and the tablet did so later, having seen a thief's edit. That edit was held. The laptop's disk was put back to before its removal, and renewed. The edit then applied everywhere, with no alarm.

**Cause.** The renewal's cut left out the forgotten removal, which so came "too late", and was set aside for the tablet's.

**Fix.** A cut that only ends a folder's earlier keys sets no removal aside. It still keeps one from being the reason to set another aside, so the change only adds bounds.

**Test.** The scenario `renewed-disk-forgets-its-removal`.

**Cost.** If a thief removes a device with keys that a renewal has replaced, and the owner removes it too, the edits that the thief's cut leaves out stay held, until `held accept` or `devices remove --paper` of those keys.
A roster in which some device has two removals takes one more walk; not measured.
