# Slow hosts on the wired side

`state` on [137 shared hosts](real-machines.md#the-state) lost 27,555 of 101,000 blocks after decoding. `scenarios/slow_hosts.toml` reproduces that with
the test bed's `steal` action.
