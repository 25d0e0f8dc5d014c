# A volunteer can send devices to a private address

State: fixed

The keeper checked a server's name, but devices resolved it again and dialled any answer. They now dial only public addresses of a keeper's list, unless its charter says `private`. [The keeper's entry](../the-keeper.md#addresses) has what cannot be checked.

`TestAKeepersServerIsNotDialledAtAPrivateAddress` failed without the check.
