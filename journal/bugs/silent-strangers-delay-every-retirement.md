# Strangers who fall silent delay every retirement

State: fixed

A keeper doubts its own network when most servers fail, and anybody could bring enough servers to make that so. It now believes a round in which most vouched servers, or most of those over a week old, answer from three networks.

`TestStrangersWhoFallSilentDelayNothing` failed without that.
