# A drain ignored large contents of cells

**Found by** a model tester. **Test:** `migration/drain_ignores_size_of_large_cell_contents`.

Boxes with 77 MB moved to a server without room, and a daemon there was stopped at the next census. A large content arrives as a blob, which the admission of cells left to the transfer, and that tests only the node's memory. Cells now use the same `UnpaidObjects` as processes, and an admitted batch is charged at once, so that the next one sees it.
