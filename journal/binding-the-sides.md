# Binding the sides

**Each named side is a blinded leaf under the root, which its host must approve.**

Four parties instructed one delivery versus payment, the coordinator named two of them, and the cash moved without the bonds.
[The protocol](../docs/protocol.md#binding-the-sides) says what now prevents that.
