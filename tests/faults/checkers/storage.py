"""What was confirmed as stored is never lost or changed, and what was dropped does not return."""

from history import group_by


def check_stored_values(history):
    """A dataset has one value, and a job one result."""
    operations = history.select_operations("stored-put", "stored-read")
    for key, group in group_by(operations, lambda operation: operation.arguments["key"]).items():
        examples = {operation.result: str(operation) for operation in group if not operation.error}
        if len(examples) > 1 or "corrupt" in examples:
            yield f"{key} had a corrupt value or several: {list(examples.values())}"


def check_durability(history):
    """A listing has what was stored before it began, but nothing dropped or not applied."""
    writes = history.select_operations("stored-put", "stored-submit")
    drops = {drop.arguments["key"]: drop for drop in history.select_operations("stored-drop")
             if drop.outcome != "not-applied"}
    listings = group_by(history.select_operations("stored-list"), lambda listing: listing.node)
    for node, node_writes in group_by(writes, lambda write: write.node).items():
        if all(listing.error for listing in listings[node]):
            yield f"what {node} stored was never listed"
        for listing in (listing for listing in listings[node] if not listing.error):
            keys = {key for key_list in listing.result for key in key_list}
            for write in (write for write in node_writes if write.end < listing.start):
                drop = drops.get(write.arguments["key"])
                is_dropped = drop and not drop.error and drop.end < listing.start
                if write.arguments["key"] not in keys:
                    if not write.error and not (drop and drop.start < listing.end):
                        yield f"confirmed, but lost: {write}"
                elif is_dropped or write.outcome == "not-applied":
                    yield f"dropped or not applied, but listed: {write}"
