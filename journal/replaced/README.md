# Replaced designs

Each page says what has taken its place.

- [bounding-bulk](bounding-bulk.md): bulk is paced, corrected by the receiver, and held to a window.
- [pacing-in-noise](pacing-in-noise.md): pacing with several VMs, several sources and late threads.
- [faults-still-due](faults-still-due.md): a destination tells its sources how many urgent bytes it still waits for.
- [simulator](simulator.md): the first deterministic simulator, and the bugs that it found. *Replaced by the next.*
