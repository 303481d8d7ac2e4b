# The phases of a write at full size

## Questions for the machines

One machine cannot carry the full load, and has neither tunnels nor stolen time. So these need 35 machines of 4 cores, and a generator at each site:

1. In which phase does a write of 06045ccd spend the time that the replica's metric omits, at the owners and through client addresses, with and without carts?
