# Cycles of cells across nodes

## Problem

Reference listing never frees two cells on different nodes that refer to each other. Sixty clients that each left one such pair with 8 MB per cell kept 480 MB on nodes with
a limit of 256 MB.

## Options

| Option | Verdict |
| --- | --- |
| Free a client's cells when it exits | Frees cells that it gave to a daemon or another client, and does nothing for a long-lived client. |
| A cluster-wide mark | Needs all 550 nodes, sleeping clients included, to answer in every round. |
| Propagate timestamps or distances along references | Constant traffic for live cells, and a global minimum or a further check to be safe. |
| Report only what other nodes keep alive, then validate | Chosen. There is no traffic unless such an object leads to a proxy, and only the nodes of a cycle must answer. |

The node collector marks from all other roots first and from the grants last, so the report costs one traversal of what is left. Reports are taken at different times, so a
reference that moves between them can make a live cycle look dead. The second phase asks whether each object has been looked up or encoded since its report. A failed check
makes only that object and what it reaches live; aborting the round would let one busy cell starve all collection.

## What the first version missed

- A server that has read a cell keeps the content pinned for the home for 120 s, and with it a proxy of the next cell. A ring that every server had read stayed for over 90 s.
  Flagging the blobs that only other nodes keep alive did not work: the pins themselves made every cell of the ring look rooted. The rule is now static. A blob that reaches a
  node-bound object, and is small or a cell's content, is released after 3 idle seconds. That ring is freed in about 6 s.
- A cycle through the result of a finished task was pinned by the task's payload. The handle now traces it.
- With the validation phase disabled, only 1 of 20 seeds of the random simulation failed. A scripted case, in which the root moves between two reports, fails every time.
