# The error for unreachable holders implied a loss

- **Found by:** A model that ran the fault test.
- **Symptom:** It advised only putting the value again, although the files were intact.
- **Cause:** One message served both a loss and a partition, which a node cannot tell apart.
- **Fix:** It also says that the dataset is usable again once a copy is reachable.
- **Cost:** None.
- **Test:** `Datasets.WithoutDisksReportTheLossOfEveryHolderAndCanBeRestored`.
