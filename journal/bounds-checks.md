# Bounds checks of native memory

The store and the block index access memory through `NativeMemory`, by absolute address. With Java assertions enabled,
`RegionBounds` rejects an access that is not within one open region. Unit tests and `SimulationRunner` enable them, and
`QJFS_OPTS=-ea` does so for a server. Otherwise the switch is a false constant, and the JIT compiler removes the branch.
The retry table and its client rows are in direct `ByteBuffer`s, which the JDK always checks.

| Option | Decision |
|---|---|
| Pass the region with every access, as Agrona does | Rejected: it changes every production call site |
| Search a sorted map of regions | Rejected without a measurement: a search per access, in a map that parallel seeds change |
| Align checked regions to 1 GiB, and index a table of end addresses | Chosen: one load per access, and a gap after every region |

300 simulation seeds on 8 cores, alternating: 17.6, 17.4 and 20.7 s with the checks, and 15.2, 21.4 and 19.2 s without.

The unit tests and 2,000 seeds made no access out of bounds. The checks do not detect a wrong address inside an open region,
such as that of a freed tree node or a neighboring row.
