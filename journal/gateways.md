# Relays as gateways

## The problem

A device without UDP held a connection to each of its six mailboxes and five relays. With four million devices online, each 1% of such devices is 6,000 connections at every mailbox,
so the default of 50,000 is gone at 8%. Every phone in a browser is such a device, and the target has 30%. A browser could also use only servers that have a web certificate.

## The design

[The specification](../docs/spec/gateways.md) has the bytes and the rules.
