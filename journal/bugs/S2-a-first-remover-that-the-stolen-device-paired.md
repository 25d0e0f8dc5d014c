# The paper key leaves a thief's victim out, if the stolen device had paired its first remover

State: fixed

**Found by** a reading of the [fix for a second remover](S2-the-paper-key-on-a-second-remover.md). 49c67af has it too.

**How it shows.** The laptop paired every device, and is stolen. The phone removes it, the thief removes the NAS, and the tablet, having heard of that, removes the laptop too. `devices remove laptop --paper` on the tablet does not bring the NAS back.
On the phone it does. Nothing is lost, and the thief is out.

**Cause.** The paper key adopts another device's smaller cut only if that device owes nothing to the target.

**Why no fix exists.** Give the same acts other owners. A thief pairs "phone" during a minute at the unlocked laptop. The owner, still at the laptop, removes a NAS that has been stolen. The thief's phone, which he has kept from hearing that,
removes the laptop. The owner removes it on the tablet, and uses the paper key there. The tablet holds the same acts as before, with the same signers, cuts and order, and the thief chooses the phone's time. Now the NAS must stay out.
Trusting the phone lets a stolen device back in; not trusting it costs the owner one more command. By running it on the phone he says which of the two he holds.

**Not chosen.** Trusting such a cut if it lists every removal from before its signer was paired. In the story above the phone is paired first.

**Test.** `TestThePaperKeyTrustsAFirstRemoverThatTheStolenDevicePaired`, expected to fail.

**Fixed since,** by [the roll](../the-roll.md). All above is about the releases before it. The argument was right about the devices and wrong about the owner, who is at the keyboard and names those that he holds. `TestTheOwnerNamesAVictimWhoseFirstRemoverTheStolenDevicePaired` replaces the expected failure.
